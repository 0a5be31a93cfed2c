package io.pomelo.storage.log;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Two blocks that receive {@link SyncMarker}s alternately, so a torn write leaves the previous
 * marker intact. An entry is acknowledged only after a marker covers it, which lets recovery
 * distinguish a torn write (above the marker) from corruption (below it). Methods block.
 */
final class SyncMarkerFile implements Closeable {
  static final String FILE_NAME = "marker";

  private static final FileFormat FORMAT = new FileFormat("PMRK", 1);
  static final int SLOT_COUNT = 2;

  /**
   * A block repeats its marker in another sector. Otherwise damage to both the newest marker and
   * its last entry would look like a torn write, and an acknowledged entry would be forgotten.
   */
  static final int COPY_OFFSET = Blocks.SIZE / 2;

  private final Path file;

  private final ByteBuffer block = Blocks.allocateAligned(Blocks.SIZE);
  private final FileSystem fileSystem;
  private FileHandle handle;
  private MarkerPayload lastPayload = new MarkerPayload(SyncMarker.VOID);
  private int nextSlot;

  /**
   * Opens the file, or creates an empty one. {@link #initialize} or {@link #recover} comes next.
   */
  SyncMarkerFile(SegmentFiles files) throws IOException {
    this.fileSystem = files.fileSystem();
    this.file = files.directory().resolve(FILE_NAME);
    this.handle = fileSystem.open(file, OpenMode.DIRECT_WRITE);
  }

  static List<CorruptionException> findDamagedSlots(Path directory, FileSystem fileSystem)
      throws IOException {
    List<CorruptionException> failures = new ArrayList<>();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      FORMAT
          .findDamage(fileSystem, directory.resolve(FILE_NAME), (long) slot * Blocks.SIZE)
          .ifPresent(failures::add);
    }
    return failures;
  }

  /**
   * Makes one slot intact. The other stays unreadable, so recovery keeps all entries that validate.
   */
  static void writeVoidMarker(Path directory, FileSystem fileSystem) throws IOException {
    new ChecksummedFile(fileSystem, directory.resolve(FILE_NAME), FORMAT).write(SyncMarker.VOID);
  }

  /** Durably creates the file with {@code marker} in both slots. */
  void initialize(SyncMarker marker) throws IOException {
    writeAllSlots(new MarkerPayload(marker));
  }

  private void writeAllSlots(MarkerPayload payload) throws IOException {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      writeMarker(payload);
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
    MarkerPayload latest = new MarkerPayload(manifestMarker);
    boolean isExact = true;
    try (FileHandle reader = fileSystem.open(file, OpenMode.READ)) {
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        try {
          latest = readLatestMarker(reader, (long) slot * Blocks.SIZE, latest, manifestMarker);
        } catch (CorruptionException e) {
          if (!isExact) {
            throw new CorruptionException(file, 0, "neither sync marker is intact");
          }
          isExact = false;
          nextSlot = slot;
        }
      }
      if (!isExact) {
        try {
          latest =
              readLatestMarker(
                  reader, (long) nextSlot * Blocks.SIZE + COPY_OFFSET, latest, manifestMarker);
        } catch (CorruptionException e) {
          // The whole block is unreadable, as after a torn write; the other slot is the lower
          // bound.
        }
      }
    }
    lastPayload = latest;
    return new Recovered(latest.marker(), isExact);
  }

  /** Returns the payload that was last recovered or written. */
  MarkerPayload getLastPayload() {
    return lastPayload;
  }

  /** Returns the marker at {@code offset} if it extends {@code latest}, and otherwise that. */
  private MarkerPayload readLatestMarker(
      FileHandle reader, long offset, MarkerPayload latest, SyncMarker manifestMarker)
      throws IOException {
    MarkerPayload payload = FORMAT.readValue(reader, file, offset, MarkerPayload::readFrom);
    SyncMarker marker = payload.marker();
    if (!marker.isExtensionOf(latest.marker())) {
      return latest;
    }
    if (!marker.point().canFollow(manifestMarker.point())) {
      throw new CorruptionException(
          file, offset, marker + " cannot follow the manifest's " + manifestMarker);
    }
    return payload;
  }

  /** Repairs any damage. It opens the file again, in case that was deleted. */
  void rewriteSlots() throws IOException {
    FileHandle reopened = fileSystem.open(file, OpenMode.DIRECT_WRITE);
    handle.close();
    handle = reopened;
    writeAllSlots(lastPayload);
  }

  void writeMarker(MarkerPayload payload) throws IOException {
    ByteBuffer encoded = FORMAT.encode(payload::writeTo).nioBuffer();
    block.clear().put(encoded.duplicate()).position(COPY_OFFSET).put(encoded).clear();
    handle.writeFully(block, (long) nextSlot * Blocks.SIZE);
    handle.sync();
    nextSlot = (nextSlot + 1) % SLOT_COUNT;
    lastPayload = payload;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
