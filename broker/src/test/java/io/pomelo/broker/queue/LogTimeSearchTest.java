package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log is one span of three entries, with one, two and one blocks. */
class LogTimeSearchTest {
  private final ByteBuf log = Unpooled.wrappedBuffer(new byte[4 * Blocks.SIZE]);
  private final VisibilityTimeline timeline = new VisibilityTimeline();

  LogTimeSearchTest() {
    addEntry(0, 1, 1000);
    addEntry(1, 2, 2000);
    addEntry(3, 1, 3000);
  }

  @Test
  void findsTheFirstEntryOfEachTime() {
    assertThat(findPosition(2000)).isEqualTo(Blocks.SIZE);
    assertThat(findPosition(2001)).isEqualTo(3L * Blocks.SIZE);
  }

  @Test
  void headerInABodySkipsNoEntry() {
    // With this message, the search first probes the second block of the long one.
    timeline.addMessage(4L * Blocks.SIZE - 1, 0, 3000);
    writeHeader(2, 1, 1);
    writeHeader(1, 2, 2000);

    assertThat(findPosition(2000)).isLessThanOrEqualTo(Blocks.SIZE);
  }

  @Test
  void damagedTimestampSkipsNoEntry() {
    log.setLong(Blocks.SIZE + LogEntry.HEADER_SIZE - Long.BYTES, 2000 - 1024);

    assertThat(findPosition(2000)).as("position").isLessThanOrEqualTo(Blocks.SIZE);
  }

  private void addEntry(int firstBlock, int blockCount, long timestampMs) {
    writeHeader(firstBlock, blockCount, timestampMs);
    long position = (long) firstBlock * Blocks.SIZE + LogEntry.HEADER_SIZE;
    timeline.addMessage(position, position, timestampMs);
  }

  private void writeHeader(int firstBlock, int blockCount, long timestampMs) {
    int position = firstBlock * Blocks.SIZE;
    LogEntry.seal(
        log.slice(position, blockCount * Blocks.SIZE),
        new LogPoint(1, 0, position, 0),
        0,
        1,
        timestampMs);
  }

  private long findPosition(long timeMs) {
    List<Long> results = new ArrayList<>();
    new LogTimeSearch(
            timeline,
            new HeaderReader(),
            () -> 0,
            () -> {
              throw new AssertionError("nothing is archived");
            })
        .findPosition(timeMs, results::add);
    return results.getFirst();
  }

  private final class HeaderReader implements RecordReader {
    @Override
    public void readHeader(long position, ReadCallback callback) {
      callback.onRead(log.copy((int) position, LogEntry.HEADER_SIZE));
    }

    @Override
    public void readVerifiedHeader(long position, ReadCallback callback) {
      for (int start = 0; start <= position; start += Blocks.SIZE) {
        if (LogEntry.isIntact(log, start) && start + LogEntry.getSize(log, start) > position) {
          readHeader(position, callback);
          return;
        }
      }
      callback.onFailure(new IOException("no intact entry contains position " + position));
    }

    @Override
    public boolean copyCached(long position, int size, ByteBuf target) {
      return false;
    }

    @Override
    public void readRecords(
        long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback) {
      throw new UnsupportedOperationException("a time search reads headers only");
    }

    @Override
    public void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete) {
      onComplete.run();
    }
  }
}
