package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncMarkerFileTest {
  private static final SyncMarker INITIAL = new SyncMarker(1, LogPoint.ORIGIN);
  private static final SyncMarker LATER = new SyncMarker(1, new LogPoint(1, 1, Blocks.SIZE, 7));

  private final LogFixture fixture = new LogFixture();
  private final MemoryFileSystem fileSystem = fixture.fileSystem;
  private SyncMarkerFile markerFile;

  @BeforeEach
  void createFile() throws IOException {
    fileSystem.createDirectories(LogFixture.DIRECTORY);
    markerFile = new SyncMarkerFile(fixture.files);
    markerFile.initialize(INITIAL);
  }

  @Test
  void syncsAMarkerThatAKilledProcessLeftUnsynced() throws IOException {
    new CrashInjector(1)
        .runUntilCrash(fileSystem, () -> markerFile.writeMarker(new MarkerPayload(LATER)));
    fileSystem.simulateProcessKill();
    assertThat(reopenFile().marker()).isEqualTo(LATER);

    fileSystem.simulatePowerLoss();

    assertThat(reopenFile().marker()).isEqualTo(LATER);
  }

  @ParameterizedTest
  @ValueSource(longs = {20, Blocks.SIZE + 20})
  void overwritesTheDamagedSlotFirst(long damagedOffset) throws IOException {
    fileSystem.flipBit(LogFixture.MARKER_FILE, damagedOffset);
    assertThat(reopenFile().isExact()).isFalse();

    markerFile.writeMarker(new MarkerPayload(LATER));

    assertThat(reopenFile()).isEqualTo(new SyncMarkerFile.Recovered(LATER, true));
  }

  @Test
  void recoversTheNewestMarkerFromItsCopy() throws IOException {
    markerFile.writeMarker(new MarkerPayload(LATER));
    fileSystem.flipBit(LogFixture.MARKER_FILE, 20);
    assertThat(reopenFile()).isEqualTo(new SyncMarkerFile.Recovered(LATER, false));

    fileSystem.flipBit(LogFixture.MARKER_FILE, SyncMarkerFile.COPY_OFFSET + 20);
    assertThat(reopenFile()).isEqualTo(new SyncMarkerFile.Recovered(LATER, false));

    for (int offset : MarkerTrailer.OFFSETS) {
      fileSystem.flipBit(LogFixture.MARKER_FILE, offset);
    }
    assertThat(reopenFile()).isEqualTo(new SyncMarkerFile.Recovered(INITIAL, false));
    assertThat(SyncMarkerFile.hasLostSlot(LogFixture.DIRECTORY, fileSystem)).isTrue();
  }

  /** Each bit of the mask selects a sector that the write has reached. */
  @Test
  void tornSlotIsNeverTakenForADamagedOne() throws IOException {
    ByteBuf entry =
        LogFixture.createEntry(
            LogPoint.ORIGIN, 1, MarkerPayload.MAX_EMBEDDED_BYTES - LogEntry.HEADER_SIZE);
    SyncMarker marker = new SyncMarker(1, LogEntry.getPoint(entry, 0));
    byte[] oldSlot = new byte[Blocks.SIZE];
    byte[] newSlot = new byte[Blocks.SIZE];
    try (FileHandle handle = fileSystem.open(LogFixture.MARKER_FILE, OpenMode.WRITE)) {
      handle.readFully(ByteBuffer.wrap(oldSlot), 0);
      markerFile.writeMarker(new MarkerPayload(marker, entry));
      handle.readFully(ByteBuffer.wrap(newSlot), 0);
      for (int mask = 0; mask < 255; mask++) {
        for (int damagedOffset = 0; damagedOffset < Blocks.SIZE; damagedOffset += 254) {
          for (int sector = 0; sector < 8; sector++) {
            byte[] source = (mask >> sector & 1) == 0 ? oldSlot : newSlot;
            handle.writeFully(ByteBuffer.wrap(source, sector * 512, 512), sector * 512L);
          }
          fileSystem.flipBit(LogFixture.MARKER_FILE, damagedOffset);

          SyncMarker recovered = reopenFile().marker();

          boolean hasEntry = markerFile.getLastPayload().entries().isReadable();
          assertThat(recovered)
              .as("mask %d, damage at %d", mask, damagedOffset)
              .isEqualTo(hasEntry ? marker : INITIAL);
          assertThat(SyncMarkerFile.hasLostSlot(LogFixture.DIRECTORY, fileSystem)).isFalse();
        }
      }
    }
  }

  private SyncMarkerFile.Recovered reopenFile() throws IOException {
    markerFile = new SyncMarkerFile(fixture.files);
    return markerFile.recover(INITIAL);
  }
}
