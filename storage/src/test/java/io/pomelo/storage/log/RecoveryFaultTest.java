package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of the device that recovery meets. */
@Timeout(60)
class RecoveryFaultTest {
  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;

  @BeforeEach
  void fillLog() throws IOException {
    fixture.options = new LogOptions(LogFixture.SEGMENT_SIZE, 16 << 10, 2, /* directIo= */ false);
    fixture.openLog(LogPoint.ORIGIN);
    fixture.writeEntries(1, 3);
  }

  @Test
  void entryAboveAnInexactMarkerIsWrittenAgainAfterItsSyncHasFailed() throws IOException {
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.SYNC && path.toString().endsWith(".log")) {
            throw new IOException("Input/output error");
          }
        });
    LogPoint last = fixture.appendEntry(1, 3000);
    assertThatThrownBy(fixture::runUntilIdle).hasMessage("Input/output error");
    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    fixture.killProcess();
    FileDamage.ZEROED_BLOCK.damageFile(fileSystem, LogFixture.MARKER_FILE, 0);
    assertThat(fixture.openLog(LogPoint.ORIGIN).getDurable()).isEqualTo(last);

    assertThat(fixture.restartLog(LogPoint.ORIGIN).getDurable())
        .as("after a power loss")
        .isEqualTo(last);
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest.0", "marker"})
  void readErrorInOneCopyIsDamage(String fileName) throws IOException {
    LogPoint last = fixture.log.getLast();
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.READ && path.endsWith(fileName)) {
            fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
            throw new IOException("Input/output error");
          }
        });

    assertThat(fixture.restartLog(LogPoint.ORIGIN).getLast()).isEqualTo(last);
  }

  @Test
  void startReleasesTheReserveIfOverwritesNeedSpace() throws IOException {
    long usedBytes = fileSystem.getUsedBytes();
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.WRITE && fileSystem.getUsedBytes() >= usedBytes) {
            throw new DiskFullException(path, null);
          }
        });
    fixture.killProcess();

    fixture.openLog(LogPoint.ORIGIN);
  }

  @Test
  void startThatLacksSpaceToRepairTheManifestSucceedsWhenRepeatedWithSpace() throws IOException {
    fixture.killProcess();
    fileSystem.delete(LogFixture.DIRECTORY.resolve("reserve"));
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.SYNC && path.endsWith("manifest.1")) {
            failWritesExceptTo("manifest.0");
          }
        });
    LogPoint last = fixture.openLog(LogPoint.ORIGIN).getLast();
    fixture.killProcess();
    failWritesExceptTo("none");
    assertThatThrownBy(() -> fixture.openLog(LogPoint.ORIGIN))
        .isInstanceOf(DiskFullException.class);

    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);

    assertThat(fixture.openLog(LogPoint.ORIGIN).getLast()).isEqualTo(last);
  }

  private void failWritesExceptTo(String fileName) {
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.WRITE
              && !path.endsWith(fileName)
              && !path.toString().endsWith(".log")) {
            throw new DiskFullException(path, null);
          }
        });
  }

  @Test
  void startNeedsNoSpaceOnceTheReserveIsUsedUp() throws IOException {
    fixture.writeEntries(1, 3);
    List<LogPoint> points = fixture.readAllPoints();
    fixture.killProcess();
    fileSystem.delete(LogFixture.DIRECTORY.resolve("reserve"));
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == Operation.WRITE) {
            throw new DiskFullException(path, null);
          }
        });

    fixture.openLog(LogPoint.ORIGIN);

    points.addAll(fixture.writeEntries(1, 1));
    assertThat(fixture.readAllPoints()).isEqualTo(points);
    assertThat(fixture.log.getDurable()).isNotEqualTo(points.getLast());

    fileSystem.setFaultInjector(MemoryFileSystem.FaultInjector.NONE);
    fixture.clock.advanceMs(1100);
    fixture.runUntilIdle();
    fixture.clock.advanceMs(1100);
    fixture.runUntilIdle();
    assertThat(fixture.log.getDurable()).isEqualTo(points.getLast());
    fixture.restartLog(LogPoint.ORIGIN);
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }
}
