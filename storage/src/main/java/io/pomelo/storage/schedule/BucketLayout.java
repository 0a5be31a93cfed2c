package io.pomelo.storage.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bucket of a due time, and chooses the range of a new one. This is replicated state.
 *
 * <p>Each bucket has an open tail in memory, and an evicted tail costs a synced block however short
 * it is. The kinds of buckets therefore keep their number small for any distribution of due times.
 *
 * <p>A bucket that needs a split is created only for a range without other buckets, and hides its
 * parts until that split is complete. The events of one timer therefore stay in log order.
 */
final class BucketLayout {
  /** Timers within this horizon, such as 30-minute order timeouts, never need a split. */
  static final long FINE_HORIZON_MS = Duration.ofHours(1).toMillis();

  private static final long COARSE_HORIZON_MS = Duration.ofDays(1).toMillis();
  private static final long MIN_OVERDUE_MS = Duration.ofMinutes(1).toMillis();

  /** Below this count, distant timers get coarse buckets, which give more precise counts. */
  private static final int MIN_COARSE_COUNT_FOR_WIDE = 128;

  /** The kind and due times of a bucket. */
  record Range(BucketKind kind, long startMs, long endMs) {
    static Range ofAlignedTime(BucketKind kind, long dueMs) {
      return new Range(kind, kind.alignTime(dueMs), kind.alignTime(dueMs) + kind.getMaxWidthMs());
    }
  }

  private final BucketRanges wideBuckets = new BucketRanges();
  private final BucketRanges coarseBuckets = new BucketRanges();

  /** Fine and overdue buckets, pending or drained. */
  private final BucketRanges firableBuckets = new BucketRanges();

  private final BucketRanges pendingFirableBuckets = new BucketRanges();

  void addBucket(Bucket bucket) {
    getRanges(bucket.getKind()).addBucket(bucket);
  }

  void removeBucket(Bucket bucket) {
    getRanges(bucket.getKind()).removeBucket(bucket);
  }

  /** Returns the fine and overdue buckets that have pending timers, which the caller maintains. */
  BucketRanges getPendingFirableBuckets() {
    return pendingFirableBuckets;
  }

  BucketRanges getRanges(BucketKind kind) {
    return switch (kind) {
      case WIDE -> wideBuckets;
      case COARSE -> coarseBuckets;
      case FINE, OVERDUE -> firableBuckets;
    };
  }

  /** Returns the bucket that receives the events for {@code dueMs}, if it exists. */
  @Nullable Bucket findBucket(long dueMs) {
    Bucket bucket = wideBuckets.findBucket(dueMs);
    bucket = bucket != null ? bucket : coarseBuckets.findBucket(dueMs);
    return bucket != null ? bucket : firableBuckets.findBucket(dueMs);
  }

  /** Returns the first bucket that ends after {@code dueMs}, and is neither drained nor hidden. */
  @Nullable Bucket findPendingBucketFrom(long dueMs) {
    Bucket first = null;
    for (BucketRanges ranges : List.of(wideBuckets, coarseBuckets, pendingFirableBuckets)) {
      Bucket bucket = ranges.findBucketFrom(dueMs);
      if (bucket != null && (first == null || bucket.getStartMs() < first.getStartMs())) {
        first = bucket;
      }
    }
    return first;
  }

  /** Returns the start of the earliest bucket that needs a split, or Long.MAX_VALUE. */
  long getFirstUnsplitStartMs() {
    return Math.min(wideBuckets.getFirstStartMs(), coarseBuckets.getFirstStartMs());
  }

  /** Returns the buckets that are not drained, hidden ones included. */
  List<Bucket> listPendingBuckets() {
    List<Bucket> buckets = new ArrayList<>(wideBuckets.getBuckets());
    buckets.addAll(coarseBuckets.getBuckets());
    buckets.addAll(pendingFirableBuckets.getBuckets());
    return buckets;
  }

