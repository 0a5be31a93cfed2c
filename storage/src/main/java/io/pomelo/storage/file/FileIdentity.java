package io.pomelo.storage.file;

/** Attributes that a file keeps when it is renamed, and that differ in a copy of it. */
public record FileIdentity(long inode, long creationTimeNanos) {}
