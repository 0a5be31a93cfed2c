package io.pomelo.storage.schedule;

import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Replays the history of one bucket to learn whether some of its timers fired or were cancelled.
 */
final class OutcomeScan {
  private final List<OutcomeQuery> queries;
  private final EventReader reader;
  private final long endOffset;
  private final long bucketStartMs;
  private final LongHashSet queriedPositions = new LongHashSet();

  /** A timer that is imported more than once has one copy for each time. */
  private final Map<GlobalRecordId, List<TimerReplay.Entry>> entriesByAlias = new HashMap<>();

  private final TimerReplay replay = new TimerReplay();

  /** The latest SCHEDULE event, to which the aliases after it belong. */
  private final EntryBatch latestTimer = new EntryBatch(1);

  OutcomeScan(QueueStore queues, Bucket bucket, List<OutcomeQuery> queries) {
    this.queries = queries;
    for (OutcomeQuery query : queries) {
      queriedPositions.add(query.position());
      if (query.alias() != null) {
        entriesByAlias.put(query.alias(), new ArrayList<>());
      }
    }
    bucketStartMs = bucket.getStartMs();
    int queueId = bucket.getQueueId();
    reader = new EventReader(queues, queueId, queues.getStartOffset(queueId), this::replayEvents);
    endOffset = queues.getEndOffset(queueId);
  }

  long countRemainingEvents() {
    return endOffset - reader.getOffset();
  }

  /**
   * Continues the scan, and returns whether it has ended. It then has answered its queries or, if
   * the bucket was split or deleted meanwhile, passed them to {@code retryHandler}.
   */
  boolean tryFinish(Consumer<OutcomeQuery> retryHandler) {
    if (reader.readUntil(endOffset)) {
      queries.forEach(query -> query.callback().accept(listMatches(query)));
      return true;
    }
    if (reader.hasLostEvents()) {
      queries.forEach(retryHandler);
      return true;
    }
    return false;
  }

  private List<TimerHistory> listMatches(OutcomeQuery query) {
    return Stream.concat(
            Stream.ofNullable(replay.findEntry(query.position())),
            entriesByAlias.getOrDefault(query.alias(), List.of()).stream())
        .map(TimerReplay.Entry::toHistory)
        .toList();
  }

  private void replayEvents(EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      int kind = ScheduleEvents.getKind(events.getAttribute(i));
      if (kind == ScheduleEvents.SCHEDULE) {
        latestTimer.reset(events.getFirstOffset() + i);
        latestTimer.addEntry(events, i);
        if (queriedPositions.contains(events.getPosition(i))) {
          selectLatestTimer();
        }
      } else if (kind != ScheduleEvents.ALIAS) {
        replay.replayEvent(bucketStartMs, events, i);
      } else if (!entriesByAlias.isEmpty()) {
        List<TimerReplay.Entry> entries = entriesByAlias.get(ScheduleEvents.getAlias(events, i));
        if (entries != null && latestTimer.getPosition(0) == events.getPosition(i)) {
          entries.add(selectLatestTimer());
        }
      }
    }
  }

  private TimerReplay.Entry selectLatestTimer() {
    return replay.selectTimer(
        StoredTimer.ofEvent(bucketStartMs, latestTimer, 0), latestTimer.getFirstOffset());
  }
}
