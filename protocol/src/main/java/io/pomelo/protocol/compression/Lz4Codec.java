package io.pomelo.protocol.compression;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;
import io.pomelo.protocol.Wire;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses a buffer as independent LZ4 blocks, so that its working memory is constant and it can
 * abandon incompressible content after one block. Thread-safe.
 *
 * <pre>
 * i32 original size | for each 64 KiB of it: i32 length, LZ4 block | zero padding
 * </pre>
 */
public final class Lz4Codec {
  /**
   * Content that compresses better is padded. A receiver therefore never allocates more than this
   * multiple of what it has read.
   */
  static final int MAX_RATIO = 8;

  private static final int BLOCK_BYTES = 64 << 10;

  /** Above LZ4's worst case, which adds one byte in 255 and 16 more. */
  private static final int MAX_COMPRESSED_BLOCK_BYTES = BLOCK_BYTES + (1 << 10);

  private static final FastThreadLocal<BlockBuffers> BLOCK_BUFFERS =
      new FastThreadLocal<>() {
        @Override
        protected BlockBuffers initialValue() {
          return new BlockBuffers();
        }
      };

  private static final class BlockBuffers {
    final byte[] original = new byte[BLOCK_BYTES];
    final byte[] compressed = new byte[MAX_COMPRESSED_BLOCK_BYTES];
  }

  private static final class NativeHolder {
    static final Lz4Codec CODEC = new Lz4Codec(LZ4Factory.fastestInstance());
  }

  private static final Lz4Codec JAVA_CODEC = new Lz4Codec(LZ4Factory.safeInstance());

  private final LZ4Factory factory;

  private Lz4Codec(LZ4Factory factory) {
    this.factory = factory;
  }

  /** Returns the pure Java implementation, which needs no JVM flag. */
  public static Lz4Codec getJavaCodec() {
    return JAVA_CODEC;
  }

  /** Returns the native implementation if it loads. The JVM needs --enable-native-access. */
  public static Lz4Codec getFastestCodec() {
    return NativeHolder.CODEC;
  }

  /**
   * Appends the compressed form of {@code source}, whose indexes do not move. Returns false, with
   * {@code target} incomplete, as soon as the blocks so far have saved less than an eighth.
   */
  public boolean tryCompress(ByteBuf source, ByteBuf target) {
    BlockBuffers buffers = BLOCK_BUFFERS.get();
    int size = source.readableBytes();
    int startIndex = target.writerIndex();
    target.writeInt(size);
    for (int offset = 0; offset < size; ) {
      int length = Math.min(BLOCK_BYTES, size - offset);
      source.getBytes(source.readerIndex() + offset, buffers.original, 0, length);
      int compressedLength =
          factory.fastCompressor().compress(buffers.original, 0, length, buffers.compressed, 0);
      offset += length;
      target.writeInt(compressedLength);
      if (target.writerIndex() - startIndex + compressedLength > offset - offset / 8) {
        return false;
      }
      target.writeBytes(buffers.compressed, 0, compressedLength);
    }
    target.writeZero(Math.max(0, size / MAX_RATIO - (target.writerIndex() - startIndex)));
    return size > 0;
  }

  /** Returns the size after decompression, or throws {@link PomeloException} if it is invalid. */
  public static int getOriginalSize(ByteBuf source, int maxBytes) {
    long limit = Math.min(maxBytes, (source.readableBytes() + 1L) * MAX_RATIO);
    long size = source.isReadable(Integer.BYTES) ? source.getUnsignedInt(source.readerIndex()) : 0;
    if (size < 1 || size > limit) {
      throw Wire.newMalformedException(
          "decompressed size " + size + " is outside the range 1 to " + limit + " bytes");
    }
    return (int) size;
  }

  /**
   * Returns a new buffer with the bytes of {@code header} and the decompressed {@code source}. No
   * index of either moves.
   *
   * @throws PomeloException if {@code source} is invalid, or expands beyond {@code maxBytes}
   */
  public ByteBuf decompress(
      ByteBufAllocator allocator, ByteBuf header, ByteBuf source, int maxBytes) {
    int size = getOriginalSize(source, maxBytes);
    ByteBuf blocks = source.slice().skipBytes(Integer.BYTES);
    ByteBuf target = allocator.buffer(header.readableBytes() + size).writeBytes(header.slice());
    try {
      for (int offset = 0; offset < size; offset += BLOCK_BYTES) {
        decompressBlock(blocks, Math.min(BLOCK_BYTES, size - offset), target);
      }
      return target.retain();
    } catch (LZ4Exception e) {
      throw Wire.newMalformedException("invalid LZ4 block: " + e.getMessage());
    } finally {
      target.release();
    }
  }

  private void decompressBlock(ByteBuf source, int expectedLength, ByteBuf target) {
    int compressedLength = source.isReadable(Integer.BYTES) ? source.readInt() : 0;
    int limit = Math.min(source.readableBytes(), MAX_COMPRESSED_BLOCK_BYTES);
    if (compressedLength < 1 || compressedLength > limit) {
      throw Wire.newMalformedException(
          "LZ4 block length " + compressedLength + " is outside the range 1 to " + limit);
    }
    BlockBuffers buffers = BLOCK_BUFFERS.get();
    source.readBytes(buffers.compressed, 0, compressedLength);
    // An invalid match offset must not expose what another connection left in the buffer.
    Arrays.fill(buffers.original, 0, expectedLength, (byte) 0);
    int length =
        factory
            .safeDecompressor()
            .decompress(
                buffers.compressed, 0, compressedLength, buffers.original, 0, expectedLength);
    if (length != expectedLength) {
      throw Wire.newMalformedException(
          "an LZ4 block expands to " + length + " bytes, expected " + expectedLength);
    }
    target.writeBytes(buffers.original, 0, length);
  }
}
