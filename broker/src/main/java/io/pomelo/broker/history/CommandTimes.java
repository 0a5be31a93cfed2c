package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.VisibilityTimeline;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Finds when messages became visible, from the headers of the log's entries. An answer is never too
 * early. It is up to a second late where the log grew by more than 4 MiB a second, and up to a span
 * of the timeline where the log is compacted.
 */
final class CommandTimes {
  /** A header read is shorter than an entry's header, whose first bytes are not needed. */
  private static final int SKIPPED_BYTES = LogEntry.HEADER_SIZE - MessageRecord.HEADER_SIZE;

  /** Large entries make a search for each header slow, but then a cell covers little time. */
  private static final long CELL_BYTES = 4 << 20;

  private static final long MAX_CELL_MS = 1000;
  private static final int MAX_CACHED_CELLS = 1 << 16;
  private static final int MAX_SEARCH_BYTES = 1 << 20;
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final long NOT_CACHED = -1;

  private final BrokerContext context;
  private final VisibilityTimeline timeline;

  /** The time of each cell's first byte. */
  private final Long2LongHashMap timesByCell = new Long2LongHashMap(NOT_CACHED);

  // The log entry that the latest search has found.
  private long entryStartPosition;
  private long entryEndPosition;
  private long entryTimeMs;

  CommandTimes(BrokerContext context, VisibilityTimeline timeline) {
    this.context = context;
    this.timeline = timeline;
  }

  /** Passes the time of each visible position to {@code onFound}, possibly before it returns. */
  void findTimes(long[] positions, Consumer<long[]> onFound) {
    findTimes(positions, new long[positions.length], 0, Long.MAX_VALUE, onFound);
  }

  /**
   * Like {@link #findTimes}, but passes only the times found within {@code durationMs}, which are
   * those of a prefix with at least one position.
   */
  void findFirstTimes(long[] positions, long durationMs, Consumer<long[]> onFound) {
    long deadlineMs = context.clock().getMonotonicMs() + durationMs;
    findTimes(positions, new long[positions.length], 0, deadlineMs, onFound);
  }

  private void findTimes(
      long[] positions, long[] timesMs, int first, long deadlineMs, Consumer<long[]> onFound) {
    if (first > 0 && context.clock().getMonotonicMs() >= deadlineMs) {
      onFound.accept(Arrays.copyOf(timesMs, first));
      return;
    }
    for (int index = first; index < positions.length; index++) {
      int current = index;
      long position = positions[index];
      long cell = position / CELL_BYTES;
      long startMs = getCellTime(cell);
      long endMs = getCellTime(cell + 1);
      if (position >= entryStartPosition && position < entryEndPosition) {
        timesMs[index] = timeline.clampTime(position, entryTimeMs);
      } else if (startMs == NOT_CACHED || endMs == NOT_CACHED) {
        long missingCell = startMs == NOT_CACHED ? cell : cell + 1;
        new HeaderSearch(
                missingCell * CELL_BYTES,
                timeMs -> {
                  if (timesByCell.size() >= MAX_CACHED_CELLS) {
                    timesByCell.clear();
                  }
                  timesByCell.put(missingCell, timeMs);
                  findTimes(positions, timesMs, current, deadlineMs, onFound);
                })
            .readBlock();
        return;
      } else if (endMs != UNKNOWN && endMs >= startMs && endMs - startMs <= MAX_CELL_MS) {
        timesMs[index] = timeline.clampTime(position, endMs);
      } else {
        new HeaderSearch(
                position,
                timeMs -> {
                  timesMs[current] = timeline.clampTime(position, timeMs);
                  findTimes(positions, timesMs, current + 1, deadlineMs, onFound);
                })
            .readBlock();
        return;
      }
    }
    onFound.accept(timesMs);
  }

  private long getCellTime(long cell) {
    return cell * CELL_BYTES > context.dispatcher().getCommandPosition()
        ? UNKNOWN
        : timesByCell.get(cell);
  }

  /** Moves down from a position to the block in which its log entry starts. */
  private final class HeaderSearch implements ReadCallback {
    private final long position;
    private final LongConsumer onFound;
    private long blockPosition;

    HeaderSearch(long position, LongConsumer onFound) {
      this.position = position;
      this.onFound = onFound;
      blockPosition = position - position % Blocks.SIZE;
    }

    /** A read from memory may complete at once, so each one begins a new task. */
    void readBlock() {
      context.executors().replica().execute(this::readHeader);
    }

    /** The first read verifies the whole entry, with the header that the later ones find. */
    private void readHeader() {
      if (position - blockPosition < Blocks.SIZE) {
        context.recordReader().readVerifiedHeader(blockPosition + SKIPPED_BYTES, this);
      } else {
        context.recordReader().readHeader(blockPosition + SKIPPED_BYTES, this);
      }
    }

    @Override
    public void onRead(ByteBuf header) {
      long endPosition = blockPosition + Blocks.alignUp(LogEntry.getSize(header, -SKIPPED_BYTES));
      boolean isFound =
          LogEntry.getPosition(header, -SKIPPED_BYTES) == blockPosition && endPosition > position;
      long timeMs = Math.max(0, LogEntry.getTimestampMs(header, -SKIPPED_BYTES));
      header.release();
      if (isFound) {
        entryStartPosition = blockPosition;
        entryEndPosition = Math.min(endPosition, position + MAX_SEARCH_BYTES);
        entryTimeMs = timeMs;
        onFound.accept(timeMs);
      } else if (blockPosition > Math.max(0, position - MAX_SEARCH_BYTES)) {
        blockPosition -= Blocks.SIZE;
        readBlock();
      } else {
        onFound.accept(UNKNOWN);
      }
    }

    @Override
    public void onFailure(IOException failure) {
      onFound.accept(UNKNOWN);
    }
  }
}
