package io.pomelo.storage.log;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Two blocks that receive {@link SyncMarker}s alternately, so a torn write leaves the previous
 * marker intact. An entry is acknowledged only after a marker covers it, which lets recovery
 * distinguish a torn write (above the marker) from corruption (below it). Methods block.
 */
final class SyncMarkerFile implements Closeable {
  static final String FILE_NAME = "marker";

  private static final FileFormat FORMAT = new FileFormat("PMRK", 1);
  private static final int SLOT_COUNT = 2;

  private final Path file;
  private final FileHandle handle;
  private final ByteBuffer block = Blocks.allocateAligned(Blocks.SIZE);
  private final FileSystem fileSystem;
  private int nextSlot;

  /**
   * Opens the file, or creates an empty one. {@link #initialize} or {@link #recover} comes next.
   */
  SyncMarkerFile(SegmentFiles files) throws IOException {
    this.fileSystem = files.fileSystem();
    this.file = files.directory().resolve(FILE_NAME);
    this.handle = fileSystem.open(file, files.writeMode());
  }

  /** Durably creates the file with {@code marker} in both slots. */
  void initialize(SyncMarker marker) throws IOException {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      writeMarker(marker);
    }
    fileSystem.syncDirectory(Objects.requireNonNull(file.getParent()));
  }

  /**
   * The result of recovery.
   *
   * @param isExact false if a slot is unreadable, so that a later marker may have existed
   */
  record Recovered(SyncMarker marker, boolean isExact) {}

  /**
   * Finds the latest marker among the slots and {@code manifestMarker}, whose write epoch is
   * current.
   */
  Recovered recover(SyncMarker manifestMarker) throws IOException {
    // After a process kill, an unsynced slot could otherwise be torn together with the next one.
    handle.sync();
    SyncMarker latest = manifestMarker;
    boolean isExact = true;
    try (FileHandle reader = fileSystem.open(file, OpenMode.READ)) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        try {
          SyncMarker marker =
              SyncMarker.decode(FORMAT.readPayload(reader, file, (long) slot * Blocks.SIZE));
          latest = marker.isExtensionOf(latest) ? marker : latest;
        } catch (CorruptionException e) {
          if (!isExact) {
            throw new CorruptionException(file, 0, "neither sync marker is intact");
          }
          isExact = false;
          nextSlot = slot;
        }
      }
    }
    return new Recovered(latest, isExact);
  }

  void writeMarker(SyncMarker marker) throws IOException {
    block.clear().put(FORMAT.encode(marker).nioBuffer()).clear();
    handle.writeFully(block, (long) nextSlot * Blocks.SIZE);
    handle.sync();
    nextSlot = (nextSlot + 1) % SLOT_COUNT;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
