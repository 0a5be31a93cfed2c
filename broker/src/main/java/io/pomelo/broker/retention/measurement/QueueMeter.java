package io.pomelo.broker.retention.measurement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.index.IndexScan;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures the exact size of a queue's unexpired, unarchived messages from some offset on. The
 * <i>overhead</i> of splits and moves is measured separately: the origins in the records, their
 * index, and the entries in the queue's parts.
 *
 * <p>The index has no cumulative sizes, so the meter keeps sparse <i>marks</i> that have them, and
 * reads entries only up to the first mark. A backlog that only grows needs no read. Marks are
 * local, and the first measurement creates them. Fewer marks cost only reads.
 */
public final class QueueMeter {
  private static final int MIN_MARK_DISTANCE = 16;
  private static final int MAX_MARK_DISTANCE = 4096;

  /** Is divided among the queues. An encoded mark takes about 8 bytes. */
  private static final int TOTAL_MARK_COUNT = 1 << 19;

  private static final int MIN_QUEUE_MARK_COUNT = 4;

  /** Each measurement decodes all marks of its queue. */
  private static final int MAX_QUEUE_MARK_COUNT = 1024;

  /**
   * A point between two entries.
   *
   * @param precedingBytes the size of the entries below {@code offset}, on the scale of {@link
   *     #getPublishedBytes}
   * @param precedingOverheadBytes the same for their overhead
   * @param visiblePosition between the visible positions of the two entries, inclusive
   */
  private record Mark(
      long offset, long precedingBytes, long precedingOverheadBytes, long visiblePosition) {}

  /**
   * The first mark is at the first unexpired entry from {@code minOffset} on.
   *
   * @param revision of the queue's layout; the marks are invalid in another one
   */
  private record MeasuredQueue(int revision, long minOffset, long minPosition, Deque<Mark> marks) {
    private static final Mark ZERO_MARK = new Mark(0, 0, 0, 0);

    /** Stores differences. As objects, even two marks would exceed a queue's share of memory. */
    byte[] encodeMarks(ByteBuf buffer) {
      boolean hasOverhead = marks.stream().anyMatch(mark -> mark.precedingOverheadBytes() != 0);
      Wire.writeVarLong(buffer.clear().writeInt(revision).writeBoolean(hasOverhead), minOffset);
      Wire.writeVarLong(buffer, minPosition);
      Mark previous = ZERO_MARK;
      for (Mark mark : marks) {
        Wire.writeVarLong(buffer, mark.offset() - previous.offset());
        Wire.writeVarLong(buffer, mark.precedingBytes() - previous.precedingBytes());
        if (hasOverhead) {
          Wire.writeVarLong(
              buffer, mark.precedingOverheadBytes() - previous.precedingOverheadBytes());
        }
        Wire.writeVarLong(buffer, mark.visiblePosition() - previous.visiblePosition());
        previous = mark;
      }
      return ByteBufUtil.getBytes(buffer);
    }

    static MeasuredQueue decodeMarks(ByteBuf source) {
      int revision = source.readInt();
      boolean hasOverhead = source.readBoolean();
      MeasuredQueue queue =
          new MeasuredQueue(
              revision, Wire.readVarLong(source), Wire.readVarLong(source), new ArrayDeque<>());
      for (Mark mark = ZERO_MARK; source.isReadable(); queue.marks().add(mark)) {
        mark =
            new Mark(
                mark.offset() + Wire.readVarLong(source),
                mark.precedingBytes() + Wire.readVarLong(source),
                hasOverhead ? mark.precedingOverheadBytes() + Wire.readVarLong(source) : 0,
                mark.visiblePosition() + Wire.readVarLong(source));
      }
      return queue;
    }
  }

  private final QueueTable queues;
  private final Int2ObjectHashMap<byte[]> measuredQueues = new Int2ObjectHashMap<>();
  private final ByteBuf markBuffer = Unpooled.buffer();
  private final IndexScan scan;
  private long metadataVersion;

  public QueueMeter(QueueTable queues) {
    this.queues = queues;
    scan = queues.getIndexStore().newScan(MAX_MARK_DISTANCE);
  }

  /** Drops the marks of queues that no longer exist, which no measurement visits again. */
  void removeDeletedQueues() {
    if (metadataVersion != queues.getMetadata().getVersion()) {
      metadataVersion = queues.getMetadata().getVersion();
      if (measuredQueues.keySet().removeIfInt(id -> queues.findTopic(id) == null)) {
        measuredQueues.compact();
      }
    }
  }

