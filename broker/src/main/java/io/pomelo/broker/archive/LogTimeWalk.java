package io.pomelo.broker.archive;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.archive.TimeMarks;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Follows the headers of the log's entries to collect their times, and loads them into the page
 * cache for an upload's scattered reads. Where the log is compacted or unreadable, it takes the
 * timeline's upper bound instead.
 */
final class LogTimeWalk implements ReadCallback {
  /** A header read is shorter than an entry's header, whose first bytes are not needed. */
  private static final int SKIPPED_BYTES = LogEntry.HEADER_SIZE - MessageRecord.HEADER_SIZE;

  private static final int PREFETCH_BYTES = 1 << 20;
  private static final int MAX_ESTIMATED_STEPS = 256;

  private final BrokerContext context;
  private final VisibilityTimeline timeline;
  private final long targetPosition;
  private final long maxPosition;
  private final long estimatedStepBytes;
  private final BooleanSupplier isCancelled;
  private final ObjLongConsumer<TimeMarks> onFinished;
  private final TimeMarks marks = new TimeMarks();
  private long position;
  private long prefetchedPosition;

  /** Verifying each block of a search for the next header would read its entry many times. */
  private boolean isHeaderExpected;

  /**
   * @param onFinished receives the start of the first entry from {@code targetPosition} on, or the
   *     applied position if that is lower
   */
  LogTimeWalk(
      BrokerContext context,
      VisibilityTimeline timeline,
      long startPosition,
      long targetPosition,
      BooleanSupplier isCancelled,
      ObjLongConsumer<TimeMarks> onFinished) {
    this.context = context;
    this.timeline = timeline;
    this.targetPosition = targetPosition;
    this.isCancelled = isCancelled;
    this.onFinished = onFinished;
    position = startPosition;
    maxPosition = context.dispatcher().getCommandPosition();
    estimatedStepBytes = Blocks.SIZE + (targetPosition - startPosition) / MAX_ESTIMATED_STEPS;
  }

  /** A read from memory may complete at once, so each one begins a new task. */
  void advanceWalk() {
    context.executors().replica().execute(this::readHeader);
  }

  @Override
  public void onRead(ByteBuf header) {
    int size = LogEntry.getSize(header, -SKIPPED_BYTES);
    if (LogEntry.getPosition(header, -SKIPPED_BYTES) != position
        || size <= 0
        || size > LogEntry.MAX_SIZE) {
      estimateUpTo(position + Blocks.SIZE);
    } else if (isHeaderExpected) {
      // A span of the timeline can start inside the entry.
      addMark(position + size - 1, LogEntry.getTimestampMs(header, -SKIPPED_BYTES));
      position += Blocks.alignUp(size);
    } else {
      // The next read repeats this one, and verifies the entry.
      isHeaderExpected = true;
    }
    header.release();
    advanceWalk();
  }

  @Override
  public void onFailure(IOException failure) {
    estimateUpTo(position + Blocks.SIZE);
    advanceWalk();
  }

  private void readHeader() {
    if (isCancelled.getAsBoolean()) {
      return;
    }
    long logStart = Math.min(context.logRetention().getStartPosition(), targetPosition);
    while (position < logStart) {
      estimateUpTo(Math.min(logStart, position + estimatedStepBytes));
    }
    if (position % Blocks.SIZE != 0 && position < targetPosition) {
      estimateUpTo(Blocks.alignUp(position));
    }
    if (position >= targetPosition) {
      onFinished.accept(marks, Math.min(position, maxPosition));
    } else if (position >= prefetchedPosition) {
      int size = (int) Math.min(PREFETCH_BYTES, targetPosition - position);
      prefetchedPosition = position + size;
      context
          .recordReader()
          .prefetchRecords(new long[] {position}, new int[] {size}, 1, this::advanceWalk);
    } else if (isHeaderExpected) {
      context.recordReader().readVerifiedHeader(position + SKIPPED_BYTES, this);
    } else {
      context.recordReader().readHeader(position + SKIPPED_BYTES, this);
    }
  }

  private void estimateUpTo(long endPosition) {
    addMark(endPosition - 1, context.dispatcher().getCommandTimestampMs());
    position = endPosition;
    isHeaderExpected = false;
  }

  private void addMark(long boundedPosition, long timeMs) {
    marks.addMark(position, timeline.clampTime(boundedPosition, timeMs));
  }
}
