package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes that meet a full disk, with the commit log that releases its reserve to them. */
class FullDiskTest {
  private static final Path STATE_DIRECTORY = Path.of("/data/state");

  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;
  private final StorageExecutors executors = fixture.executors.getExecutors();

  @BeforeEach
  void openLog() throws IOException {
    fixture.openLog(LogPoint.ORIGIN);
  }

  @AfterEach
  void checkResourcesAreReleased() {
    fixture.closeAndCheckForLeaks();
  }

  @Test
  void writerThatOvertakesPreallocationWaitsForSpace() throws IOException {
    fixture.executors.preallocation.setPaused(true);
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + LogFixture.SEGMENT_SIZE + Blocks.SIZE);
    List<LogPoint> points = List.of(fixture.appendEntry(1, 20_000), fixture.appendEntry(1, 50_000));
    fixture.runUntilIdle();
    fixture.executors.preallocation.setPaused(false);
    fixture.runUntilIdle();
    assertThat(fixture.log.getDurable()).isEqualTo(LogPoint.ORIGIN);
    assertThat(fixture.log.isDiskFull()).isTrue();

    freeDisk();

    assertThat(fixture.log.isDiskFull()).isFalse();
    fixture.restartLog(LogPoint.ORIGIN);
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }

  @ParameterizedTest
  @CsvSource({"500, false", "20000, true"})
  void indexAndCheckpointUseTheReserveAndThenWait(int entryCount, boolean exceedsReserve)
      throws IOException {
    CheckpointStore checkpoints = CheckpointStore.open(STATE_DIRECTORY, fileSystem, executors);
    QueueIndexStore index = openIndex(checkpoints);
    fillDisk();

    for (int i = 0; i < entryCount; i++) {
      index.append(0, i, 100, 1, 0, 0, i);
    }
    index.poll();
    checkpoints.publish(index::captureCheckpoint);
    fixture.runUntilIdle();
    assertThat(checkpoints.isPublishing()).isEqualTo(exceedsReserve);
    assertThat(fixture.log.isDiskFull()).isTrue();
    freeDisk();

    fixture.restartLog(LogPoint.ORIGIN);
    assertThat(
            openIndex(CheckpointStore.open(STATE_DIRECTORY, fileSystem, executors)).getEndOffset(0))
        .isEqualTo(entryCount);
  }

  @Test
  void checkpointChunkThatLacksSpaceIsRepeatedIntact() throws IOException {
    byte[] content = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(content);
    fillDisk();
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes() + content.length / 2);
    CheckpointStore checkpoints = CheckpointStore.open(STATE_DIRECTORY, fileSystem, executors);

    checkpoints.publish(builder -> builder.addSection("large", Unpooled.wrappedBuffer(content)));
    fixture.runUntilIdle();
    assertThat(checkpoints.isPublishing()).isTrue();
    freeDisk();

    assertThat(
            CheckpointStore.open(STATE_DIRECTORY, fileSystem, executors)
                .takeRecovered()
                .getSection("large"))
        .isEqualTo(Unpooled.wrappedBuffer(content));
  }

  private QueueIndexStore openIndex(CheckpointStore checkpoints) throws IOException {
    return QueueIndexStore.open(
        new QueueStoreContext(fileSystem, executors, STATE_DIRECTORY),
        1 << 20,
        checkpoints.takeRecovered(),
        () -> FormatVersion.CURRENT);
  }

  private void fillDisk() {
    fixture.runUntilIdle();
    fileSystem.setCapacityBytes(fileSystem.getUsedBytes());
  }

  private void freeDisk() {
    fileSystem.setCapacityBytes(1 << 30);
    // Waiting writes are retried first, and preallocation one interval later.
    for (int interval = 0; interval < 2; interval++) {
      fixture.clock.advanceMs(1000);
      fixture.runUntilIdle();
    }
  }
}
