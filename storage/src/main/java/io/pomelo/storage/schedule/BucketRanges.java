package io.pomelo.storage.schedule;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Buckets with disjoint ranges, by due time. */
final class BucketRanges {
  private final NavigableMap<Long, Bucket> bucketsByStart = new TreeMap<>();

  void addBucket(Bucket bucket) {
    bucketsByStart.put(bucket.getStartMs(), bucket);
  }

  void removeBucket(Bucket bucket) {
    bucketsByStart.remove(bucket.getStartMs());
  }

  int getCount() {
    return bucketsByStart.size();
  }

  Collection<Bucket> getBuckets() {
    return bucketsByStart.values();
  }

  @Nullable Bucket findBucket(long dueMs) {
    Map.Entry<Long, Bucket> floor = bucketsByStart.floorEntry(dueMs);
    return floor != null && dueMs < floor.getValue().getEndMs() ? floor.getValue() : null;
  }

  /** Returns the first bucket that ends after {@code dueMs}. */
  @Nullable Bucket findBucketFrom(long dueMs) {
    Bucket bucket = findBucket(dueMs);
    return bucket != null ? bucket : bucketsByStart.get(findGapEndMs(dueMs));
  }

  /** Returns the start of the first bucket, or Long.MAX_VALUE. */
  long getFirstStartMs() {
    return bucketsByStart.isEmpty() ? Long.MAX_VALUE : bucketsByStart.firstKey();
  }

  /** Returns the end of the last bucket that starts by {@code dueMs}, or 0. */
  long findGapStartMs(long dueMs) {
    Map.Entry<Long, Bucket> floor = bucketsByStart.floorEntry(dueMs);
    return floor == null ? 0 : floor.getValue().getEndMs();
  }

  /** Returns the first start after {@code dueMs}, or Long.MAX_VALUE. */
  long findGapEndMs(long dueMs) {
    return Objects.requireNonNullElse(bucketsByStart.higherKey(dueMs), Long.MAX_VALUE);
  }
}
