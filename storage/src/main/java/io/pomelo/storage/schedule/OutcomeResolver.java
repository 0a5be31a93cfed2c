package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.QueueStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Determines the outcomes of cancellations. This changes no state, so apply does not wait for it,
 * and no replica has to remember timers that have fired.
 */
final class OutcomeResolver {
  // These bound the share of the replica thread that late cancellations can take.
  private static final int MAX_SCANS = 64;
  private static final long MAX_SCANNED_EVENTS = 65_536;

  private final QueueStore queues;
  private final BucketTable table;
  private final LinkedHashMap<Long, List<OutcomeQuery>> waitingQueriesBySecond =
      new LinkedHashMap<>();
  private final List<OutcomeScan> scans = new ArrayList<>();

  OutcomeResolver(QueueStore queues, BucketTable table) {
    this.queues = queues;
    this.table = table;
  }

  void submitQuery(OutcomeQuery query) {
    Bucket bucket = table.findBucket(query.dueMs());
    if (bucket == null) {
      query.callback().accept(List.of());
    } else {
      // A split can divide a bucket's queries before their scan starts.
      long secondStartMs =
          bucket.needsSplit() ? BucketKind.FINE.alignTime(query.dueMs()) : bucket.getStartMs();
      waitingQueriesBySecond.computeIfAbsent(secondStartMs, _ -> new ArrayList<>()).add(query);
    }
  }

  /** Starts scans for the oldest waiting queries, and answers those whose scan has ended. */
  void advanceScans() {
    while (!waitingQueriesBySecond.isEmpty() && canStartScan()) {
      Map.Entry<Long, List<OutcomeQuery>> waiting = waitingQueriesBySecond.pollFirstEntry();
      Bucket bucket = table.findBucket(waiting.getKey());
      if (bucket == null) {
        waiting.getValue().forEach(query -> query.callback().accept(List.of()));
      } else {
        if (bucket.needsSplit()) {
          takeQueries(bucket, waiting.getValue());
        }
        scans.add(new OutcomeScan(queues, bucket, waiting.getValue()));
      }
    }
    scans.removeIf(scan -> scan.tryFinish(this::submitQuery));
  }

  /** Lets one scan of a large bucket answer the queries of all its seconds. */
  private void takeQueries(Bucket bucket, List<OutcomeQuery> target) {
    waitingQueriesBySecond
        .entrySet()
        .removeIf(
            waiting ->
                waiting.getKey() >= bucket.getStartMs()
                    && waiting.getKey() < bucket.getEndMs()
                    && target.addAll(waiting.getValue()));
  }

  private boolean canStartScan() {
    return scans.size() < MAX_SCANS
        && scans.stream().mapToLong(OutcomeScan::countRemainingEvents).sum() < MAX_SCANNED_EVENTS;
  }
}
