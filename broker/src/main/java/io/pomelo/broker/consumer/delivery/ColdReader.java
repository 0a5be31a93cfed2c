package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves those cursors of one stream whose next index entry or record is not in memory. Credit is
 * consumed when a read completes, not when it starts, so that a slow disk withholds none from the
 * stream's other queues.
 */
final class ColdReader {
  static final int MAX_PENDING_READS = 4;
  private static final int MAX_CURSORS_PER_READ = 256;
  private static final int MIN_ENTRIES_PER_READ = 16;

  private final DeliveryStream stream;
  private final StreamOutput output;
  private final QueueIndexStore indexStore;
  private final ReadScheduler readScheduler;
  private final ArrayDeque<StreamCursor> waitingCursors = new ArrayDeque<>();
  private int pendingReadCount;
  private long pendingBytes;

  /** From the latest read; it predicts how many index entries will fill the next one. */
  private long bytesPerEntry = 1024;

  ColdReader(
      DeliveryStream stream,
      StreamOutput output,
      QueueIndexStore indexStore,
      ReadScheduler readScheduler) {
    this.stream = stream;
    this.output = output;
    this.indexStore = indexStore;
    this.readScheduler = readScheduler;
  }

  void addCursor(StreamCursor cursor) {
    waitingCursors.add(cursor);
  }

  int getWaitingCursorCount() {
    return waitingCursors.size();
  }

  void removeClosedCursors() {
    waitingCursors.removeIf(QueueCursor::isClosed);
  }

  /** Submits reads for the waiting cursors, as far as the credit and the read limit allow. */
  void submitReads() {
    while (!waitingCursors.isEmpty()
        && pendingReadCount < MAX_PENDING_READS
        && output.getCreditBytes() > pendingBytes) {
      if (waitingCursors.getFirst().isClosed()) {
        waitingCursors.removeFirst();
      } else {
        submitRead((int) Math.min(output.getCreditBytes() - pendingBytes, BatchRead.MAX_BYTES));
      }
    }
  }

  private void submitRead(int maxBytes) {
    PendingRead pending = new PendingRead(maxBytes);
    BatchRead read = readScheduler.submitRead(output.getConnection(), maxBytes, pending);
    pendingReadCount++;
    pendingBytes += maxBytes;
    int remainingEntries =
        Math.clamp(maxBytes / bytesPerEntry, MIN_ENTRIES_PER_READ, BatchRead.MAX_ENTRY_COUNT);
    while (remainingEntries > 0
        && pending.starts.size() < MAX_CURSORS_PER_READ
        && !waitingCursors.isEmpty()) {
      StreamCursor cursor = waitingCursors.removeFirst();
      if (!cursor.isClosed()) {
        long backlog = indexStore.getEndOffset(cursor.getQueueId()) - cursor.getOffset();
        int entryCount = (int) Math.min(backlog, remainingEntries);
        read.addCursor(cursor, entryCount);
        pending.starts.add(new CursorStart(cursor, cursor.getOffset()));
        remainingEntries -= entryCount;
      }
    }
  }

  private record CursorStart(StreamCursor cursor, long offset) {
    long getAdvance() {
      return cursor.getOffset() - offset;
    }
  }

  private final class PendingRead implements BatchRead.Listener {
    private final int maxBytes;
    private final List<CursorStart> starts = new ArrayList<>();

    PendingRead(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    @Override
    public void onLoaded(BatchRead read) {
      int recordBytes = read.writeEntries(output.reserveFrame(read.getEncodedSize()));
      output.consumeCredit(recordBytes);
      output.flushFrame();
      long entryCount = starts.stream().mapToLong(CursorStart::getAdvance).sum();
      bytesPerEntry = 1 + recordBytes / Math.max(1, entryCount);
      finishRead();
    }

    @Override
    public void onFailed(String message) {
      stream.fail(ErrorCode.STORAGE_FAILURE, message);
    }

    /**
     * Cursors that the byte limit excluded keep their turn, so a long backlog cannot starve them.
     */
    private void finishRead() {
      pendingReadCount--;
      pendingBytes -= maxBytes;
      for (CursorStart start : starts.reversed()) {
        if (start.getAdvance() == 0) {
          waitingCursors.addFirst(start.cursor());
        } else {
          start.cursor().isScheduled = false;
          stream.scheduleCursor(start.cursor());
        }
      }
      stream.requestTurn();
    }
  }
}
