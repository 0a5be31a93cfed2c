package io.pomelo.storage.schedule;

import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueStore;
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
  /** The most buckets that are prepared at once, and so the most that one command can fire. */
  static final int MAX_BUCKETS = 64;

  private static final long MIN_LEAD_MS = 3000;
  private static final long MAX_LEAD_MS = 50_000;

  /** The prefetch rate that the lead time assumes: one random disk read for each body. */
  private static final long PREFETCHED_TIMERS_PER_MS = 5;

  private final QueueStore queues;
  private final BucketTable table;
  private final RecordReader recordReader;
  private final long maxTimerCount;
  private final Map<Bucket, LoadedBucket> loadedBuckets = new LinkedHashMap<>();
  private final Map<Bucket, BodyPrefetcher> prefetchers = new LinkedHashMap<>();

  /** The time of the latest firing. It substitutes for a local clock that is behind. */
  private long firingTimeMs;

  /** Loads no further bucket once the earlier ones hold {@code maxTimerCount} timers. */
  BucketCache(QueueStore queues, BucketTable table, RecordReader recordReader, long maxTimerCount) {
    this.queues = queues;
    this.table = table;
    this.recordReader = recordReader;
    this.maxTimerCount = maxTimerCount;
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
    for (Bucket bucket : table.listFirableBuckets(MAX_BUCKETS)) {
      long leadMs =
          Math.min(MIN_LEAD_MS + bucket.getPendingCount() / PREFETCHED_TIMERS_PER_MS, MAX_LEAD_MS);
      if (bucket.getStartMs() - leadMs <= nowMs || loadedBuckets.containsKey(bucket)) {
        nearBuckets.add(bucket);
        if (timerCount < maxTimerCount) {
          residentBuckets.add(bucket);
          timerCount += bucket.getPendingCount();
        }
      }
    }
    retainBuckets(loadedBuckets, residentBuckets::contains, LoadedBucket::close);
    retainBuckets(prefetchers, nearBuckets::contains, BodyPrefetcher::close);
    for (Bucket bucket : nearBuckets) {
      // Loading comes first, because it tells which bodies are cancelled.
      if (!residentBuckets.contains(bucket) || loadBucket(bucket).tryCatchUp()) {
        prefetchers.computeIfAbsent(bucket, this::createPrefetcher).startNextBatch();
      }
    }
  }

  void evictBucket(Bucket evicted) {
    retainBuckets(loadedBuckets, bucket -> !bucket.equals(evicted), LoadedBucket::close);
    retainBuckets(prefetchers, bucket -> !bucket.equals(evicted), BodyPrefetcher::close);
  }

  void close() {
    prefetchers.values().forEach(BodyPrefetcher::close);
  }

  private LoadedBucket loadBucket(Bucket bucket) {
    return loadedBuckets.computeIfAbsent(bucket, _ -> new LoadedBucket(queues, bucket));
  }

  private BodyPrefetcher createPrefetcher(Bucket bucket) {
    return new BodyPrefetcher(
        queues,
        bucket,
        recordReader,
        position -> {
          LoadedBucket loaded = loadedBuckets.get(bucket);
          return loaded != null && loaded.isCancelled(position);
        });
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
