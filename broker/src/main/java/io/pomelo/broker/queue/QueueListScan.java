package io.pomelo.broker.queue;

import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;

/** Reports the stored messages of some queues. It measures, and may miss those that move. */
final class QueueListScan implements ReferenceScan {
  private static final int BATCH_ENTRIES = 4096;

  private final Iterator<Integer> queueIds;
  private final IndexCursor cursor;

  QueueListScan(QueueIndexStore indexStore, List<Integer> queueIds) {
    this.queueIds = queueIds.iterator();
    cursor = indexStore.newCursor(queueIds.isEmpty() ? 0 : BATCH_ENTRIES);
  }

  @Override
  public ScanStatus advanceScan(Visitor visitor) throws IOException {
    for (int cost = 0; cost < STEP_REFERENCES; cost++) {
      if (!cursor.tryLoad()) {
        return ScanStatus.READING;
      }
      if (cursor.hasEntry()) {
        visitor.visitReference(cursor.getPosition(), cursor.getSize(), cursor.getChecksum());
        cursor.nextEntry();
      } else if (queueIds.hasNext()) {
        cursor.seekRange(queueIds.next(), 0, Long.MAX_VALUE);
      } else {
        return ScanStatus.COMPLETE;
      }
    }
    return ScanStatus.YIELDED;
  }
}
