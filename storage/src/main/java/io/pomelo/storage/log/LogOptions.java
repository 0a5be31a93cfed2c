package io.pomelo.storage.log;

import io.pomelo.storage.file.Blocks;

/**
 * Local settings of a commit log; replicas may differ in all of them.
 *
 * @param segmentSize bytes per segment file of a new log; an existing log keeps its own, unless
 *     {@link SegmentSplit} applies
 * @param tailCacheBytes the off-heap budget for the newest entries; entries that are not durable
 *     yet stay in memory even beyond it
 * @param maxRecycledSegments how many segments of a deleted prefix are kept for reuse
 * @param directIo whether writes of entries bypass the page cache. Buffered writes have a higher
 *     latency (a median of 6 to 14 ms against 4 to 8 ms at 100,000 messages/s), but leave entries
 *     that are older than the tail cache in memory. They suit machines with spare memory and
 *     lagging consumers: see journal/commit-log.md
 * @param concurrentMarkers whether the marker of a small batch embeds it, so that both are synced
 *     at the same time. That saves the latency of one sync (about 0.25 ms) at low rates, and is as
 *     safe; see journal/sync-marker.md
 */
public record LogOptions(
    long segmentSize,
    long tailCacheBytes,
    int maxRecycledSegments,
    boolean directIo,
    boolean concurrentMarkers) {
  public static final LogOptions DEFAULT = new LogOptions(64 << 20, 256 << 20, 8, true);

  public LogOptions {
    if (segmentSize <= 0 || segmentSize % Blocks.SIZE != 0) {
      throw new IllegalArgumentException(
          "segmentSize " + segmentSize + " must be a positive multiple of " + Blocks.SIZE);
    }
    if (tailCacheBytes < 0) {
      throw new IllegalArgumentException("tailCacheBytes " + tailCacheBytes + " is negative");
    }
    if (maxRecycledSegments < 0) {
      throw new IllegalArgumentException(
          "maxRecycledSegments " + maxRecycledSegments + " is negative");
    }
  }

  public LogOptions(
      long segmentSize, long tailCacheBytes, int maxRecycledSegments, boolean directIo) {
    this(
        segmentSize, tailCacheBytes, maxRecycledSegments, directIo, /* concurrentMarkers= */ false);
  }

  /**
   * Returns the size from which a log with segments of {@code actualSegmentSize} derives its spare
   * space. Its own segments may be those of a much larger disk budget.
   */
  long getNominalSegmentSize(long actualSegmentSize) {
    return Math.min(segmentSize, actualSegmentSize);
  }

  public LogOptions withConcurrentMarkers(boolean isEnabled) {
    return new LogOptions(segmentSize, tailCacheBytes, maxRecycledSegments, directIo, isEnabled);
  }
}
