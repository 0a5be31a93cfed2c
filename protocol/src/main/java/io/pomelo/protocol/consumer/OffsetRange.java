package io.pomelo.protocol.consumer;

/** The offsets from {@code startOffset} up to, but not including, {@code endOffset}. */
public record OffsetRange(long startOffset, long endOffset) {}
