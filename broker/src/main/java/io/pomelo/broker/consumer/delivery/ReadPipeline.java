package io.pomelo.broker.consumer.delivery;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of some cursors of one stream in log order. Reads overlap and share cursors, so
 * their results are sent in the order of selection.
 */
final class ReadPipeline {
  static final int MAX_PENDING_READS = 4;

  /** Selecting the records of a read, or sending them, then takes a fraction of a millisecond. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final DeliveryStream stream;
  private final StreamOutput output;
  private final ReadScheduler readScheduler;
  private final IndexMerge merge;
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private long pendingBytes;
  private int refusedRecordBytes;
  private boolean isAwaitingScheduler;

  ReadPipeline(DeliveryStream stream, StreamOutput output, ReadScheduler readScheduler) {
    this.stream = stream;
    this.output = output;
    this.readScheduler = readScheduler;
    merge = new IndexMerge(stream, readScheduler);
  }

  IndexMerge getMerge() {
    return merge;
  }

  /** Returns the oldest message that is waiting or being read, or null if there is none. */
  @Nullable BacklogHead findHead() {
    return BacklogHead.selectOlder(
        pendingReads.isEmpty() ? null : pendingReads.getFirst().head, merge.findHead());
  }

  /** Submits reads, as far as the credit and the read limit allow. */
  void submitReads() {
    long availableBytes = output.getCreditBytes() - pendingBytes;
    if (!isAwaitingScheduler
        && merge.isReady()
        && pendingReads.size() < MAX_PENDING_READS
        && availableBytes > 0) {
      isAwaitingScheduler = true;
      readScheduler.submitRead(
          output.getConnection(),
          (int) Math.min(availableBytes, MAX_READ_BYTES),
          refusedRecordBytes,
          /* isRemote= */ false,
          this::startRead);
    }
  }

  private void startRead(BatchRead read) {
    isAwaitingScheduler = false;
    PendingRead pending = new PendingRead(read, merge.findHead(), merge.fillRead(read));
    pendingReads.add(pending);
    pendingBytes += read.getRecordBytes();
    refusedRecordBytes = read.getRefusedRecordBytes();
    read.loadRecords(pending);
    submitReads();
  }

  private final class PendingRead implements BatchRead.Listener {
    private final BatchRead read;
    private final @Nullable BacklogHead head;
    private final List<StreamCursor> finishedCursors;
    private boolean isComplete;
    private @Nullable String failureMessage;

    PendingRead(BatchRead read, @Nullable BacklogHead head, List<StreamCursor> finishedCursors) {
      this.read = read;
      this.head = head;
      this.finishedCursors = finishedCursors;
    }

    @Override
    public void onLoaded(BatchRead loaded) {

      completeRead();
    }

    @Override
    public void onFailed(BatchRead failed, IOException failure) {
      failureMessage = BatchRead.reportFailure(failure);
      completeRead();
    }

    private void completeRead() {
      isComplete = true;
      while (!pendingReads.isEmpty() && pendingReads.getFirst().isComplete) {
        pendingReads.removeFirst().sendResult();
      }
      stream.onReadCompleted();
    }

    private void sendResult() {
      if (failureMessage != null) {
        stream.onReadFailed(read.listCursors(), failureMessage);
      } else {
        output.consumeCredit(read.writeEntries(output.reserveFrame()));
        output.flushFrame();
      }
      pendingBytes -= read.getRecordBytes();
      read.release();
      for (StreamCursor cursor : finishedCursors) {
        cursor.isScheduled = false;
        stream.scheduleCursor(cursor);
      }
    }
  }
}
