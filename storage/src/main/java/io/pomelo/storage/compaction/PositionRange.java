package io.pomelo.storage.compaction;

/** The records that start at or above the log position {@code start}, and below {@code end}. */
public record PositionRange(long start, long end) {}
