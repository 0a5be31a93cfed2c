package io.pomelo.storage.schedule;

import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * The cancellations in one bucket. Firing matches them by position within a fine bucket, so one
 * whose due time is in another second has no effect.
 */
final class CancellationSet {
  private static final long MISSING = -1;

  private record Cancellation(long position, long secondMs) {}

  private final Long2LongHashMap secondsByPosition = new Long2LongHashMap(MISSING);

  /** Those whose position already has another second, which no valid handle causes. */
  private final Set<Cancellation> conflicts = new HashSet<>();

  void addCancellation(long position, long dueMs) {
    long secondMs = BucketKind.FINE.alignTime(dueMs);
    long previousMs = secondsByPosition.putIfAbsent(position, secondMs);
    if (previousMs != MISSING && previousMs != secondMs) {
      conflicts.add(new Cancellation(position, secondMs));
    }
  }

  boolean isCancelled(long position, long dueMs) {
    long secondMs = BucketKind.FINE.alignTime(dueMs);
    return secondsByPosition.get(position) == secondMs
        || (!conflicts.isEmpty() && conflicts.contains(new Cancellation(position, secondMs)));
  }

  void clear() {
    secondsByPosition.clear();
    conflicts.clear();
  }
}