  /**
   * Starts to measure the messages from {@code minOffset} and the visible position {@code
   * minPosition}, unless the result would be 0. A later {@link #runStep} calls {@code listener}.
   * The last step must have been complete.
   */
  public void startMeasurement(int queueId, long minOffset, long minPosition, Listener listener) {
    byte[] encoded = measuredQueues.remove(queueId);
    long endOffset = queues.getIndexStore().getEndOffset(queueId);
    if (minOffset >= endOffset
        || !queues.hasRetainedMessages(queueId)
        || queues.getLastVisiblePosition(queueId) < minPosition) {
      return;
    }
    Measurement measurement = new Measurement(queueId, minOffset, minPosition, encoded, listener);
    scan.addQueue(
        queueId, measurement.startOffset, measurement.marks.getFirst().offset(), measurement);
  }

  /** See {@link IndexScan#runStep}. */
  public ScanStatus runStep(boolean isLastQueue) {
    return scan.runStep(isLastQueue);
  }

  /** Returns {@link QueueTable#getPublishedBytes} without the origins. */
  long getPublishedBytes(int queueId) {
    return queues.getPublishedBytes(queueId) - queues.getPublishedOriginBytes(queueId);
  }

  private long getPublishedOverheadBytes(int queueId) {
    return addOriginEntries(queues.getPublishedOriginBytes(queueId));
  }

  /** Each origin also has an entry in the index of origins. */
  private static long addOriginEntries(long originBytes) {
    return originBytes + originBytes / RecordOrigin.PROPERTY_SIZE * EntryBatch.ENTRY_BYTES;
  }

  /** Receives the outcome of a measurement. */
  @FunctionalInterface
  public interface Listener {
    /** With a {@code failure}, {@code measurement} has no result. */
    void onEnd(Measurement measurement, @Nullable IOException failure);
  }

  /** The measurement of one queue. */
  public final class Measurement implements IndexScan.Visitor {
    private final int queueId;
    private final Listener listener;
    private final QueueLayout layout;
    private final int revision;
    private final long minOffset;
    private final long startOffset;
    private final long startPosition;
    private final long markDistance;

    /** Their sizes count from the first entry. */
    private final List<Mark> newMarks = new ArrayList<>();

    private Deque<Mark> marks;
    private long readBytes;
    private long readOverheadBytes;
    private long readCount;

    private Measurement(
        int queueId,
        long minOffset,
        long minPosition,
        byte @Nullable [] encoded,
        Listener listener) {
      long endOffset = queues.getIndexStore().getEndOffset(queueId);
      MeasuredQueue previous =
          encoded == null
              ? null
              : MeasuredQueue.decodeMarks(markBuffer.clear().writeBytes(encoded));
      layout = queues.getIndexStore().getLayout(queueId);
      revision = layout.computeRevision(minOffset);
      if (previous != null && previous.revision() != revision) {
        previous = null;
      }
      this.queueId = queueId;
      this.listener = listener;
      this.minOffset = minOffset;
      // Archived messages take no disk space.
      startPosition =
          Math.max(
              Math.max(minPosition, queues.getExpiredPosition(queueId)),
              queues.getIndexStore().getArchivedRows().getEndPosition());
      marks = previous == null ? new ArrayDeque<>() : previous.marks();
      long startOffset =
          previous == null
                  || minOffset < previous.minOffset()
                  || startPosition < previous.minPosition()
              ? minOffset
              : Math.max(minOffset, marks.getFirst().offset());
      while (!marks.isEmpty()
          && (marks.getFirst().offset() < startOffset
              || marks.getFirst().visiblePosition() < startPosition)) {
        startOffset = Math.max(startOffset, marks.removeFirst().offset());
      }
      if (marks.isEmpty() || endOffset - marks.getLast().offset() >= MAX_MARK_DISTANCE) {
        marks.addLast(
            new Mark(
                endOffset,
                getPublishedBytes(queueId),
                getPublishedOverheadBytes(queueId),
                queues.getLastVisiblePosition(queueId)));
      }
      this.startOffset = startOffset;
      markDistance =
          Math.max(
              MAX_MARK_DISTANCE, (marks.getFirst().offset() - startOffset) / MAX_QUEUE_MARK_COUNT);
    }

