package io.pomelo.broker.queue;

import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexScan;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports the stored messages of some queues. It measures, and may miss those that move. */
final class QueueListScan implements ReferenceScan {
  private static final int BATCH_ENTRIES = 4096;

  private final Iterator<Integer> queueIds;
  private final IndexScan scan;
  private Visitor visitor = (_, _, _) -> {};
  private @Nullable IOException failure;

  QueueListScan(QueueIndexStore indexStore, List<Integer> queueIds) {
    this.queueIds = queueIds.iterator();
    scan = indexStore.newScan(queueIds.isEmpty() ? 0 : BATCH_ENTRIES);
  }

  @Override
  public ScanStatus advanceScan(Visitor visitor) throws IOException {
    this.visitor = visitor;
    for (int cost = 0; cost < STEP_REFERENCES; cost++) {
      ScanStatus status = scan.runStep(/* isLastQueue= */ !queueIds.hasNext());
      if (failure != null) {
        throw failure;
      } else if (status == ScanStatus.COMPLETE && queueIds.hasNext()) {
        scan.addQueue(queueIds.next(), 0, Long.MAX_VALUE, new QueueVisitor());
      } else if (status != ScanStatus.YIELDED) {
        return status;
      }
    }
    return ScanStatus.YIELDED;
  }

  private final class QueueVisitor implements IndexScan.Visitor {
    @Override
    public boolean visitMessage(
        long offset, long position, int size, int checksum, long visiblePosition) {
      visitor.visitReference(position, size, checksum);
      return true;
    }

    @Override
    public void onEnd(@Nullable IOException queueFailure) {
      if (queueFailure != null) {
        failure = queueFailure;
      }
    }
  }
}
