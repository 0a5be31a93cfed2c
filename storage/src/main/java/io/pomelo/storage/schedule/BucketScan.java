package io.pomelo.storage.schedule;

import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryCursor;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.util.Iterator;

/**
 * Reports the timers of some buckets. Cancelled and fired ones count until their bucket is drained.
 */
final class BucketScan implements ReferenceScan {
  private static final int BATCH_EVENTS = 8192;

  private final QueueStore queues;
  private final BucketTable table;
  private final Iterator<Bucket> buckets;
  private final EntryCursor cursor;

  /** Scans the coarse or the fine buckets that reference a record below {@code endPosition}. */
  BucketScan(QueueStore queues, BucketTable table, boolean isCoarse, long endPosition) {
    this.queues = queues;
    this.table = table;
    buckets =
        table.listPendingBuckets().stream()
            .filter(
                bucket -> bucket.isCoarse() == isCoarse && bucket.getLowestPosition() < endPosition)
            .toList()
            .iterator();
    cursor = new EntryCursor(queues, BATCH_EVENTS);
  }

  @Override
  public ScanStatus advanceScan(Visitor visitor) throws IOException {
    for (int step = 0; step < STEP_REFERENCES; step++) {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry()) {
        if (ScheduleEvents.getKind(cursor.getAttribute()) == ScheduleEvents.SCHEDULE) {
          visitor.visitReference(cursor.getPosition(), cursor.getSize());
        }
        cursor.nextEntry();
      } else if (buckets.hasNext()) {
        seekBucket(buckets.next());
      } else {
        return ScanStatus.COMPLETE;
      }
    }
    return ScanStatus.YIELDED;
  }

  private void seekBucket(Bucket bucket) {
    // The queue id of a deleted bucket may belong to another one by now.
    if (table.isPending(bucket)) {
      int queueId = bucket.getQueueId();
      cursor.seekRange(queueId, bucket.getReplayOffset(), queues.getEndOffset(queueId));
    }
  }
}
