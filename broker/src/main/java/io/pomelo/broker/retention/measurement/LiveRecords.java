package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.storage.compaction.CompactedStore;
import io.pomelo.storage.compaction.PositionRange;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The records that the broker references: held messages, pending timers and unexpired index
 * entries.
 */
public final class LiveRecords {
  private final Dispatcher dispatcher;
  private final TransactionService transactions;
  private final TimerService timers;
  private final QueueTable queues;
  private final CompactedStore compacted;
  private long releasedPosition;

  public LiveRecords(
      Dispatcher dispatcher,
      TransactionService transactions,
      TimerService timers,
      QueueTable queues,
      CompactedStore compacted) {
    this.dispatcher = dispatcher;
    this.transactions = transactions;
    this.timers = timers;
    this.queues = queues;
    this.compacted = compacted;
  }

  /**
   * Returns a lower bound of the positions of live records that are not compacted, or
   * Long.MAX_VALUE.
   */
  public long getRetainedPosition() {
    long lowestPosition =
        Math.min(
            queues.getLowestUnarchivedPosition(),
            Math.min(timers.getLowestPendingPosition(), transactions.getLowestHeldPosition()));
    return Math.max(lowestPosition, compacted.getBoundary());
  }

  /**
   * Returns a position that never decreases, below which only checkpoints and followers need the
   * log.
   */
  long getReleasedPosition() {
    long appliedPosition =
        Math.max(dispatcher.getCommandPosition(), compacted.getOlderCheckpointPosition());
    releasedPosition = Math.max(releasedPosition, Math.min(appliedPosition, getRetainedPosition()));
    return releasedPosition;
  }

  /** {@code listener} receives the bytes that the topic has received since this replica's start. */
  public void addDeletionListener(LongConsumer listener) {
    long[] reportedBytes = {queues.getTotalDeletedBytes()};
    queues
        .getListeners()
        .addDeletionListener(
            _ -> {
              listener.accept(queues.getTotalDeletedBytes() - reportedBytes[0]);
              reportedBytes[0] = queues.getTotalDeletedBytes();
            });
  }

  public CompactedStore getCompactedStore() {
    return compacted;
  }

  /** Scans the references of held messages and pending timers. */
  public ReferenceScan scanHiddenReferences(long endPosition) {
    return scanHiddenReferences(new PositionRange(0, endPosition));
  }

  private ReferenceScan scanHiddenReferences(PositionRange range) {
    return ReferenceScan.concatenateScans(
        List.of(
            transactions::scanReferences, () -> timers.scanReferences(range.start(), range.end())));
  }

  /**
   * Scans at least the references into {@code range}. A merge of queues moves them in any
   * direction, so the scan then repeats.
   */
  public ReferenceScan scanReferences(PositionRange range) {
    return new ReferenceScan() {
      private long mergeCount = queues.getMerges().getFinishedCount();
      private ReferenceScan scan = scanSources(range);

      @Override
      public ScanStatus advanceScan(Visitor visitor) throws IOException {
        ScanStatus status = scan.advanceScan(visitor);
        if (status != ScanStatus.COMPLETE || mergeCount == queues.getMerges().getFinishedCount()) {
          return status;
        }
        mergeCount = queues.getMerges().getFinishedCount();
        scan = scanSources(range);
        return ScanStatus.YIELDED;
      }
    };
  }

  /** Scans the sources in the one direction in which references move between them. */
  private ReferenceScan scanSources(PositionRange range) {
    return ReferenceScan.concatenateScans(
        List.of(() -> scanHiddenReferences(range), () -> queues.scanReferences(range.end())));
  }
}
