package io.pomelo.broker.queue;

import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import java.io.IOException;

/** Reports the unexpired index entries that may reference a record below some position. */
final class IndexScan implements ReferenceScan {
  private static final int BATCH_ENTRIES = 4096;

  /** The cost of moving to another queue, in references. */
  private static final int SEEK_COST = 32;

  private final QueueTable queues;
  private final IndexCursor cursor;
  private final long visibleEndPosition;
  private int row = -1;
  private int queueId;

  IndexScan(QueueTable queues, long endPosition) {
    this.queues = queues;
    cursor = queues.getIndexStore().newCursor(BATCH_ENTRIES);
    visibleEndPosition = queues.getTimeline().findPositionByRecord(endPosition);
  }

  @Override
  public ScanStatus advanceScan(Visitor visitor) throws IOException {
    int cost = 0;
    while (cost++ < STEP_REFERENCES) {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry() && cursor.getAttribute() < visibleEndPosition) {
        if (cursor.getAttribute() >= queues.getExpiredPosition(queueId)) {
          visitor.visitReference(cursor.getPosition(), cursor.getSize(), cursor.getChecksum());
        }
        cursor.nextEntry();
      } else if (++row < queues.getRowLimit()) {
        queueId = queues.getQueueId(row);
        boolean isRelevant =
            queues.hasRetainedMessages(queueId)
                && queues.getExpiredPosition(queueId) < visibleEndPosition;
        cursor.seekRange(queueId, 0, isRelevant ? queues.getIndexStore().getEndOffset(queueId) : 0);
        cost += SEEK_COST;
      } else {
        return ScanStatus.COMPLETE;
      }
    }
    return ScanStatus.YIELDED;
  }
}
