package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.index.ArchiveIndex;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Converts a time to a visible position. The timeline narrows it down to one span, which can cover
 * minutes, and a binary search on the timestamps in the log's entry headers, or the archive, does
 * the rest.
 */
public final class LogTimeSearch {
  /** A header read is shorter than an entry's header, whose first bytes are not needed. */
  private static final int SKIPPED_BYTES = LogEntry.HEADER_SIZE - MessageRecord.HEADER_SIZE;

  /** A reset asks for the same times once for each queue. */
  private static final int MAX_CACHED_RESULTS = 16;

  private record Query(long timeMs, long startPosition, long endPosition) {}

  private final VisibilityTimeline timeline;
  private final RecordReader reader;
  private final LongSupplier archivedPosition;
  private final Supplier<ArchiveIndex> archive;
  private final LinkedHashMap<Query, Long> cachedPositions = new LinkedHashMap<>();

  LogTimeSearch(
      VisibilityTimeline timeline,
      RecordReader reader,
      LongSupplier archivedPosition,
      Supplier<ArchiveIndex> archive) {
    this.archivedPosition = archivedPosition;
    this.archive = archive;
    this.timeline = timeline;
    this.reader = reader;
  }

  /**
   * Passes {@code resultHandler}, possibly before this returns, the visible position below which
   * the messages have a command timestamp before {@code timeMs}. Where the log is compacted, it or
   * the archive is unreadable, or a body imitates a header, the result is too low by up to one
   * span.
   */
  public void findPosition(long timeMs, LongConsumer resultHandler) {
    Query query =
        new Query(
            timeMs,
            timeline.findPositionByTime(timeMs),
            Math.min(timeline.findPositionAfterTime(timeMs), timeline.getEndPosition()));
    Long position = cachedPositions.get(query);
    long archiveEnd = archivedPosition.getAsLong();
    if (position != null) {
      resultHandler.accept(position);
    } else if (Math.max(query.startPosition(), timeline.getStartPosition(0)) >= archiveEnd) {
      new Search(query, 0, resultHandler).probeMiddle();
    } else {
      archive
          .get()
          .findPosition(
              timeMs,
              found -> {
                Search search = new Search(query, found, resultHandler);
                if (found < archiveEnd) {
                  search.finishSearch(found);
                } else {
                  search.probeMiddle();
                }
              },
              _ -> resultHandler.accept(query.startPosition()));
    }
  }

  private final class Search implements ReadCallback {
    private final Query query;
    private final LongConsumer resultHandler;
    private final long spanPosition;

    /** No entry with a timestamp from the query's time on starts below this. */
    private final long minEntryPosition;

    private long lowPosition;
    private long highPosition;
    private boolean isVerifying;

    /** A search after the repair can have a higher result. */
    private boolean hasMetDamage;

    /** The position whose entry is looked for. */
    private long probePosition;

    /** Moves down from the probe to the block in which its entry starts. */
    private long blockPosition;

    Search(Query query, long minPosition, LongConsumer resultHandler) {
      this.query = query;
      this.resultHandler = resultHandler;
      spanPosition =
          Math.max(minPosition, Math.max(query.startPosition(), timeline.getStartPosition(0)));
      minEntryPosition = timeline.findPositionBeforeTime(query.timeMs());
      lowPosition = spanPosition;
      highPosition = query.endPosition();
    }

    void probeMiddle() {
      if (lowPosition < highPosition) {
        startProbe((lowPosition + highPosition) >>> 1);
      } else {
        verifyResult();
      }
    }

    @Override
    public void onRead(ByteBuf header) {
      long endPosition = blockPosition + Blocks.alignUp(LogEntry.getSize(header, -SKIPPED_BYTES));
      boolean coversProbe =
          LogEntry.getPosition(header, -SKIPPED_BYTES) == blockPosition
              && endPosition > probePosition;
      boolean isEarlier = LogEntry.getTimestampMs(header, -SKIPPED_BYTES) < query.timeMs();
      header.release();
      if (isVerifying) {
        if (coversProbe && !isEarlier) {
          finishSearch(spanPosition);
        } else if (blockPosition <= minEntryPosition || !readPreviousBlock()) {
          finishSearch(lowPosition);
        }
      } else if (coversProbe) {
        if (isEarlier) {
          lowPosition = Math.min(endPosition, highPosition);
        } else {
          highPosition = blockPosition;
        }
        probeMiddle();
      } else if (!readPreviousBlock()) {
        verifyResult();
      }
    }

    @Override
    public void onFailure(IOException failure) {
      hasMetDamage |= failure instanceof CorruptionException;
      if (!isVerifying) {
        verifyResult();
      } else {
        // Segments are deleted whole, so no entry starts in a missing one and ends after it. The
        // probe itself is missing if an imitated header in a linked segment has claimed too much.
        boolean isProbeRead = probePosition - blockPosition >= Blocks.SIZE;
        finishSearch(
            failure instanceof LogRangeException && isProbeRead ? lowPosition : spanPosition);
      }
    }

    /**
     * A body can imitate an earlier header. The real header of the last skipped byte is among those
     * that claim to cover it, so all of them must be earlier.
     */
    private void verifyResult() {
      if (lowPosition == spanPosition) {
        finishSearch(lowPosition);
      } else {
        isVerifying = true;
        startProbe(lowPosition - 1);
      }
    }

    private void startProbe(long position) {
      probePosition = position;
      blockPosition = position - position % Blocks.SIZE;
      // This verifies the whole entry, with the header that the following reads find.
      reader.readVerifiedHeader(blockPosition + SKIPPED_BYTES, this);
    }

    /** Returns false if no entry that starts there can reach the probe. */
    private boolean readPreviousBlock() {
      if (blockPosition <= Math.max(0, probePosition - LogEntry.MAX_SIZE)) {
        return false;
      }
      blockPosition -= Blocks.SIZE;
      reader.readHeader(blockPosition + SKIPPED_BYTES, this);
      return true;
    }

    private void finishSearch(long position) {
      if (!hasMetDamage) {
        cachedPositions.put(query, position);
      }
      if (cachedPositions.size() > MAX_CACHED_RESULTS) {
        cachedPositions.pollFirstEntry();
      }
      resultHandler.accept(position);
    }
  }
}
