package io.pomelo.bench.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The late timers of a history, in buckets of due time, so that its size depends on the length of
 * the outages and not on the rate. Not thread-safe.
 */
final class LateTimerLog {
  private static final long BUCKET_MS = 100;

  /** Buckets at most this far apart are listed as one range. */
  private static final long MAX_GAP_MS = 1_000;

  private record BucketKey(String group, boolean excused, long index) {}

  private final NavigableMap<BucketKey, LateTimers> buckets =
      new TreeMap<>(
          Comparator.comparing(BucketKey::group)
              .thenComparing(BucketKey::excused)
              .thenComparingLong(BucketKey::index));

  void addTimers(LateTimers timers) {
    buckets.merge(
        new BucketKey(timers.consumerGroup(), timers.excused(), timers.firstDueAtMs() / BUCKET_MS),
        timers,
        LateTimers::mergeWith);
  }

  /** Marks the buckets that match {@code filter} as excused, and returns whether any changed. */
  boolean markExcused(Predicate<LateTimers> filter) {
    Predicate<LateTimers> isNewlyExcused = timers -> !timers.excused() && filter.test(timers);
    List<LateTimers> excused =
        buckets.values().stream().filter(isNewlyExcused).map(LateTimers::toExcused).toList();
    buckets.values().removeIf(isNewlyExcused);
    excused.forEach(this::addTimers);
    return !excused.isEmpty();
  }

  /** Returns the ranges of adjacent buckets, ordered by due time. */
  List<LateTimers> listRanges() {
    List<LateTimers> ranges = new ArrayList<>();
    for (LateTimers bucket : buckets.values()) {
      boolean extendsLast = !ranges.isEmpty() && areAdjacent(ranges.getLast(), bucket);
      ranges.add(extendsLast ? ranges.removeLast().mergeWith(bucket) : bucket);
    }
    ranges.sort(Comparator.comparingLong(LateTimers::firstDueAtMs));
    return ranges;
  }

  private static boolean areAdjacent(LateTimers previous, LateTimers next) {
    return previous.consumerGroup().equals(next.consumerGroup())
        && previous.excused() == next.excused()
        && next.firstDueAtMs() - previous.lastDueAtMs() <= MAX_GAP_MS;
  }
}
