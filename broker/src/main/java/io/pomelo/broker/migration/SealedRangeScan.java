package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.schedule.TimerTargetScan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass of the leader over the sealed ranges, which spans many polls. A range is finished when
 * it has no held message, no pending timer and no unexpired message. Messages move only in that
 * order, and the pass looks in that order, so it misses none.
 */
final class SealedRangeScan {
  private static final int QUEUES_PER_POLL = 2048;

  private static final class ScannedRange {
    final QueueRange range;
    final SealedQueueTotals remainder;
    int nextQueueId;
    boolean mayBeFinished;

    ScannedRange(QueueRange range, SealedQueueTotals remainder, boolean mayBeFinished) {
      this.range = range;
      this.remainder = remainder;
      this.mayBeFinished = mayBeFinished;
      nextQueueId = range.firstQueueId();
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final List<SealedQueueTotals> remainders = new ArrayList<>();
  private final List<ScannedRange> ranges = new ArrayList<>();
  private final int[] firstQueueIds;
  private @Nullable TimerTargetScan timerScan;
  private int rangeIndex;

  SealedRangeScan(
      BrokerContext context,
      QueueTable queues,
      TransactionService transactions,
      TimerService timers,
      ConsumerService consumers) {
    this.context = context;
    this.queues = queues;
    this.consumers = consumers;
    queues.getMetadata().listTopics().forEach(this::addRanges);
    ranges.sort(Comparator.comparingInt(scanned -> scanned.range.firstQueueId()));
    firstQueueIds = ranges.stream().mapToInt(scanned -> scanned.range.firstQueueId()).toArray();
    transactions
        .getSealedQueueHolds()
        .countMessages()
        .forEach(
            (queueId, count) -> {
              ScannedRange scanned = markUnfinished(queueId);
              if (scanned != null) {
                scanned.remainder.addHeldMessages(count);
              }
            });
    // Reading all timers is worthwhile only if it can finish a range, or if an operator is waiting.
    if (queues.getGroupStatus() != GroupStatus.ACTIVE
        || ranges.stream().anyMatch(scanned -> scanned.mayBeFinished)) {
      timerScan = timers.scanTargets();
    }
  }

  /** Does a bounded amount of work, and returns whether the pass is complete. */
  boolean advanceScan() throws IOException {
    if (timerScan != null) {
      ScanStatus status = timerScan.advanceScan(this::addTimer);
      if (status == ScanStatus.YIELDED) {
        context.requestPoll();
      }
      if (status != ScanStatus.COMPLETE) {
        return false;
      }
      timerScan = null;
    }
    for (int count = 0; count < QUEUES_PER_POLL && rangeIndex < ranges.size(); count++) {
      ScannedRange scanned = ranges.get(rangeIndex);
      int queueId = scanned.nextQueueId++;
      if (queues.hasRetainedMessages(queueId)) {
        scanned.mayBeFinished = false;
        scanned.remainder.addRetainingQueue(
            queueId,
            consumers.getLowestUnacknowledgedOffset(queueId),
            queues.getIndexStore().getEndOffset(queueId));
      }
      if (scanned.nextQueueId == scanned.range.getEndQueueId()) {
        rangeIndex++;
      }
    }
    return rangeIndex == ranges.size();
  }

  List<Integer> listFinishedQueueIds() {
    return ranges.stream()
        .filter(scanned -> scanned.mayBeFinished)
        .map(scanned -> scanned.range.firstQueueId())
        .limit(GroupReport.MAX_FINISHED_RANGES)
        .toList();
  }

  /** Lists those waits first that need an operator. */
  List<GrowthWait> listWaits() {
    boolean expiresAcknowledged = queues.getGroupStatus() == GroupStatus.DRAINING;
    return remainders.stream()
        .flatMap(
            remainder ->
                remainder.listWaits(context.groupId(), consumers, expiresAcknowledged).stream())
        .sorted(Comparator.comparing(GrowthWait::cause))
        .limit(GroupReport.MAX_WAITS)
        .toList();
  }

  private void addRanges(TopicMetadata topic) {
    List<QueueRange> sealedRanges =
        topic.sealedRanges().stream()
            .filter(range -> range.groupId() == context.groupId())
            .toList();
    if (sealedRanges.isEmpty()) {
      return;
    }
    remainders.add(new SealedQueueTotals(topic));
    for (QueueRange range : sealedRanges) {
      // A range that awaits its subscriptions keeps its predecessors, which have them, from being
      // removed.
      boolean mayBeFinished =
          !queues.getSeals().isInheriting(topic.topicId())
              && IntStream.range(range.firstQueueId(), range.getEndQueueId())
                  .noneMatch(queues::hasRetainedMessages);
      ranges.add(new ScannedRange(range, remainders.getLast(), mayBeFinished));
    }
  }

  private void addTimer(int queueId, long dueMs) {
    ScannedRange scanned = markUnfinished(queueId);
    if (scanned != null) {
      scanned.remainder.addTimer(dueMs);
    }
  }

  /** Returns the range of {@code queueId}, or null if it is not part of this pass. */
  private @Nullable ScannedRange markUnfinished(int queueId) {
    int searchResult = Arrays.binarySearch(firstQueueIds, queueId);
    int index = searchResult >= 0 ? searchResult : -searchResult - 2;
    if (index < 0 || queueId >= ranges.get(index).range.getEndQueueId()) {
      return null;
    }
    ranges.get(index).mayBeFinished = false;
    return ranges.get(index);
  }
}
