package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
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
    assertThat(reopenFile()).isEqualTo(new SyncMarkerFile.Recovered(INITIAL, false));
  }

  private SyncMarkerFile.Recovered reopenFile() throws IOException {
    markerFile = new SyncMarkerFile(fixture.files);
    return markerFile.recover(INITIAL);
  }
}
