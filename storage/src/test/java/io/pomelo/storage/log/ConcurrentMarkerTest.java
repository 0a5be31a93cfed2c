package io.pomelo.storage.log;

import static io.pomelo.storage.log.LogPoint.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.CallerExecutors;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.file.ReadOnlyFileSystem;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentMarkerTest {
  private static final int MAX_PAYLOAD_SIZE =
      MarkerPayload.MAX_EMBEDDED_BYTES - LogEntry.HEADER_SIZE;

  private final LogFixture fixture = new LogFixture();
  private final CallerExecutors readOnlyExecutors = new CallerExecutors();

  @BeforeEach
  void openLog() throws IOException {
    fixture.options = fixture.options.withConcurrentMarkers(true);
    fixture.openLog(ORIGIN);
    fixture.runUntilIdle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acknowledgesOnlyAfterBothSyncs(boolean isLogWriterSlow) {
    ManualExecutors.TaskQueue slowWriter =
        isLogWriterSlow ? fixture.executors.logWriter : fixture.executors.markerWriter;
    LogPoint first = writeEntry(100);

    slowWriter.setPaused(true);
    LogPoint second = writeEntry(100);
    assertThat(fixture.log.getDurable()).isEqualTo(first);

    slowWriter.setPaused(false);
    fixture.runUntilIdle();
    assertThat(fixture.log.getDurable()).isEqualTo(second);
    fixture.closeAndCheckForLeaks();
  }

  @Test
  void completesTheWriteOfEntriesWhoseMarkerWasSyncedFirst() throws IOException {
    fixture.executors.logWriter.setPaused(true);
    List<LogPoint> points = List.of(fixture.appendEntry(1, 100), writeEntry(200));
    // It follows unsynced entries, so its marker must wait.
    writeEntry(100);
    fixture.executors.logWriter.setPaused(false);

    assertThat(fixture.restartLog(ORIGIN).getLostPoint()).isNull();
    assertThat(fixture.readAllPoints()).isEqualTo(points);
  }

  @Test
  void writesTheMarkerOfALargerBatchAfterItsEntries() throws IOException {
    fixture.executors.logWriter.setPaused(true);
    writeEntry(MAX_PAYLOAD_SIZE + 1);

    assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(ORIGIN);
    assertThat(fixture.log.getLostPoint()).isNull();
  }

  @ParameterizedTest
  @EnumSource(FileDamage.class)
  void keepsAnAcknowledgedEntryDespiteDamageToItAndToItsMarker(FileDamage damage)
      throws IOException {
    // A manifest would record the entry too.
    fixture.executors.preallocation.setPaused(true);
    LogPoint point = writeEntry(MAX_PAYLOAD_SIZE);
    assertThat(fixture.log.getDurable()).isEqualTo(point);
    damage.damageFile(fixture.fileSystem, fixture.files.getFile(0), 100);
    fixture.fileSystem.flipBit(LogFixture.MARKER_FILE, 100);

    assertThat(fixture.restartLog(ORIGIN).getLostPoint()).isNull();
    assertThat(fixture.readAllPoints()).containsExactly(point);
  }

  @Test
  void readOnlyRecoveryRestoresEmbeddedEntriesInMemory() throws IOException {
    writeEntry(3_000);
    fixture.executors.logWriter.setPaused(true);
    fixture.appendEntry(1, 100);
    LogPoint last = writeEntry(100);

    try (CommitLog log = openReadOnly()) {
      assertThat(log.getLostPoint()).isNull();
      assertThat(LogEntry.getPoint(Objects.requireNonNull(log.readLastEntry()), 0)).isEqualTo(last);
      assertThat(findDamagedOffsets(log)).isEmpty();
    }
  }

  @Test
  void readOnlyRecoveryDoesNotHideDamageBeforeTheEmbeddedEntries() throws IOException {
    writeEntry(3_000);
    fixture.executors.logWriter.setPaused(true);
    writeEntry(100);
    fixture.fileSystem.flipBit(fixture.files.getFile(0), 100);

    try (CommitLog log = openReadOnly()) {
      assertThat(findDamagedOffsets(log)).containsExactly(0L);
    }
  }

  private CommitLog openReadOnly() throws IOException {
    fixture.fileSystem.setFaultInjector(
        (operation, _) -> assertThat(operation).isIn(Operation.OPEN, Operation.READ));
    return CommitLog.open(
        LogFixture.DIRECTORY,
        fixture.options,
        ORIGIN,
        new ReadOnlyFileSystem(fixture.fileSystem).withWriteOverlay(),
        readOnlyExecutors.getExecutors(),
        ByteBufAllocator.DEFAULT,
        fixture.clock);
  }

  private List<Long> findDamagedOffsets(CommitLog log) {
    ScrubResult result =
        readOnlyExecutors.awaitResult(callback -> log.getRepairableStore().scrubFrom(0, callback));
    return result.failures().stream().map(CorruptionException::getFileOffset).toList();
  }

  private LogPoint writeEntry(int payloadSize) {
    LogPoint point = fixture.appendEntry(1, payloadSize);
    fixture.runUntilIdle();
    return point;
  }
}
