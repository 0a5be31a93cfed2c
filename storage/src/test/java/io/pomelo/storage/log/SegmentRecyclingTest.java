package io.pomelo.storage.log;

import static io.pomelo.storage.log.LogFixture.SEGMENT_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentRecyclingTest {
  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;
  private CommitLog log;

  @BeforeEach
  void openLog() throws IOException {
    log = fixture.openLog(LogPoint.ORIGIN);
  }

  @AfterEach
  void checkResourcesAreReleased() {
    fixture.closeAndCheckForLeaks();
  }

  @Test
  void acknowledgesWithoutWaitingForPreallocation() throws IOException {
    fixture.executors.preallocation.setPaused(true);

    List<LogPoint> points = fixture.writeEntries(1, 30);

    assertThat(log.getDurable()).isEqualTo(points.getLast());
    fixture.restartLog(LogPoint.ORIGIN);
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }

  @Test
  void needsNoNewSpaceOrDescriptorsInSteadyState() {
    fixture.writeEntries(1, 20);
    log.deletePrefix(log.getEndPosition());
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes());

    for (int i = 0; i < 200; i++) {
      fixture.writeEntries(1, 1);
      log.deletePrefix(log.getEndPosition());
      assertThat(log.isDiskFull()).isFalse();
      assertThat(fileSystem.getOpenHandleCount()).isLessThanOrEqualTo(3);
    }
    assertThat(log.getDurable().index()).isEqualTo(220);
  }

  @Test
  void deletesSegmentsBeyondTheRecyclingLimitButNotTheLastEntry() throws IOException {
    fixture.writeEntries(1, 80);

    log.deletePrefix(Long.MAX_VALUE);
    fixture.runUntilIdle();

    assertThat(log.getStartPosition()).isEqualTo(9L * SEGMENT_SIZE);
    assertThat(fixture.listSegments()).containsExactly(7L, 8L, 9L, 10L, 11L);
    assertThat(fixture.readEntries(8L * SEGMENT_SIZE, 100).failure)
        .isInstanceOf(LogRangeException.class);
  }

  @Test
  void pacesTheDeletionOfSurplusSegmentsUntilSpaceIsShort() throws IOException {
    fixture.writeEntries(1, 160);
    int initialCount = fixture.listSegments().size();
    log.setRecyclableBytes(12L * SEGMENT_SIZE, /* isReuseExpected= */ true);

    log.deletePrefix(Long.MAX_VALUE);
    fixture.runUntilIdle();
    assertThat(fixture.listSegments()).hasSize(initialCount - 1);

    fixture.clock.advanceMs(1);
    fixture.runUntilIdle();
    assertThat(fixture.listSegments()).hasSize(initialCount - 2);

    log.setRecyclableBytes(0, /* isReuseExpected= */ true);
    fixture.runUntilIdle();
    assertThat(fixture.listSegments()).hasSize(5);
  }

  @Test
  void pacesTheDeletionOfRecyclableSegmentsWhenTheLogBecomesIdle() throws IOException {
    fixture.writeEntries(1, 80);
    int initialCount = fixture.listSegments().size();
    log.setRecyclableBytes(100L * SEGMENT_SIZE, /* isReuseExpected= */ true);
    log.deletePrefix(Long.MAX_VALUE);
    fixture.runUntilIdle();
    assertThat(fixture.listSegments()).hasSize(initialCount);

    log.setRecyclableBytes(100L * SEGMENT_SIZE, /* isReuseExpected= */ false);

    for (int deletedCount = 1; deletedCount <= initialCount; deletedCount++) {
      fixture.runUntilIdle();
      assertThat(fixture.listSegments()).hasSize(Math.max(5, initialCount - deletedCount));
      fixture.clock.advanceMs(1);
    }
  }

  @Test
  void keepsASegmentUntilItsReaderCompletes() throws IOException {
    List<LogPoint> points = fixture.writeEntries(1, 40);
    RecordingReadCallback read = new RecordingReadCallback();
    fixture.executors.coldRead.setPaused(true);
    log.readEntries(0, 100, read);

    log.deletePrefix(log.getEndPosition());
    fixture.writeEntries(1, 40);
    assertThat(log.getDurable().index()).isEqualTo(80);
    assertThat(fixture.listSegments()).contains(0L);

    fixture.executors.coldRead.setPaused(false);
    fixture.runUntilIdle();
    assertThat(LogEntry.getPoint(Unpooled.wrappedBuffer(read.content), 0))
        .isEqualTo(points.getFirst());
    assertThat(fixture.listSegments()).doesNotContain(0L);
  }

  @Test
  void usesPreparedSpaceOnAFullDiskAndResumesWhenSpaceReturns() {
    fixture.runUntilIdle();
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes());

    List<LogPoint> points = fixture.writeEntries(1, 40);
    assertThat(log.isDiskFull()).isTrue();
    assertThat(log.getUsableDiskBytes()).isZero();
    assertThat(log.getDurable().endPosition())
        .as("the prepared space and half of the reserve")
        .isEqualTo(4L * SEGMENT_SIZE);

    fileSystem.setCapacityBytes(1 << 30);
    fixture.clock.advanceMs(1_000);
    fixture.runUntilIdle();
    assertThat(log.isDiskFull()).isFalse();
    assertThat(log.getUsableDiskBytes()).isPositive();
    assertThat(log.getDurable()).isEqualTo(points.getLast());
  }

  @Test
  void restartsAndRecyclesOnAFullDisk() throws IOException {
    fixture.writeEntries(1, 40);
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes());
    log = fixture.restartLog(LogPoint.ORIGIN);
    fixture.writeEntries(2, 20);
    assertThat(log.isDiskFull()).isTrue();

    log.deletePrefix(log.getEndPosition());
    fixture.runUntilIdle();

    assertThat(log.isDiskFull()).isFalse();
    assertThat(log.getDurable().index()).isEqualTo(60);
  }

  @Test
  void rethrowsAPreallocationFailureOtherThanAFullDisk() {
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.WRITE) {
            throw new IOException("injected device failure");
          }
        });

    assertThatThrownBy(fixture::runUntilIdle).hasMessage("injected device failure");
  }
}
