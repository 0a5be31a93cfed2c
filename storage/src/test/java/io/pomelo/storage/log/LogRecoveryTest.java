package io.pomelo.storage.log;

import static io.pomelo.storage.log.LogFixture.DIRECTORY;
import static io.pomelo.storage.log.LogFixture.MARKER_FILE;
import static io.pomelo.storage.log.LogPoint.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogRecoveryTest {
  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;
  private List<LogPoint> points;

  @BeforeEach
  void writeLog() throws IOException {
    fixture.openLog(ORIGIN);
    points = fixture.writeEntries(1, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 9, 11, 12, 13, 20, 31, 39, 47, 55, 56, 3_055})
  void reportsDamageBelowTheMarkerAndKeepsTheLaterEntries(int entryOffset) throws IOException {
    fixture.flipBit(points.get(9).endPosition() + entryOffset);

    CommitLog log = fixture.restartLog(ORIGIN);

    assertThat(log.getLast()).isEqualTo(points.getLast());
    assertThat(findDamage())
        .hasMessageContaining("00000000000000032768.log is corrupt at offset 8192");

    assertOnlyDamagedEntriesAreUnreadable(10, 11);
  }

  @Test
  void reportsAMissingSegmentAndKeepsTheLaterEntries() throws IOException {
    fileSystem.delete(fixture.files.getFile(1));
    fileSystem.syncDirectory(DIRECTORY);

    // The second recovery starts from the manifest that the first one wrote.
    for (int restart = 0; restart < 2; restart++) {
      assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(points.getLast());
      assertThat(findDamage()).hasMessageContaining("00000000000000032768.log");
      assertOnlyDamagedEntriesAreUnreadable(8, 16);
    }
  }

  @Test
  void doesNotMistakeADamagedLastEntryForATornWrite() throws IOException {
    fixture.flipBit(points.get(18).endPosition() + 100);

    assertThat(fixture.restartLog(ORIGIN).getLostPoint()).isEqualTo(points.getLast());
  }

  @Test
  void keepsTheLostPointUntilTheEntriesAreDurableAgain() throws IOException {
    fileSystem.delete(fixture.files.getFile(1));
    fileSystem.delete(fixture.files.getFile(2));
    fileSystem.syncDirectory(DIRECTORY);
    assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(points.get(7));

    fixture.log.reset(points.get(4), () -> {});
    fixture.writeEntries(1, 14);
    assertThat(fixture.restartLog(ORIGIN).getLostPoint()).isEqualTo(points.getLast());
    fixture.appendEntry(1, 3_000);
    assertThat(fixture.log.getLostPoint()).isEqualTo(points.getLast());

    fixture.runUntilIdle();
    assertThat(fixture.log.getLostPoint()).isNull();
    assertThat(fixture.restartLog(ORIGIN).getLostPoint()).isNull();
  }

  @Test
  void detectsALostWriteThatExposesATruncatedEntry() throws IOException {
    Path segment = fixture.files.getFile(2);
    ByteBuffer oldContent = ByteBuffer.allocate(LogFixture.SEGMENT_SIZE);
    try (FileHandle handle = fileSystem.open(segment, OpenMode.WRITE)) {
      handle.readFully(oldContent, 0);
      fixture.log.truncateAfter(points.get(18));
      LogPoint replacement = fixture.writeEntries(2, 1).getLast();
      handle.writeFully(oldContent.flip(), 0);
      handle.sync();

      CommitLog log = fixture.restartLog(points.get(16));

      assertThat(log.getLostPoint()).isEqualTo(replacement);
      assertThat(fixture.readAllPoints()).isEqualTo(points.subList(0, 19));
    }
  }

  @Test
  void neverServesATruncatedEntryThatALostWriteExposesInTheMiddle() throws IOException {
    ByteBuffer oldEntry = ByteBuffer.allocate(Blocks.SIZE);
    try (FileHandle handle = fileSystem.open(fixture.files.getFile(2), OpenMode.WRITE)) {
      handle.readFully(oldEntry, 0);
      fixture.log.truncateAfter(points.get(15));
      fixture.writeEntries(2, 3);
      handle.writeFully(oldEntry.flip(), 0);
      handle.sync();
    }

    assertThat(fixture.restartLog(points.get(9)).getLast().index()).isEqualTo(19);
    assertThat(fixture.readEntries(points.get(15).endPosition(), 100).failure)
        .hasMessageContaining("the entry has term 1, expected 2");
  }

  @Test
  void dropsOnlyTheDamagedEntriesAtTheEnd() throws IOException {
    fixture.flipBit(points.get(4).endPosition() + 100);
    fixture.flipBit(points.get(18).endPosition() + 100);

    assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(points.get(18));
    assertThat(findDamage()).hasMessageContaining("log position " + points.get(4).endPosition());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void losesNothingWithOneDamagedMarker(int slot) throws IOException {
    damageMarker(slot);

    CommitLog log = fixture.restartLog(ORIGIN);

    assertThat(log.getLast()).isEqualTo(points.getLast());
    assertThat(log.getLostPoint()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsStaleEntriesEvenIfTheyContinueTheChecksumChain(int slot) throws IOException {
    fixture.log.truncateAfter(points.get(9));
    assertThat(fixture.writeEntries(1, 2)).isEqualTo(points.subList(10, 12));
    damageMarker(slot);

    assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(points.get(11));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsTheLastEntriesWithOneDamagedMarkerAndAnEarlierDamagedEntry(int slot)
      throws IOException {
    LogPoint last = fixture.writeEntries(1, 1).getLast();
    damageMarker(slot);
    fixture.flipBit(points.get(4).endPosition() + 100);

    assertThat(fixture.restartLog(ORIGIN).getLast()).isEqualTo(last);
  }

  @Test
  void refusesToOpenWithoutAnyMarker() throws IOException {
    damageMarker(0);
    damageMarker(1);

    assertThatThrownBy(() -> fixture.restartLog(ORIGIN))
        .isInstanceOf(CorruptionException.class)
        .hasMessageContaining(MARKER_FILE.toString());
    assertThat(fileSystem.getOpenHandleCount()).isZero();
  }

  @Test
  void refusesToOpenSegmentsWithoutAManifest() throws IOException {
    fileSystem.delete(DIRECTORY.resolve("manifest.0"));
    fileSystem.delete(DIRECTORY.resolve("manifest.1"));
    fileSystem.syncDirectory(DIRECTORY);

    assertThatThrownBy(() -> fixture.restartLog(ORIGIN))
        .hasMessageContaining("segments but no manifest");
  }

  @Test
  void readsOnlyTheSegmentsAfterTheCheckpoint() throws IOException {
    LogPoint checkpointPoint = fixture.writeEntries(2, 781).getLast();
    LogPoint last = fixture.writeEntries(3, 3).getLast();
    Set<Path> openedSegments = new TreeSet<>();
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (path.toString().endsWith(".log")) {
            openedSegments.add(path);
          }
        });

    assertThat(fixture.restartLog(checkpointPoint).getLast()).isEqualTo(last);
    assertThat(openedSegments)
        .containsExactly(fixture.files.getFile(100), fixture.files.getFile(101));
  }

  @Test
  void reportsDamageBelowTheCheckpointWhenItIsRead() throws IOException {
    long position = points.get(8).endPosition();
    fixture.flipBit(position + 100);

    assertThat(fixture.restartLog(points.get(9)).getLast()).isEqualTo(points.getLast());
    assertThat(fixture.readEntries(position, 100).failure)
        .isInstanceOf(CorruptionException.class)
        .hasMessage(
            "file /data/log/00000000000000032768.log is corrupt at offset 4096:"
                + " the entry checksum does not match (log position 36864)");
  }

  private void damageMarker(int slot) throws IOException {
    fileSystem.flipBit(MARKER_FILE, (long) slot * Blocks.SIZE + 30);
  }

  /** The damaged entries are those of {@code points.subList(fromIndex, toIndex)}. */
  private void assertOnlyDamagedEntriesAreUnreadable(int fromIndex, int toIndex) {
    long position = 0;
    for (int index = 0; index < points.size(); index++) {
      RecordingReadCallback read = fixture.readEntries(position, 100);
      if (index >= fromIndex && index < toIndex) {
        assertThat(read.failure).isInstanceOf(CorruptionException.class);
      } else {
        assertThat(read.failure).isNull();
        assertThat(LogEntry.getPoint(Unpooled.wrappedBuffer(read.content), 0))
            .isEqualTo(points.get(index));
      }
      position = points.get(index).endPosition();
    }
  }

  private CorruptionException findDamage() {
    return fixture.log.getRepairableStore().getDamageQueue().findDueItem(0).getDamage().getCause();
  }
}
