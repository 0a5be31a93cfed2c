package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.staging.TimerBodyStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Loads the fine buckets that are about to fire, and prefetches their bodies. It is local state.
 */
final class BucketCache {
  /** The most buckets that are loaded at once, and so the most that one command can fire. */
  static final int MAX_BUCKETS = 64;

  private static final long MIN_LEAD_MS = 3000;
  private static final long MAX_LEAD_MS = 180_000;

  /** The most buckets that can be within that lead. */
  private static final int MAX_NEAR_BUCKETS = (int) (MAX_LEAD_MS / BucketKind.FINE.getMaxWidthMs());

  /** The lead for each step of loading staged bodies: two polls of an idle replica, plus slack. */
  private static final long LEAD_MS_PER_LOAD_STEP = 25;

  /** The prefetch rate that the lead time assumes: a random read for each body, at 3,000 IOPS. */
  private static final long PREFETCHED_TIMERS_PER_MS = 2;

  private final QueueStore queues;
  private final BucketTable table;
  private final TimerBodyStore bodies;
  private final TargetFilter isQueuePresent;
  private final long maxTimerCount;
  private final long maxBucketBytes;
  private final Map<Bucket, LoadedBucket> loadedBuckets = new LinkedHashMap<>();
  private final Map<Bucket, BodyPrefetcher> prefetchers = new LinkedHashMap<>();

  /** The time of the latest firing. It substitutes for a local clock that is behind. */
  private long firingTimeMs;

  /** Loads no further bucket once the earlier ones hold {@code maxTimerCount} timers. */
  BucketCache(
      QueueStore queues,
      BucketTable table,
      TimerBodyStore bodies,
      TargetFilter isQueuePresent,
      long maxTimerCount,
      long maxBucketBytes) {
    this.isQueuePresent = isQueuePresent;
    this.queues = queues;
    this.table = table;
    this.bodies = bodies;
    this.maxTimerCount = maxTimerCount;
    this.maxBucketBytes = maxBucketBytes;
  }

  /** Returns the image of a bucket that is due at {@code throughMs}. It may still be loading. */
  LoadedBucket loadDueBucket(Bucket bucket, long throughMs) {
    firingTimeMs = throughMs;
    return loadBucket(bucket);
  }

  void prepareBuckets(long wallTimeMs) {
    long nowMs = Math.max(wallTimeMs, firingTimeMs);
    List<Bucket> nearBuckets = new ArrayList<>();
    List<Bucket> residentBuckets = new ArrayList<>();
    long timerCount = 0;
    for (Bucket bucket : table.listFirableBuckets(MAX_NEAR_BUCKETS)) {
      if (isNear(bucket, nowMs)) {
        nearBuckets.add(bucket);
        if (timerCount < maxTimerCount && residentBuckets.size() < MAX_BUCKETS) {
          residentBuckets.add(bucket);
          timerCount += bucket.getPendingCount();
        }
      }
    }
    retainBuckets(loadedBuckets, residentBuckets::contains, LoadedBucket::close);
    retainBuckets(prefetchers, nearBuckets::contains, BodyPrefetcher::close);
    for (Bucket bucket : nearBuckets) {
      // Loading comes first, because it tells which bodies are cancelled.
      boolean isReady = !residentBuckets.contains(bucket) || loadBucket(bucket).tryCatchUp();
      // An overdue bucket fires at once, and its records are mostly at the log's end.
      if (isReady && bucket.getKind() == BucketKind.FINE) {
        prefetchers
            .computeIfAbsent(bucket, _ -> createPrefetcher(bucket, nowMs))
            .advancePrefetch(nowMs);
      }
    }
  }

  void evictBucket(Bucket evicted) {
    unloadBucket(evicted);
    bodies.onSecondFired(evicted.getStartMs());
  }

  void unloadBucket(Bucket evicted) {
    retainBuckets(loadedBuckets, bucket -> !bucket.equals(evicted), LoadedBucket::close);
    retainBuckets(prefetchers, bucket -> !bucket.equals(evicted), BodyPrefetcher::close);
  }

  void close() {
    prefetchers.values().forEach(BodyPrefetcher::close);
  }

  private LoadedBucket loadBucket(Bucket bucket) {
    return loadedBuckets.computeIfAbsent(
        bucket, _ -> new LoadedBucket(queues, bucket, maxBucketBytes));
  }

  private boolean isNear(Bucket bucket, long nowMs) {
    long leadMs =
        MIN_LEAD_MS
            + BodyPrefetcher.countUncopiedBodies(bucket, bodies) / PREFETCHED_TIMERS_PER_MS
            + bodies.countLoadSteps(bucket.getStartMs()) * LEAD_MS_PER_LOAD_STEP;
    return bucket.getStartMs() - Math.min(leadMs, MAX_LEAD_MS) <= nowMs
        || loadedBuckets.containsKey(bucket)
        || prefetchers.containsKey(bucket);
  }

  private BodyPrefetcher createPrefetcher(Bucket bucket, long nowMs) {
    return new BodyPrefetcher(
        queues,
        bucket,
        bodies,
        (events, index) -> {
          LoadedBucket loaded = loadedBuckets.get(bucket);
          return isQueuePresent.testEvent(events, index)
              && (loaded == null
                  || !loaded
                      .getWindow()
                      .isCancelled(events.getPosition(index), events.getFirstOffset() + index));
        },
        nowMs);
  }

  private static <T> void retainBuckets(
      Map<Bucket, T> values, Predicate<Bucket> isRetained, Consumer<T> closer) {
    values.forEach(
        (bucket, value) -> {
          if (!isRetained.test(bucket)) {
            closer.accept(value);
          }
        });
    values.keySet().removeIf(isRetained.negate());
  }
}
