package io.pomelo.storage.log;

import static io.pomelo.storage.log.LogFixture.SEGMENT_SIZE;
import static io.pomelo.storage.log.LogPoint.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLogTest {
  private final LogFixture fixture = new LogFixture();
  private final ManualExecutors executors = fixture.executors;
  private CommitLog log;

  @BeforeEach
  void openLog() throws IOException {
    log = fixture.openLog(ORIGIN);
    fixture.runUntilIdle();
  }

  @AfterEach
  void checkResourcesAreReleased() {
    fixture.closeAndCheckForLeaks();
  }

  @Test
  void reportsAnEntryDurableOnlyAfterItsMarker() {
    LogPoint point = fixture.appendEntry(1, 100);
    log.poll();
    assertThat(log.isWriting()).isTrue();

    List<LogPoint> durableBeforeMarkerSync = new ArrayList<>();
    fixture.fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.SYNC && path.equals(LogFixture.MARKER_FILE)) {
            executors.replica.runAll();
            durableBeforeMarkerSync.add(log.getDurable());
          }
        });
    executors.logWriter.runAll();
    executors.replica.runAll();

    assertThat(durableBeforeMarkerSync).containsExactly(ORIGIN);
    assertThat(log.isWriting()).isFalse();
    assertThat(log.getDurable()).isEqualTo(point);
  }

  @Test
  void writesQueuedBatchesAsOneGroup() {
    fixture.writeEntries(1, 1);
    List<Operation> operations = new ArrayList<>();
    fixture.fileSystem.setFaultInjector((operation, path) -> operations.add(operation));
    for (int i = 0; i < 5; i++) {
      fixture.appendEntry(1, 100);
      log.poll();
    }

    executors.runAll();

    assertThat(log.getDurable().index()).isEqualTo(6);
    assertThat(operations)
        .containsExactly(Operation.WRITE, Operation.SYNC, Operation.WRITE, Operation.SYNC);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        LogEntry.HEADER_SIZE,
        Blocks.SIZE,
        Blocks.SIZE + 1,
        3 * SEGMENT_SIZE,
        LogEntry.MAX_SIZE
      })
  void readsBackTheSameBytesAfterARestart(int entrySize) throws IOException {
    LogPoint previous = fixture.appendEntry(1, 10);
    ByteBuf entry = LogFixture.createEntry(previous, 1, entrySize - LogEntry.HEADER_SIZE);
    LogPoint point = log.append(entry, 0);
    fixture.runUntilIdle();

    log = fixture.restartLog(ORIGIN);

    assertThat(log.getLast()).isEqualTo(point);
    assertThat(fixture.readEntries(previous.endPosition(), 1).content)
        .isEqualTo(ByteBufUtil.getBytes(entry));
    assertThat(log.readLastEntry()).isEqualTo(entry);
  }

  @Test
  void refusesAnEntryThatDoesNotFollowTheLast() {
    fixture.appendEntry(1, 10);
    LogPoint otherFirst = LogEntry.getPoint(LogFixture.createEntry(ORIGIN, 1, 11), 0);

    assertThatThrownBy(() -> log.append(LogFixture.createEntry(otherFirst, 1, 10), 0))
        .hasMessageContaining("does not follow");
  }

  @Test
  void looksUpTermsAndPointsBelowTheCheckpoint() throws IOException {
    List<LogPoint> termTwo = fixture.writeEntries(2, 21);
    List<LogPoint> termFive = fixture.writeEntries(5, 30);
    assertThat(log.findPoint(50)).isEqualTo(termFive.get(28));

    log = fixture.restartLog(termFive.getLast());

    assertThat(LongStream.of(0, 1, 21, 22, 51, 52).map(log::getTerm))
        .containsExactly(0L, 2L, 2L, 5L, 5L, -1L);
    assertThat(log.findTermEnd(1)).isEqualTo(ORIGIN);
    assertThat(log.findTermEnd(4)).isEqualTo(termTwo.getLast());
    assertThat(log.findTermEnd(5)).isEqualTo(termFive.getLast());
    assertThat(log.findPoint(19)).isEqualTo(termTwo.get(15));
  }

  @Test
  void ignoresTheCompletionOfATruncatedWrite() {
    LogPoint kept = fixture.writeEntries(1, 1).getLast();
    fixture.appendEntry(1, 100);
    log.poll();
    executors.preallocation.setPaused(true);

    log.truncateAfter(kept);
    LogPoint replacement = fixture.appendEntry(2, 100);
    fixture.runUntilIdle();
    assertThat(log.getDurable()).isEqualTo(kept);

    executors.preallocation.setPaused(false);
    fixture.runUntilIdle();
    assertThat(log.getDurable()).isEqualTo(replacement);
  }

  @Test
  void keepsARetainedSliceUnchangedThroughTruncationAndEviction() {
    LogPoint first = fixture.appendEntry(1, 100);
    fixture.appendEntry(1, 100);
    ByteBuf slice = log.getCachedEntries(first.endPosition(), 1 << 20);
    byte[] expected = ByteBufUtil.getBytes(slice);

    log.truncateAfter(first);
    for (int i = 0; i < 200; i++) {
      fixture.appendEntry(2, 500);
      fixture.runUntilIdle();
    }

    assertThat(log.getCachedEntries(first.endPosition(), 1 << 20)).isNull();
    assertThat(ByteBufUtil.getBytes(slice)).isEqualTo(expected);
    slice.release();
  }

  @Test
  void exceedsTheCacheBudgetOnlyForEntriesThatAreNotDurable() {
    for (int i = 0; i < 20; i++) {
      fixture.appendEntry(1, 3_000);
    }
    assertThat(fixture.allocator.metric().usedDirectMemory())
        .isGreaterThan(fixture.options.tailCacheBytes());
    fixture.runUntilIdle();

    fixture.writeEntries(1, 1);

    assertThat(fixture.allocator.metric().usedDirectMemory())
        .isLessThanOrEqualTo(fixture.options.tailCacheBytes());
    assertThat(fixture.readAllPoints()).hasSize(21);
  }

  @Test
  void startsAtTheResetPoint() throws IOException {
    fixture.writeEntries(1, 20);
    LogPoint start = new LogPoint(7, 5_000, 100L * SEGMENT_SIZE + Blocks.SIZE, 42);
    AtomicBoolean isDurable = new AtomicBoolean();

    log.reset(start, () -> isDurable.set(true));
    assertThat(isDurable).isFalse();
    assertThat(log.readLastEntry()).isNull();
    List<LogPoint> points = fixture.writeEntries(7, 3);
    assertThat(isDurable).isTrue();

    assertThat(fixture.restartLog(ORIGIN).getStart()).isEqualTo(start);
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }

  @Test
  void measuresHowLongAWriteHasStalled() {
    fixture.writeEntries(1, 1);
    fixture.clock.advanceMs(5_000);
    executors.logWriter.setPaused(true);
    fixture.writeEntries(1, 1);
    fixture.clock.advanceMs(300);
    fixture.writeEntries(1, 1);
    assertThat(log.getWriteStallNanos()).isEqualTo(300_000_000);

    executors.logWriter.setPaused(false);
    fixture.runUntilIdle();
    assertThat(log.getWriteStallNanos()).isZero();
  }

  @Test
  void neverRetriesAfterAFailedSync() {
    fixture.fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.SYNC && path.toString().endsWith(".log")) {
            throw new IOException("injected sync failure");
          }
        });
    fixture.appendEntry(1, 100);
    assertThatThrownBy(fixture::runUntilIdle)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessage("injected sync failure");

    fixture.fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    fixture.writeEntries(2, 1);

    assertThat(log.getDurable()).isEqualTo(ORIGIN);
  }

  @Test
  void keepsTheSegmentSizeOfAnExistingLog() throws IOException {
    List<LogPoint> points = fixture.writeEntries(1, 20);
    fixture.options = new LogOptions(2 * SEGMENT_SIZE, 0, 0, false);

    assertThat(fixture.restartLog(ORIGIN).getSegmentSize()).isEqualTo(SEGMENT_SIZE);
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }
}
