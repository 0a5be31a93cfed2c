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
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Not zero, so that a sector that damage has zeroed never equals its previous content. */
  private static final byte FILL_BYTE = (byte) 0xA5;

  private final Path file;

  /** The sector checksums of what each slot contains. */
  private final List<List<Integer>> checksumsBySlot = new ArrayList<>();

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
    checksumsBySlot.addAll(Collections.nCopies(SLOT_COUNT, MarkerTrailer.computeChecksums(block)));
    while (block.hasRemaining()) {
      block.put(FILL_BYTE);
    }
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
   * Returns whether a slot has no readable marker or trailer, so that nothing bounds the entries
   * that it covered. A torn write cannot cause that, since a trailer is within one sector.
   */
  static boolean hasLostSlot(Path directory, FileSystem fileSystem) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    for (long offset = 0; offset < SLOT_COUNT * Blocks.SIZE; offset += Blocks.SIZE) {
      if (FORMAT.findDamage(fileSystem, file, offset).isPresent()
          && FORMAT.findDamage(fileSystem, file, offset + COPY_OFFSET).isPresent()
          && readTrailers(fileSystem, file, offset).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static List<MarkerTrailer> readTrailers(FileSystem fileSystem, Path file, long slotOffset)
      throws IOException {
    List<MarkerTrailer> trailers = new ArrayList<>();
    for (int offset : MarkerTrailer.OFFSETS) {
      try (FileHandle reader = fileSystem.open(file, OpenMode.READ)) {
        trailers.add(
            MarkerTrailer.FORMAT.readValue(
                reader, file, slotOffset + offset, MarkerTrailer::readFrom));
      } catch (CorruptionException | NoSuchFileException e) {
        // The caller decides by the trailers that remain.
      }
    }
    return trailers;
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
      for (int slot = 0; slot < SLOT_COUNT; slot++) {
        checksumsBySlot.set(slot, readSlotChecksums(reader, slot));
      }
      if (!isExact) {
        try {
          latest =
              readLatestMarker(
                  reader, (long) nextSlot * Blocks.SIZE + COPY_OFFSET, latest, manifestMarker);
        } catch (CorruptionException e) {
          latest = recoverFromTrailers(latest, manifestMarker);
        }
      }
    }
    lastPayload = latest;
    return new Recovered(latest.marker(), isExact);
  }

  private List<Integer> readSlotChecksums(FileHandle reader, int slot) {
    ByteBuffer content = ByteBuffer.allocate(Blocks.SIZE);
    try {
      FileFormat.readStoredBytes(reader, file, content, (long) slot * Blocks.SIZE);
    } catch (CorruptionException e) {
      // Unreadable sectors count as zeros, which are no evidence of a torn write.
    }
    return MarkerTrailer.computeChecksums(content);
  }

  /**
   * Returns the marker of the slot whose copies are both unreadable, unless that slot is the older
   * one or its write was torn. In those cases {@code latest} covers all acknowledged entries.
   */
  private MarkerPayload recoverFromTrailers(MarkerPayload latest, SyncMarker manifestMarker)
      throws IOException {
    List<MarkerTrailer> trailers = readTrailers(fileSystem, file, (long) nextSlot * Blocks.SIZE);
    boolean isWriteComplete =
        !trailers.isEmpty()
            && trailers.stream()
                .allMatch(
                    trailer ->
                        trailer.marker().isExtensionOf(latest.marker())
                            && trailer.marker().point().canFollow(manifestMarker.point())
                            && !trailer.isWriteTorn(checksumsBySlot.get(nextSlot)));
    return isWriteComplete ? new MarkerPayload(trailers.getFirst().marker()) : latest;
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
    List<Integer> checksums = MarkerTrailer.computeChecksums(block);
    ByteBuffer trailer =
        MarkerTrailer.FORMAT
            .encode(
                MarkerTrailer.describeWrite(
                    payload.marker(), checksumsBySlot.get(nextSlot), checksums))
            .nioBuffer();
    for (int offset : MarkerTrailer.OFFSETS) {
      block.position(offset).put(trailer.duplicate());
    }
    handle.writeFully(block.clear(), (long) nextSlot * Blocks.SIZE);
    handle.sync();
    checksumsBySlot.set(nextSlot, checksums);
    nextSlot = (nextSlot + 1) % SLOT_COUNT;
    lastPayload = payload;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
