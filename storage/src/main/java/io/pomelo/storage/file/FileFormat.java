package io.pomelo.storage.file;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.CorruptionException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The versioned, checksummed envelope of storage metadata.
 *
 * <pre>
 *  0  i32  CRC32C of the bytes from offset 4 to the end of the payload
 *  4  4    magic, in ASCII
 *  8  i32  format version
 * 12  i32  payload length
 * 16       payload
 * </pre>
 *
 * @param version the version that is written, and the highest one that is read
 */
public record FileFormat(String magic, int version) {
  public static final int HEADER_SIZE = 16;

  private static final int MAGIC_OFFSET = 4;
  private static final int MAGIC_LENGTH = 4;
  private static final int VERSION_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;

  public FileFormat {
    if (magic.length() != MAGIC_LENGTH) {
      throw new IllegalArgumentException("magic '" + magic + "' must have 4 characters");
    }
  }

  /** Returns a heap buffer that holds {@code payload} in its envelope. */
  public ByteBuf encode(Encodable payload) {
    ByteBuf buffer = Unpooled.buffer().writeZero(HEADER_SIZE);
    payload.encode(buffer);
    buffer.setCharSequence(MAGIC_OFFSET, magic, StandardCharsets.US_ASCII);
    buffer
        .setInt(VERSION_OFFSET, version)
        .setInt(LENGTH_OFFSET, buffer.writerIndex() - HEADER_SIZE);
    return buffer.setInt(0, computeChecksum(buffer));
  }

  /** Returns null unless {@code content} is exactly one intact envelope of this version. */
  public @Nullable ByteBuf findPayload(ByteBuf content) {
    ByteBuf payload = content.slice().skipBytes(Math.min(HEADER_SIZE, content.readableBytes()));
    return encode(target -> target.writeBytes(payload.slice())).equals(content) ? payload : null;
  }

  /**
   * Returns a heap buffer with the payload of the envelope at {@code offset} in {@code file}.
   *
   * @throws CorruptionException if the envelope is incomplete, unreadable or damaged
   */
  public ByteBuf readPayload(FileHandle handle, Path file, long offset) throws IOException {
    long availableBytes = handle.getSize() - offset - HEADER_SIZE;
    if (availableBytes < 0) {
      throw new CorruptionException(file, offset, "the header is incomplete");
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE);
    readStoredBytes(handle, file, header, offset);
    if (!magic.equals(
        new String(header.array(), MAGIC_OFFSET, MAGIC_LENGTH, StandardCharsets.US_ASCII))) {
      throw new CorruptionException(file, offset, "the magic is not '" + magic + "'");
    }
    int length = header.getInt(LENGTH_OFFSET);
    if (length < 0 || length > availableBytes) {
      throw new CorruptionException(
          file,
          offset,
          "payload length " + length + " does not fit the " + availableBytes + " remaining bytes");
    }
    ByteBuf buffer = Unpooled.wrappedBuffer(new byte[HEADER_SIZE + length]);
    readStoredBytes(handle, file, buffer.nioBuffer(), offset);
    if (buffer.getInt(0) != computeChecksum(buffer)) {
      throw new CorruptionException(file, offset, "the checksum does not match");
    }
    if (Integer.compareUnsigned(buffer.getInt(VERSION_OFFSET), version) > 0) {
      throw new IOException(
          "file "
              + file
              + " has format version "
              + buffer.getInt(VERSION_OFFSET)
              + ", but this build reads version "
              + version);
    }
    return buffer.slice(HEADER_SIZE, length);
  }

  /** As {@link FileHandle#readFully}, but reports a failure, such as a bad sector, as damage. */
  public static void readStoredBytes(FileHandle handle, Path file, ByteBuffer target, long offset)
      throws CorruptionException {
    try {
      handle.readFully(target, offset);
    } catch (IOException e) {
      throw CorruptionException.fromReadFailure(file, offset, e);
    }
  }

  /** Combines {@link #readPayload} and {@link #decodePayload}. */
  public <T> T readValue(FileHandle handle, Path file, long offset, Function<ByteBuf, T> decoder)
      throws IOException {
    return decodePayload(readPayload(handle, file, offset), file, offset, decoder);
  }

  /**
   * Decodes the payload of the envelope at {@code offset}. One that the decoder refuses is corrupt,
   * although its checksum matches.
   */
  public static <T> T decodePayload(
      ByteBuf payload, Path file, long offset, Function<ByteBuf, T> decoder)
      throws CorruptionException {
    try {
      return Wire.decodeUntrusted(payload, "envelope", decoder);
    } catch (PomeloException e) {
      throw new CorruptionException(
          file, offset, "the payload is invalid (" + e.getMessage() + ")");
    }
  }

  /** Returns why {@code file} has no intact envelope at {@code offset}, if it has none. */
  public Optional<CorruptionException> findDamage(FileSystem fileSystem, Path file, long offset)
      throws IOException {
    if (!fileSystem.exists(file)) {
      return Optional.of(new CorruptionException(file, offset, "the file is missing"));
    }
    try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
      readPayload(handle, file, offset);
      return Optional.empty();
    } catch (CorruptionException e) {
      return Optional.of(e);
    }
  }

  private static int computeChecksum(ByteBuf buffer) {
    return Checksums.computeCrc32c(buffer, MAGIC_OFFSET, buffer.writerIndex() - MAGIC_OFFSET);
  }
}
