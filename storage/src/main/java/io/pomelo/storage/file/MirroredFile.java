package io.pomelo.storage.file;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small value in two files, {@code NAME.0} and {@code NAME.1}, which are overwritten and synced
 * in that order. A crash tears at most one, and damage to either loses no completed write. Unlike
 * replacement by rename, an overwrite needs no free disk space. Methods block, and one thread calls
 * them at a time.
 */
public final class MirroredFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredFile.class);
  private static final int MIN_FILE_SIZE = 2 * Blocks.SIZE;

  private final FileSystem fileSystem;
  private final Path directory;
  private final FileFormat format;
  private final Path primary;
  private final Path secondary;

  /**
   * Stays set if a write fails after creating a file, so that its repetition syncs the directory.
   */
  private boolean isDirectorySyncDue;

  /** The recovered value, while it may be durable only in the primary file. */
  private @Nullable ByteBuf unmirroredEnvelope;

  public MirroredFile(FileSystem fileSystem, Path directory, String name, FileFormat format) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.format = format;
    this.primary = directory.resolve(name + ".0");
    this.secondary = directory.resolve(name + ".1");
  }

  /**
   * Returns the newest payload after making it durable, or null if no write has completed. Call it
   * once, before any write.
   *
   * @throws CorruptionException if both files are damaged
   */
  public @Nullable ByteBuf recover() throws IOException {
    return recoverCopies(readIfIntact(primary), readIfIntact(secondary));
  }

  /**
   * Like {@link #recover()}, for values that ascend in {@code order}. It also recovers from a lost
   * write, which leaves the primary file intact but older.
   */
  public <T> @Nullable ByteBuf recover(Function<ByteBuf, T> decoder, Comparator<T> order)
      throws IOException {
    ByteBuf primaryPayload = readIfIntact(primary);
    ByteBuf secondaryPayload = readIfIntact(secondary);
    boolean isPrimaryOutdated =
        primaryPayload != null
            && secondaryPayload != null
            && order.compare(
                    decodePayload(primaryPayload.duplicate(), decoder),
                    FileFormat.decodePayload(secondaryPayload.duplicate(), secondary, 0, decoder))
                < 0;
    return recoverCopies(isPrimaryOutdated ? null : primaryPayload, secondaryPayload);
  }

  private @Nullable ByteBuf recoverCopies(
      @Nullable ByteBuf primaryPayload, @Nullable ByteBuf secondaryPayload) throws IOException {
    ByteBuf payload = primaryPayload == null ? secondaryPayload : primaryPayload;
    if (payload != null) {
      ByteBuf envelope = format.encode(target -> target.writeBytes(payload.duplicate()));
      if (secondaryPayload != null && !secondaryPayload.equals(payload)) {
        // The primary's sync may have failed, and then only writing it again makes it durable.
        overwriteFile(primary, envelope);
      }
      // After a process kill, the source may exist only in the page cache.
      try (FileHandle handle =
          fileSystem.open(primaryPayload == null ? secondary : primary, OpenMode.WRITE)) {
        handle.sync();
      }
      fileSystem.syncDirectory(directory);
      try {
        overwriteFile(primaryPayload == null ? primary : secondary, envelope);
      } catch (DiskFullException e) {
        // Equal copies show that the primary was synced, since the secondary is written after that.
        if (!Objects.equals(primaryPayload, secondaryPayload)) {
          throw e;
        }
        unmirroredEnvelope = envelope;
      }
      return payload;
    }
    if (fileSystem.exists(secondary)) {
      throw new CorruptionException(
          secondary, 0, "neither it nor its mirror " + primary + " is intact");
    }
    return null;
  }

  /** Decodes the result of {@link #recover()}; see {@link FileFormat#decodePayload}. */
  public <T> T decodePayload(ByteBuf payload, Function<ByteBuf, T> decoder)
      throws CorruptionException {
    return FileFormat.decodePayload(payload, primary, 0, decoder);
  }

  /** Returns one failure for each copy that is damaged or missing. */
  public List<CorruptionException> findDamagedCopies() throws IOException {
    List<CorruptionException> failures = new ArrayList<>();
    for (Path file : List.of(primary, secondary)) {
      format.findDamage(fileSystem, file, 0).ifPresent(failures::add);
    }
    return failures;
  }

  /** Replaces the value atomically and durably. */
  public void write(Encodable payload) throws IOException {
    if (unmirroredEnvelope != null) {
      overwriteFile(secondary, unmirroredEnvelope);
      unmirroredEnvelope = null;
    }
    ByteBuf envelope = format.encode(payload);
    boolean isFirstWrite = !fileSystem.exists(secondary);
    overwriteFile(primary, envelope);
    if (isFirstWrite) {
      // Recovery relies on the secondary file never existing without the primary one.
      fileSystem.syncDirectory(directory);
    }
    overwriteFile(secondary, envelope);
  }

  private @Nullable ByteBuf readIfIntact(Path file) throws IOException {
    try {
      return new ChecksummedFile(fileSystem, file, format).read();
    } catch (CorruptionException e) {
      LOGGER.warn(
          RecoveryEvent.MIRRORED_COPY_IGNORED.getMarker(),
          "Ignoring one of two copies: {}",
          e.getMessage());
      return null;
    }
  }

  private void overwriteFile(Path file, ByteBuf envelope) throws IOException {
    isDirectorySyncDue |= !fileSystem.exists(file);
    try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
      int length = envelope.readableBytes();
      if (handle.getSize() < length) {
        // Reserves space for later, larger values.
        length = Math.max(MIN_FILE_SIZE, 2 * length);
      }
      // The kernel reads a block before it writes a part of it, which fails for a bad sector.
      ByteBuffer content = ByteBuffer.allocate((int) Blocks.alignUp(length));
      handle.writeFully(content.put(envelope.nioBuffer()).clear(), 0);
      handle.sync();
    }
    if (isDirectorySyncDue) {
      fileSystem.syncDirectory(directory);
      isDirectorySyncDue = false;
    }
  }
}
