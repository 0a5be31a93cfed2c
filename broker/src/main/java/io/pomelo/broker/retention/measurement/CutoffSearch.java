package io.pomelo.broker.retention.measurement;

import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import io.pomelo.storage.index.IndexScan;
import io.pomelo.storage.index.PartShare;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible position below which messages must expire to bring a measurement down to a
 * limit. It merges the queues, oldest message first. Messages that became visible together expire
 * together, so the remainder can exceed the limit by one such batch.
 *
 * <p>A cursor would read a shared index once for each queue, so one scan collects the oldest
 * messages of the queues that begin in one. If those are too many, a later search continues.
 */
public final class CutoffSearch implements IndexWalk {
  /** Bounds the memory of all cursors together. */
  private static final int BUFFERED_ENTRIES = 65_536;

  private static final int SCAN_BATCH_ENTRIES = 1024;

  private final Deque<IndexCursor> unloadedCursors = new ArrayDeque<>();
  private final PriorityQueue<IndexCursor> loadedCursors =
      new PriorityQueue<>(Comparator.comparingLong(IndexCursor::getAttribute));
  private final LongConsumer onFound;
  private final QueueIndexStore indexes;
  private final IndexScan scan;
  private final Deque<MessageSizes.QueuePart> unscannedParts = new ArrayDeque<>();
  private final OldestMessages collector;

  /** Null until the scan is complete. */
  private @Nullable Deque<OldestMessages.Message> scannedMessages;

  private long excessBytes;
  private long cutoff;

  /** {@code measurement} must exceed {@code limitBytes}. */
  public CutoffSearch(
      QueueIndexStore indexes, MessageSizes measurement, long limitBytes, LongConsumer onFound) {
    this.onFound = onFound;
    excessBytes = measurement.recordBytes() - limitBytes;
    this.indexes = indexes;
    collector = new OldestMessages(excessBytes);
    int batchEntries = Math.clamp(BUFFERED_ENTRIES / measurement.parts().size(), 4, 1024);
    for (MessageSizes.QueuePart part : measurement.parts()) {
      QueueLayout layout = indexes.getLayout(part.queueId());
      if (layout.parts().stream()
          .anyMatch(
              stored ->
                  stored.endOffset() > part.firstOffset()
                      && PartShare.findShare(layout, stored) != null)) {
        unscannedParts.add(part);
        continue;
      }
      IndexCursor cursor = indexes.newCursor(batchEntries);
      cursor.seekRange(part.queueId(), part.firstOffset(), indexes.getEndOffset(part.queueId()));
      unloadedCursors.add(cursor);
    }
    scan = indexes.newScan(unscannedParts.isEmpty() ? 0 : SCAN_BATCH_ENTRIES);
  }

  @Override
  public ScanStatus runStep() throws IOException {
    if (scannedMessages == null) {
      return advanceScan();
    }
    if (!unloadedCursors.isEmpty()) {
      if (!unloadedCursors.getFirst().tryLoad()) {
        return ScanStatus.READING;
      }
      IndexCursor cursor = unloadedCursors.removeFirst();
      if (cursor.hasEntry()) {
        loadedCursors.add(cursor);
      }
      return ScanStatus.YIELDED;
    }
    IndexCursor oldest = loadedCursors.peek();
    OldestMessages.Message scanned = scannedMessages.peek();
    long cursorPosition = oldest == null ? Long.MAX_VALUE : oldest.getAttribute();
    long scannedPosition =
        scanned == null ? collector.getOmittedPosition() : scanned.visiblePosition();
    long position = Math.min(cursorPosition, scannedPosition);
    cutoff = position == Long.MAX_VALUE ? cutoff : position;
    if (excessBytes > 0 && oldest != null && cursorPosition < scannedPosition) {
      QueueLayout layout = indexes.getLayout(oldest.getQueueId());
      excessBytes -=
          oldest.getSize()
              - layout.getOriginBytes(oldest.getPosition(), oldest.getSize(), cursorPosition);
      unloadedCursors.add(loadedCursors.remove());
      oldest.nextEntry();
    } else if (excessBytes > 0 && scanned != null) {
      excessBytes -= scannedMessages.remove().size();
    } else {
      onFound.accept(cutoff);
      return ScanStatus.COMPLETE;
    }
    return ScanStatus.YIELDED;
  }

  private ScanStatus advanceScan() throws IOException {
    ScanStatus status = scan.runStep(/* isLastQueue= */ unscannedParts.isEmpty());
    if (status != ScanStatus.COMPLETE) {
      return status;
    }
    MessageSizes.QueuePart part = unscannedParts.poll();
    if (part == null) {
      scannedMessages = collector.listMessages();
    } else {
      scan.addQueue(
          part.queueId(),
          part.firstOffset(),
          indexes.getEndOffset(part.queueId()),
          collector.createVisitor(indexes.getLayout(part.queueId())));
    }
    return ScanStatus.YIELDED;
  }
}
