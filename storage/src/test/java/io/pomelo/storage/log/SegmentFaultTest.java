package io.pomelo.storage.log;

import static io.pomelo.storage.log.LogFixture.DIRECTORY;
import static io.pomelo.storage.log.LogFixture.SEGMENT_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that strike segments while they are free or being prepared. */
@Timeout(60)
class SegmentFaultTest {
  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;
  private CommitLog log;

  @BeforeEach
  void fillLog() throws IOException {
    log = fixture.openLog(LogPoint.ORIGIN);
    fixture.writeEntries(1, 40);
  }

  /** A lost write exposes the previous content, in which an old record would match its checksum. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recycledSegmentHasNoPreviousContent(boolean isErasureFailing) throws IOException {
    log.deletePrefix(log.getEndPosition());
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (isErasureFailing && operation == Operation.WRITE && path.endsWith("spare")) {
            fixture.executors.preallocation.setPaused(true);
            fixture.executors.logWriter.setPaused(false);
            throw new DiskFullException(path, null);
          }
        });
    fixture.runUntilIdle();

    // The writer resumes after the erasure, or overtakes it at its failure.
    fixture.executors.logWriter.setPaused(true);
    LogPoint last = fixture.appendEntry(1, 2 * SEGMENT_SIZE);
    fixture.runUntilIdle();
    fixture.executors.logWriter.setPaused(false);
    fixture.runUntilIdle();

    assertThat(log.getDurable()).isEqualTo(last);
    Path file = fixture.files.getFile(fixture.files.getSegment(last.endPosition()));
    try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
      long offset = fixture.files.getFileOffset(last.endPosition());
      byte[] content = new byte[(int) (handle.getSize() - offset)];
      handle.readFully(ByteBuffer.wrap(content), offset);
      assertThat(Arrays.mismatch(content, new byte[content.length]))
          .as("first of the unwritten bytes that is not zero")
          .isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED", "TRUNCATED"})
  void damagedFreeSegmentIsReplaced(FileDamage damage) throws IOException {
    for (long segment = 0; segment < 4; segment++) {
      damage.damageFile(fileSystem, fixture.files.getFile(segment), 100);
    }
    log.deletePrefix(log.getEndPosition());

    fixture.runUntilIdle();
    fixture.writeEntries(1, 8);

    for (long segment : List.of(6L, 7L)) {
      Path file = fixture.files.getFile(segment);
      try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
        assertThat(handle.getSize()).as("size of %s", file).isEqualTo(SEGMENT_SIZE);
      }
    }
    assertNewEntriesSurviveRestart();
  }

  @Test
  void deletedPreparedSegmentIsCreatedDurably() throws IOException {
    FileDamage.DELETED.damageFile(fileSystem, fixture.files.getFile(5), 0);
    fixture.executors.preallocation.setPaused(true);

    assertNewEntriesSurviveRestart();
  }

  @Test
  void deletedSpareFileIsReplaced() throws IOException {
    injectFaultOnce(Operation.RENAME, () -> fileSystem.delete(DIRECTORY.resolve("spare")));

    assertNewEntriesSurviveRestart();
  }

  @ParameterizedTest
  @EnumSource(names = {"DELETED", "TRUNCATED"})
  void damagedReserveIsRestored(FileDamage damage) throws IOException {
    long usedBytes = fileSystem.getUsedBytes();
    damage.damageFile(fileSystem, DIRECTORY.resolve("reserve"), 100);

    fixture.clock.advanceMs(30_000);
    fixture.runUntilIdle();

    assertThat(fileSystem.getUsedBytes()).as("used bytes").isEqualTo(usedBytes);
  }

  @Test
  void segmentInstallationIsRepeatedIfItsDirectorySyncLacksSpace() throws IOException {
    log.deletePrefix(log.getEndPosition());
    fixture.runUntilIdle();
    failNextDirectorySync();

    assertNewEntriesSurviveRestart();
  }

  @Test
  void checkpointPublicationIsRepeatedIfItsDirectorySyncLacksSpace() throws IOException {
    Path directory = Path.of("/data/state");
    StorageExecutors executors = fixture.executors.getExecutors();
    CheckpointStore checkpoints = CheckpointStore.open(directory, fileSystem, executors);
    failNextDirectorySync();

    checkpoints.publish(builder -> builder.addSection("number", Unpooled.copyLong(7)));
    fixture.runUntilIdle();

    fixture.restartLog(LogPoint.ORIGIN);
    assertThat(
            CheckpointStore.open(directory, fileSystem, executors)
                .takeRecovered()
                .getSection("number"))
        .as("section")
        .isEqualTo(Unpooled.copyLong(7));
  }

  @Test
  void segmentsThatTheManifestLackedAtACrashAreDeletedOneByOne() throws IOException {
    fixture.executors.preallocation.setPaused(true);
    LogPoint checkpointPoint = fixture.writeEntries(1, 80).getLast();
    log = fixture.restartLog(checkpointPoint);

    log.deletePrefix(10L * SEGMENT_SIZE + 1);

    assertThat(log.getStartPosition()).isEqualTo(10L * SEGMENT_SIZE);
  }

  private void failNextDirectorySync() {
    injectFaultOnce(
        Operation.SYNC_DIRECTORY,
        () -> {
          throw new DiskFullException(DIRECTORY, null);
        });
  }

  private void injectFaultOnce(Operation faultyOperation, StorageExecutors.IoTask fault) {
    fileSystem.setFaultInjector(
        (operation, _) -> {
          if (operation == faultyOperation) {
            fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
            fault.run();
          }
        });
  }

  private void assertNewEntriesSurviveRestart() throws IOException {
    for (int second = 0; second < 6; second++) {
      fixture.writeEntries(1, 1);
      fixture.clock.advanceMs(1000);
    }
    LogPoint last = log.getLast();
    assertThat(log.isDiskFull()).isFalse();
    assertThat(fixture.restartLog(LogPoint.ORIGIN).getLast()).as("last point").isEqualTo(last);
    assertThat(fixture.readAllPoints()).endsWith(last);
  }
}
