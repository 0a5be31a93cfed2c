package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.function.LongConsumer;

/**
 * Converts a time to a visible position. The timeline narrows it down to one span, which can cover
 * minutes, and a binary search on the timestamps in the log's entry headers does the rest.
 */
public final class LogTimeSearch {
  /** A header read is shorter than an entry's header, whose first bytes are not needed. */
  private static final int SKIPPED_BYTES = LogEntry.HEADER_SIZE - MessageRecord.HEADER_SIZE;

  /** A reset asks for the same times once for each queue. */
  private static final int MAX_CACHED_RESULTS = 16;

  private record Query(long timeMs, long startPosition, long endPosition) {}

  private final VisibilityTimeline timeline;
  private final RecordReader reader;
  private final LinkedHashMap<Query, Long> cachedPositions = new LinkedHashMap<>();

  public LogTimeSearch(VisibilityTimeline timeline, RecordReader reader) {
    this.timeline = timeline;
    this.reader = reader;
  }

  /**
   * Passes {@code resultHandler}, possibly before this returns, the visible position below which
   * the messages have a command timestamp before {@code timeMs}. Where the log is compacted or
   * unreadable, the result is too low by up to one span.
   */
  public void findPosition(long timeMs, LongConsumer resultHandler) {
    Query query =
        new Query(
            timeMs,
            timeline.findPositionByTime(timeMs),
            Math.min(timeline.findPositionAfterTime(timeMs), timeline.getEndPosition()));
    Long position = cachedPositions.get(query);
    if (position == null) {
      new Search(query, resultHandler).probeMiddle();
    } else {
      resultHandler.accept(position);
    }
  }

  private final class Search implements ReadCallback {
    private final Query query;
    private final LongConsumer resultHandler;
    private long lowPosition;
    private long highPosition;
    private long middlePosition;

    /** Moves down from the middle to the block in which its entry starts. */
    private long blockPosition;

    Search(Query query, LongConsumer resultHandler) {
      this.query = query;
      this.resultHandler = resultHandler;
      lowPosition = Math.max(query.startPosition(), timeline.getStartPosition(0));
      highPosition = query.endPosition();
    }

    void probeMiddle() {
      if (lowPosition >= highPosition) {
        finishSearch();
        return;
      }
      middlePosition = (lowPosition + highPosition) >>> 1;
      blockPosition = middlePosition - middlePosition % Blocks.SIZE;
      reader.readHeader(blockPosition + SKIPPED_BYTES, this);
    }

    @Override
    public void onRead(ByteBuf header) {
      long endPosition = blockPosition + Blocks.alignUp(LogEntry.getSize(header, -SKIPPED_BYTES));
      boolean isEntryHeader =
          LogEntry.getPosition(header, -SKIPPED_BYTES) == blockPosition
              && endPosition > middlePosition;
      long timestampMs = LogEntry.getTimestampMs(header, -SKIPPED_BYTES);
      header.release();
      if (isEntryHeader) {
        if (timestampMs < query.timeMs()) {
          lowPosition = Math.min(endPosition, highPosition);
        } else {
          highPosition = blockPosition;
        }
        probeMiddle();
      } else if (blockPosition > Math.max(0, middlePosition - LogEntry.MAX_SIZE)) {
        blockPosition -= Blocks.SIZE;
        reader.readHeader(blockPosition + SKIPPED_BYTES, this);
      } else {
        finishSearch();
      }
    }

    @Override
    public void onFailure(IOException failure) {

      finishSearch();
    }

    private void finishSearch() {
      cachedPositions.put(query, lowPosition);
      if (cachedPositions.size() > MAX_CACHED_RESULTS) {
        cachedPositions.pollFirstEntry();
      }
      resultHandler.accept(lowPosition);
    }
  }
}
