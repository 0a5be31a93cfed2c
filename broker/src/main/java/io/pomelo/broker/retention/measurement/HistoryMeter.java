package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexScan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link SizeCurve} of each queue while the disk is at least half full. It reads a queue's
 * index once, and then only samples its counters. Followers do so too, so that a new leader can
 * expire at once.
 */
public final class HistoryMeter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryMeter.class);

  // Retained shares of the capacity.
  private static final double START_SHARE = 0.50;
  private static final double STOP_SHARE = 0.40;

  private static final int PASSES_PER_CAPACITY = 128;
  private static final long PASS_INTERVAL_MS = 1000;

  /** Is divided among the queues. A mark takes 24 bytes. */
  private static final int TOTAL_MARK_COUNT = 1 << 18;

  private static final int MIN_QUEUE_MARK_COUNT = 4;
  private static final int MAX_QUEUE_MARK_COUNT = 64;
  private static final int BATCH_ENTRIES = 4096;

  /** The cost of visiting a queue or adding a mark, in index entries. */
  private static final int MARK_COST = 32;

  private final BrokerContext context;
  private final QueueTable queues;
  private final DiskMeter disk;

  /** Unlike a hash table's, these elements and their marks are in memory in the order of a pass. */
  private @Nullable SizeCurve[] curvesByRow = {};

  /** Is shared by all readings, because its batch takes 160 KiB. */
  private final IndexScan scan;

  private long passCount;

  // The running or the last pass.
  private boolean isRunning;
  private int nextRow;
  private int maxMarkCount;
  private long passPosition = -1;
  private long passStartMs;

  /** The work of the current poll, in index entries. */
  private int cost;

  /** A message that no completed pass has counted became visible at or above this position. */
  private long countedPosition;

  public HistoryMeter(BrokerContext context, QueueTable queues, DiskMeter disk) {
    this.context = context;
    this.queues = queues;
    this.disk = disk;
    scan = queues.getIndexStore().newScan(BATCH_ENTRIES);
  }

  /** Returns the count of completed passes, which is 0 while there are no curves. */
  public long getPassCount() {
    return passCount;
  }

  /** Estimates the size of the unexpired messages between two visible positions. */
  public long estimateBytes(int queueId, long startPosition, long endPosition) {
    SizeCurve curve = findCurve(queueId);
    long firstPosition = Math.max(startPosition, queues.getExpiredPosition(queueId));
    return curve == null || firstPosition >= endPosition
        ? 0
        : curve.estimateBytesBelowPosition(endPosition)
            - curve.estimateBytesBelowPosition(firstPosition);
  }

  /** Estimates the size of the messages from {@code offset} on, expired or not. */
  long estimateBytesFromOffset(int queueId, long offset) {
    SizeCurve curve = findCurve(queueId);
    return curve == null ? 0 : curve.getEndBytes() - curve.estimateBytesBelowOffset(offset);
  }

  /** Does a bounded amount of work. */
  public void poll() {
    if (!isRunning) {
      startPassIfDue();
    }
    cost = 0;
    while (isRunning && cost < ReferenceScan.STEP_REFERENCES) {
      boolean hasNextRow = nextRow < queues.getRowLimit();
      ScanStatus status = scan.runStep(/* isLastQueue= */ !hasNextRow);
      if (status == ScanStatus.READING) {
        return;
      } else if (status == ScanStatus.YIELDED) {
        cost++;
      } else if (hasNextRow) {
        visitQueue(queues.getQueueId(nextRow++));
        cost += MARK_COST;
      } else {
        isRunning = false;
        countedPosition = passPosition;
        passCount++;
      }
    }
    if (isRunning) {
      context.requestPoll();
    }
  }

  private @Nullable SizeCurve findCurve(int queueId) {
    int row = QueueIds.getRow(queueId);
    SizeCurve curve = row < curvesByRow.length ? curvesByRow[row] : null;
    return curve != null && curve.getQueueId() == queueId && queues.hasRetainedMessages(queueId)
        ? curve
        : null;
  }

  private void setCurve(int queueId, @Nullable SizeCurve curve) {
    int row = QueueIds.getRow(queueId);
    if (row >= curvesByRow.length) {
      curvesByRow = Arrays.copyOf(curvesByRow, Math.max(row + 1, queues.getRowLimit()));
    }
    curvesByRow[row] = curve;
  }

  private void startPassIfDue() {
    long nowMs = context.clock().getMonotonicMs();
    long position = context.dispatcher().getCommandPosition();
    if (nowMs - passStartMs < PASS_INTERVAL_MS
        && position - passPosition < disk.getCapacityBytes() / PASSES_PER_CAPACITY) {
      return;
    }
    passStartMs = nowMs;
    passPosition = position;
    if (disk.getRetainedShare() < (passCount == 0 ? START_SHARE : STOP_SHARE)) {
      if (passCount > 0) {
        curvesByRow = new SizeCurve[0];
        passCount = 0;
      }
      return;
    }
    if (curvesByRow.length > queues.getRowLimit()) {
      curvesByRow = Arrays.copyOf(curvesByRow, queues.getRowLimit());
    }
    isRunning = true;
    nextRow = 0;
    maxMarkCount =
        Math.clamp(
            TOTAL_MARK_COUNT / Math.max(1, queues.getRowLimit()),
            MIN_QUEUE_MARK_COUNT,
            MAX_QUEUE_MARK_COUNT);
  }

  private void visitQueue(int queueId) {
    if (queues.findTopic(queueId) == null || !queues.hasRetainedMessages(queueId)) {
      setCurve(queueId, null);
      return;
    }
    SizeCurve curve = findCurve(queueId);
    long endOffset = queues.getIndexStore().getEndOffset(queueId);
    int revision = queues.getIndexStore().getLayout(queueId).computeRevision(0);
    if (curve == null || endOffset < curve.getEndOffset() || revision != curve.getRevision()) {
      scan.addQueue(queueId, 0, endOffset, new IndexReading(queueId));
    } else if (endOffset > curve.getEndOffset()) {
      curve.discardBefore(queues.getExpiredPosition(queueId));
      if (curve.getEndPosition() < countedPosition) {
        // The queue was idle up to there.
        curve.addMark(curve.getEndOffset(), countedPosition, curve.getEndBytes(), maxMarkCount);
      }
      curve.addMark(
          endOffset,
          Math.max(curve.getEndPosition(), queues.getLastVisiblePosition(queueId) + 1),
          queues.getPublishedBytes(queueId),
          maxMarkCount);
    }
  }

  /** Builds the curve of one queue from its index. */
  private final class IndexReading implements IndexScan.Visitor {
    private final int queueId;
    private final long endOffset;
    private final long endPosition;
    private final long publishedBytes;
    private final SizeCurve curve;
    private long readBytes;
    private long readCount;
    private long nextMarkBytes;
    private long nextOffset;

    IndexReading(int queueId) {
      this.queueId = queueId;
      endOffset = queues.getIndexStore().getEndOffset(queueId);
      endPosition = queues.getLastVisiblePosition(queueId) + 1;
      publishedBytes = queues.getPublishedBytes(queueId);
      curve = new SizeCurve(queueId, queues.getIndexStore().getLayout(queueId).computeRevision(0));
    }

    @Override
    public boolean visitMessage(
        long offset, long position, int size, int checksum, long visiblePosition) {
      if (visiblePosition >= queues.getExpiredPosition(queueId)) {
        if (readBytes >= nextMarkBytes) {
          curve.addMark(offset, visiblePosition, readBytes, maxMarkCount);
          nextMarkBytes = readBytes + readBytes / maxMarkCount;
          cost += MARK_COST;
        }
        readBytes += size;
        readCount++;
      }
      nextOffset = offset + 1;
      return true;
    }

    @Override
    public void onEnd(@Nullable IOException failure) {
      if (failure != null) {
        LOGGER.warn(
            "The size of queue {} is extrapolated, because its index is unreadable: {}",
            queueId,
            failure.getMessage());
        extrapolateSize();
      }
      finishCurve();
    }

    /** Assumes that the unread messages have the mean size of the others, or that of a header. */
    private void extrapolateSize() {
      long offset =
          Math.clamp(
              Math.max(nextOffset, queues.getIndexStore().getStartOffset(queueId)), 0, endOffset);
      if (readCount == 0) {
        curve.addMark(offset, 0, 0, maxMarkCount);
      }
      readBytes +=
          queues.getCounter().countMessages(queueId, List.of(new OffsetRange(offset, endOffset)))
              * (readCount == 0 ? MessageRecord.HEADER_SIZE : readBytes / readCount);
    }

    private void finishCurve() {
      curve.addMark(endOffset, endPosition, readBytes, maxMarkCount);
      curve.shiftSizes(publishedBytes - readBytes);
      if (queues.findTopic(queueId) != null) {
        setCurve(queueId, curve);
      }
      cost += MARK_COST;
    }
  }
}
