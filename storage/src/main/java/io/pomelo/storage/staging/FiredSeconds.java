package io.pomelo.storage.staging;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Keeps the bodies of seconds that have fired until consumers have had time to read them. After a
 * restart, a second can fire before it is loaded; its load then continues here.
 */
final class FiredSeconds {
  /** Lets a consumer that is behind, or reconnects, still find the bodies of fired timers. */
  private static final long RETENTION_MS = 15_000;

  /** Applies to slots, and to pages above {@link #SHORTAGE_SHARE} of the memory. */
  private static final long MIN_RETENTION_MS = 3000;

  /** Pages are released in short steps until they are this late. */
  private static final long MAX_RELEASE_DELAY_MS = 1000;

  private static final double SHORTAGE_SHARE = 0.9;

  /** Bounds the indexing in one poll. */
  private static final int MAX_ADVANCED_LOADS = 4;

  private record Entry(StagedSecond second, long readableAtMs) {}

  private final BodyCache cache;

  // A second passes through these in order.
  private final ArrayDeque<StagedSecond> loadingSeconds = new ArrayDeque<>();
  private final ArrayDeque<Entry> persistedSeconds = new ArrayDeque<>();
  private final ArrayDeque<Entry> residentSeconds = new ArrayDeque<>();

  private long latestPollMs;

  FiredSeconds(BodyCache cache) {
    this.cache = cache;
  }

  void addSecond(StagedSecond second) {
    if (second.hasUnfinishedLoad()) {
      loadingSeconds.add(second);
    } else {
      persistedSeconds.add(new Entry(second, latestPollMs));
    }
  }

  /** Adds a second whose bodies no consumer needs. */
  void discardSecond(StagedSecond second) {
    second.abandonLoad();
    residentSeconds.addFirst(new Entry(second, latestPollMs - RETENTION_MS));
  }

  boolean isLoading() {
    return !loadingSeconds.isEmpty();
  }

  /** Loads and releases a bounded number of bodies. */
  void poll(long wallTimeMs) {
    latestPollMs = wallTimeMs;
    for (StagedSecond second : loadingSeconds.stream().limit(MAX_ADVANCED_LOADS).toList()) {
      if (second.advanceLoad(StagedSecond.RECORDS_PER_STEP)) {
        loadingSeconds.remove(second);
        addSecond(second);
      }
    }
    while (hasExpiredEntry(persistedSeconds, MIN_RETENTION_MS)) {
      persistedSeconds.getFirst().second().abandonLoad();
      residentSeconds.add(persistedSeconds.remove());
    }
    long retentionMs = cache.hasReachedShare(SHORTAGE_SHARE) ? MIN_RETENTION_MS : RETENTION_MS;
    boolean isUrgent =
        retentionMs < RETENTION_MS
            || hasExpiredEntry(residentSeconds, RETENTION_MS + MAX_RELEASE_DELAY_MS);
    long remainingCount =
        isUrgent ? StagedSecond.RECORDS_PER_STEP : StagedSecond.RECORDS_PER_SHORT_STEP;
    while (remainingCount > 0 && hasExpiredEntry(residentSeconds, retentionMs)) {
      StagedSecond oldest = residentSeconds.getFirst().second();
      remainingCount -= oldest.releasePages(remainingCount);
      if (!oldest.hasPages()) {
        residentSeconds.removeFirst();
      }
    }
  }

  void close() {
    for (ArrayDeque<Entry> entries : List.of(persistedSeconds, residentSeconds)) {
      entries.forEach(entry -> loadingSeconds.add(entry.second()));
      entries.clear();
    }
    for (StagedSecond second : loadingSeconds) {
      second.abandonLoad();
      second.releasePages(Long.MAX_VALUE);
    }
    loadingSeconds.clear();
  }

  private boolean hasExpiredEntry(ArrayDeque<Entry> entries, long retentionMs) {
    // The difference is negative after a backward clock step.
    return !entries.isEmpty()
        && Math.abs(latestPollMs - entries.getFirst().readableAtMs()) >= retentionMs;
  }
}
