package io.pomelo.storage.schedule;

import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryCursor;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reports the target queue of every timer that is not cancelled, while apply continues. A timer
 * that is pending from the first step to the last is reported at least once. One that has just
 * fired may be reported too.
 */
public final class TimerTargetScan {
  private static final int BATCH_EVENTS = 8192;

  /** Bounds memory. A bucket's further cancelled timers are reported as if they were pending. */
  private static final int MAX_CANCELLATIONS = 1 << 18;

  /** Receives timers in any order. */
  @FunctionalInterface
  public interface Visitor {
    void visitTimer(int targetQueueId, long dueMs);
  }

  private final QueueStore queues;
  private final BucketTable table;
  private final EntryCursor cursor;
  private final LongHashSet cancelledPositions = new LongHashSet();
  private final Deque<Bucket> unreadBuckets = new ArrayDeque<>();
  private boolean hasListedFineBuckets;

  /** Each bucket is read twice: for its cancellations, and then for its timers. */
  private @Nullable Bucket bucket;

  private boolean isReadingCancellations;

  TimerTargetScan(QueueStore queues, BucketTable table) {
    this.queues = queues;
    this.table = table;
    cursor = new EntryCursor(queues, BATCH_EVENTS);
    table.listPendingBuckets().stream().filter(Bucket::isCoarse).forEach(unreadBuckets::add);
  }

  /**
   * Runs one step.
   *
   * @throws IOException if events are unreadable; the scan cannot continue
   */
  public ScanStatus advanceScan(Visitor visitor) throws IOException {
    for (int step = 0; step < ReferenceScan.STEP_REFERENCES; step++) {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry()) {
        visitEvent(visitor);
        cursor.nextEntry();
      } else if (isReadingCancellations) {
        seekBucket(/* forCancellations= */ false);
      } else if (!unreadBuckets.isEmpty()) {
        bucket = unreadBuckets.remove();
        cancelledPositions.clear();
        seekBucket(/* forCancellations= */ true);
      } else if (!hasListedFineBuckets) {
        // Only now, since a split moves timers from coarse buckets to fine ones.
        hasListedFineBuckets = true;
        table.listPendingBuckets().stream()
            .filter(pending -> !pending.isCoarse())
            .forEach(unreadBuckets::add);
      } else {
        return ScanStatus.COMPLETE;
      }
    }
    return ScanStatus.YIELDED;
  }

  private void visitEvent(Visitor visitor) {
    long attribute = cursor.getAttribute();
    int kind = ScheduleEvents.getKind(attribute);
    if (isReadingCancellations) {
      if (kind == ScheduleEvents.CANCEL && cancelledPositions.size() < MAX_CANCELLATIONS) {
        cancelledPositions.add(cursor.getPosition());
      }
    } else if (kind == ScheduleEvents.SCHEDULE
        && !cancelledPositions.contains(cursor.getPosition())) {
      visitor.visitTimer(
          ScheduleEvents.getTargetQueueId(attribute),
          Objects.requireNonNull(bucket).getStartMs() + ScheduleEvents.getRelativeDueMs(attribute));
    }
  }

  private void seekBucket(boolean forCancellations) {
    isReadingCancellations = forCancellations;
    // The queue id of a deleted bucket may belong to another one by now.
    if (bucket != null && table.isPending(bucket)) {
      cursor.seekRange(
          bucket.getQueueId(), bucket.getReplayOffset(), queues.getEndOffset(bucket.getQueueId()));
    }
  }
}
