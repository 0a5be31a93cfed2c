package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.compression.AdaptiveCompressor;
import io.pomelo.protocol.compression.Lz4Codec;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the broker group's Raft messages. A leader sends the same entries to each follower in
 * turn, so the previous message's compressed content is kept for the next one.
 */
final class PeerCompressor {
  /** Covers the fields that differ between followers, which stay uncompressed. */
  private static final int PREFIX_BYTES = 256;

  private final AdaptiveCompressor compressor = new AdaptiveCompressor(Lz4Codec.getFastestCodec());
  private ByteBuf lastContent = Unpooled.EMPTY_BUFFER;
  private ByteBuf lastCompressed = Unpooled.EMPTY_BUFFER;

  /** Returns a new buffer, or null if {@code message} is to be sent as it is. Borrows it. */
  @Nullable ByteBuf tryCompress(ByteBuf message) {
    ByteBuf content = message.slice();
    ByteBuf prefix = content.readSlice(Math.min(PREFIX_BYTES, content.readableBytes()));
    if (content.readableBytes() != lastContent.readableBytes()
        || !content.nioBuffer().equals(lastContent.nioBuffer())) {
      lastContent.release();
      lastCompressed.release();
      ByteBuf compressed = compressor.tryCompress(Sockets.ALLOCATOR, content, 0);
      lastContent = compressed == null ? Unpooled.EMPTY_BUFFER : content.retain();
      lastCompressed = compressed == null ? Unpooled.EMPTY_BUFFER : compressed;
    }
    return lastCompressed.isReadable()
        ? Sockets.ALLOCATOR
            .compositeDirectBuffer()
            .addComponents(
                true,
                Sockets.ALLOCATOR.directBuffer(PREFIX_BYTES).writeBytes(prefix),
                lastCompressed.retainedSlice())
        : null;
  }

  /** Returns the original of a result of {@link #tryCompress}. The caller owns it. */
  static ByteBuf decompressMessage(ByteBuf payload) {
    ByteBuf prefix = payload.readSlice(Math.min(PREFIX_BYTES, payload.readableBytes()));
    return Lz4Codec.getFastestCodec()
        .decompress(
            Sockets.ALLOCATOR, prefix, payload, PeerFrameType.MAX_PAYLOAD_BYTES - PREFIX_BYTES);
  }
}