  /** Returns the range of a fine or coarse bucket for {@code dueMs}, which has no bucket. */
  Range chooseFixedRange(long dueMs, long nowMs) {
    Range coarse = Range.ofAlignedTime(BucketKind.COARSE, dueMs);
    Bucket next = firableBuckets.findBucketFrom(coarse.startMs());
    return coarse.startMs() - FINE_HORIZON_MS > nowMs
            && (next == null || next.getStartMs() >= coarse.endMs())
        ? coarse
        : Range.ofAlignedTime(BucketKind.FINE, dueMs);
  }

  /**
   * As {@link #chooseFixedRange}, among all kinds.
   *
   * @param majorityTimeMs a time that a majority of clocks have passed. Without it, one fast clock
   *     could put all future timers into one overdue bucket, which is loaded at once
   */
  Range chooseRange(long dueMs, long nowMs, long majorityTimeMs) {
    long overdueEndMs = BucketKind.FINE.alignTime(Math.min(nowMs, majorityTimeMs) - MIN_OVERDUE_MS);
    if (dueMs < overdueEndMs) {
      Range gap = findGap(BucketKind.OVERDUE, dueMs);
      return new Range(gap.kind(), gap.startMs(), Math.min(gap.endMs(), overdueEndMs));
    }
    Range fixed = chooseFixedRange(dueMs, nowMs);
    if (fixed.kind() == BucketKind.FINE
        || fixed.startMs() - COARSE_HORIZON_MS <= nowMs
        || coarseBuckets.getCount() < MIN_COARSE_COUNT_FOR_WIDE) {
      return fixed;
    }
    Range gap = findGap(BucketKind.WIDE, dueMs);
    long minStartMs = Math.max(gap.startMs(), nowMs + COARSE_HORIZON_MS);
    return new Range(
        gap.kind(),
        Range.ofAlignedTime(BucketKind.COARSE, minStartMs - 1).endMs(),
        BucketKind.COARSE.alignTime(gap.endMs()));
  }

  /** Returns the bucket to which a split of {@code source} moves the events for {@code dueMs}. */
  @Nullable Bucket findPart(Bucket source, long dueMs) {
    Bucket part = source.getKind() == BucketKind.WIDE ? coarseBuckets.findBucket(dueMs) : null;
    return part != null ? part : firableBuckets.findBucket(dueMs);
  }

  /** Returns the range for that bucket, if it does not exist. */
  Range choosePartRange(Bucket source, long dueMs, long majorityTimeMs) {
    // After an outage, a bucket for each past second would take far longer than the firing itself.
    if (source.isSparse() && source.getEndMs() <= majorityTimeMs) {
      Range gap =
          findGap(
              BucketKind.OVERDUE,
              dueMs,
              source.getKind() == BucketKind.WIDE
                  ? List.of(coarseBuckets, firableBuckets)
                  : List.of(firableBuckets));
      return new Range(
          gap.kind(),
          Math.max(gap.startMs(), source.getStartMs()),
          Math.min(gap.endMs(), source.getEndMs()));
    }
    return Range.ofAlignedTime(
        source.getKind() == BucketKind.WIDE ? BucketKind.COARSE : BucketKind.FINE, dueMs);
  }

  /** Returns the widest range of {@code kind} around {@code dueMs} that overlaps no bucket. */
  private Range findGap(BucketKind kind, long dueMs) {
    return findGap(kind, dueMs, List.of(wideBuckets, coarseBuckets, firableBuckets));
  }

  private static Range findGap(BucketKind kind, long dueMs, List<BucketRanges> occupiedRanges) {
    Range range = Range.ofAlignedTime(kind, dueMs);
    for (BucketRanges ranges : occupiedRanges) {
      range =
          new Range(
              kind,
              Math.max(range.startMs(), ranges.findGapStartMs(dueMs)),
              Math.min(range.endMs(), ranges.findGapEndMs(dueMs)));
    }
    return range;
  }
}
