package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.QueueStore;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The fine and overdue buckets without pending timers, in the order of draining. Their history is
 * kept for a limited time, to answer cancellations. This is replicated state.
 */
final class DrainedBuckets {
  static final long MIN_HISTORY_MS = Duration.ofMinutes(1).toMillis();
  private static final long MAX_HISTORY_MS = Duration.ofHours(1).toMillis();
  private static final long MAX_HISTORY_EVENTS = 2_000_000;
  private static final int MAX_BUCKETS = 8192;

  private final QueueStore queues;
  private final LinkedHashSet<Bucket> buckets = new LinkedHashSet<>();
  private long eventCount;

  DrainedBuckets(QueueStore queues) {
    this.queues = queues;
  }

  Collection<Bucket> getBuckets() {
    return buckets;
  }

  void addBucket(Bucket bucket) {
    buckets.add(bucket);
    eventCount += countEvents(bucket);
  }

  void removeBucket(Bucket bucket) {
    buckets.remove(bucket);
    eventCount -= countEvents(bucket);
  }

  /** Returns whether a bucket that new timers keep from expiring must lose its history now. */
  boolean isOversized(Bucket bucket) {
    return bucket.getKind() == BucketKind.OVERDUE && countEvents(bucket) > MAX_HISTORY_EVENTS / 2;
  }

  /** Returns the oldest bucket if its history has expired. */
  @Nullable Bucket findExpiredBucket(long nowMs) {
    if (buckets.isEmpty()) {
      return null;
    }
    // The difference is negative after a forward clock step has been corrected.
    long ageMs = Math.abs(nowMs - buckets.getFirst().getDrainedAtMs());
    long maxAgeMs = eventCount > MAX_HISTORY_EVENTS ? MIN_HISTORY_MS : MAX_HISTORY_MS;
    return ageMs > maxAgeMs || buckets.size() > MAX_BUCKETS ? buckets.getFirst() : null;
  }

  private long countEvents(Bucket bucket) {
    return bucket.getReplayOffset() - queues.getStartOffset(bucket.getQueueId());
  }
}
