package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.storage.file.Blocks;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RealDiskLogTest {
  @TempDir Path directory;

  @Test
  void returnsCachedEntriesWhoseDuplicateHasTheSameIndexes() throws Exception {
    try (ThreadedLog threadedLog =
        new ThreadedLog(directory, new LogOptions(256 << 10, 1 << 20, 2, true), LogPoint.ORIGIN)) {
      LogPoint first = threadedLog.log.append(LogFixture.createEntry(LogPoint.ORIGIN, 1, 10), 0);
      LogPoint second = threadedLog.log.append(LogFixture.createEntry(first, 1, 10), 0);

      ByteBuf entries = threadedLog.log.getCachedEntries(first.endPosition(), 1);

      assertThat(LogEntry.getPoint(entries.duplicate(), 0)).isEqualTo(second);
      entries.release();
    }
  }

  /** Reads go through the page cache while direct writes bypass it, in the same recycled files. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsCurrentBytesWhileWritingAndRecycling(boolean directIo) throws Exception {
    LogOptions options = new LogOptions(256 << 10, 0, 2, directIo);
    RandomGenerator random = new SplittableRandom(1);
    LogPoint last;
    try (ThreadedLog threadedLog = new ThreadedLog(directory, options, LogPoint.ORIGIN)) {
      CommitLog log = threadedLog.log;
      ByteBuf previousEntry = LogFixture.createEntry(LogPoint.ORIGIN, 1, 10);
      log.append(previousEntry, 0);
      for (int i = 0; i < 300; i++) {
        threadedLog.pollUntil(() -> log.getDurable().equals(log.getLast()));
        ByteBuf entry =
            LogFixture.createEntry(log.getLast(), 1, random.nextInt(Blocks.SIZE, 60_000));
        log.append(entry, 0);
        log.poll();

        long position = LogEntry.getPosition(previousEntry, 0);
        assertThat(log.getCachedEntries(position, 1)).isNull();
        RecordingReadCallback read = new RecordingReadCallback();
        log.readEntries(position, 1, read);
        threadedLog.pollUntil(() -> read.content != null || read.failure != null);
        assertThat(read.failure).isNull();
        assertThat(read.content).isEqualTo(ByteBufUtil.getBytes(previousEntry));

        log.deletePrefix(position);
        previousEntry = entry;
      }
      threadedLog.pollUntil(() -> log.getDurable().equals(log.getLast()));
      last = log.getLast();
    }

    try (ThreadedLog reopened = new ThreadedLog(directory, options, LogPoint.ORIGIN)) {
      assertThat(reopened.log.getLast()).isEqualTo(last);
      assertThat(reopened.log.getStartPosition()).isPositive();
      assertThat(reopened.log.getLostPoint()).isNull();
    }
  }
}
