package io.pomelo.broker.shard;

/** A timer or held message that a move copies. {@code queueId} is the one that it was sent to. */
public record RecordReference(int queueId, long position, int size, int checksum) {}