    @Override
    public boolean visitMessage(
        long offset, long position, int size, int checksum, long visiblePosition) {
      if (visiblePosition >= startPosition) {
        // Marks are densest at the start, where the next measurement is likely to begin.
        if (readCount % markDistance == 0
            || (readCount >= MIN_MARK_DISTANCE && Long.bitCount(readCount) == 1)) {
          newMarks.add(new Mark(offset, readBytes, readOverheadBytes, visiblePosition));
        }
        readCount++;
        int originBytes = layout.getOriginBytes(position, size, visiblePosition);
        readBytes += size - originBytes;
        readOverheadBytes +=
            addOriginEntries(originBytes)
                + (offset < layout.ownStartOffset() ? EntryBatch.ENTRY_BYTES : 0);
      }
      return true;
    }

    @Override
    public void onEnd(@Nullable IOException failure) {
      if (failure == null) {
        finishMeasurement();
      }
      listener.onEnd(this, failure);
    }

    int getQueueId() {
      return queueId;
    }

    /** Returns the result of the completed measurement. A deletion meanwhile resets the counter. */
    public long getMeasuredBytes() {
      return queues.findTopic(queueId) == null
          ? 0
          : getPublishedBytes(queueId) - marks.getFirst().precedingBytes();
    }

    /**
     * Returns the overhead, which neither {@link #getMeasuredBytes} nor the index size includes.
     */
    long getOverheadBytes() {
      return queues.findTopic(queueId) == null
          ? 0
          : getPublishedOverheadBytes(queueId) - marks.getFirst().precedingOverheadBytes();
    }

    /** Returns the count of messages that the completed measurement includes. */
    long getMeasuredCount() {
      long endOffset = queues.getIndexStore().getEndOffset(queueId);
      return queues
          .getCounter()
          .countMessages(queueId, List.of(new OffsetRange(getFirstOffset(), endOffset)));
    }

    /**
     * Returns the size of those messages in the queue's index files. An unwritten entry that became
     * visible below {@code oldPosition} is expected to stay until its tail is written with padding.
     */
    long estimateIndexBytes(long oldPosition) {
      QueueIndexStore indexes = queues.getIndexStore();
      long tailBytes =
          Math.min(getMeasuredCount(), indexes.countUnwrittenEntries(queueId))
              * EntryBatch.ENTRY_BYTES;
      return indexes.estimateFileBytes(queueId, getFirstOffset())
          + (getFirstVisiblePosition() < oldPosition ? Blocks.alignUp(tailBytes) : tailBytes);
    }

    /** Returns the offset of the first message that the completed measurement includes. */
    long getFirstOffset() {
      return marks.getFirst().offset();
    }

    /** Returns a lower bound of the visible position at {@link #getFirstOffset}. */
    long getFirstVisiblePosition() {
      return marks.getFirst().visiblePosition();
    }

    private void finishMeasurement() {
      long baseBytes = marks.getFirst().precedingBytes() - readBytes;
      long baseOverheadBytes = marks.getFirst().precedingOverheadBytes() - readOverheadBytes;
      for (Mark mark : newMarks.reversed()) {
        marks.addFirst(
            new Mark(
                mark.offset(),
                baseBytes + mark.precedingBytes(),
                baseOverheadBytes + mark.precedingOverheadBytes(),
                mark.visiblePosition()));
      }
      limitMarks(
          Math.clamp(
              TOTAL_MARK_COUNT / Math.max(1, queues.getRowLimit()),
              MIN_QUEUE_MARK_COUNT,
              MAX_QUEUE_MARK_COUNT));
      measuredQueues.put(
          queueId,
          new MeasuredQueue(revision, minOffset, startPosition, marks).encodeMarks(markBuffer));
    }

    /**
     * Keeps both ends, and between them marks whose distances from the first grow geometrically.
     */
    private void limitMarks(int maxCount) {
      if (marks.size() <= maxCount) {
        return;
      }
      Mark first = marks.removeFirst();
      Mark last = marks.removeLast();
      double ratio =
          StrictMath.pow((double) (last.offset() - first.offset()), 1.0 / (maxCount - 1));
      Deque<Mark> keptMarks = new ArrayDeque<>(List.of(first));
      double minDistance = ratio;
      for (Mark mark : marks) {
        double distance = (double) (mark.offset() - first.offset());
        if (distance >= minDistance) {
          keptMarks.add(mark);
          minDistance = distance * ratio;
        }
      }
      keptMarks.add(last);
      marks = keptMarks;
    }
  }
}
