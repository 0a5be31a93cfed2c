package io.pomelo.rocketmq.message;

import io.airlift.compress.zstd.ZstdInputStream;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;
import net.jpountz.lz4.LZ4FrameInputStream;

/**
 * Restores the bodies that producers compress. They are stored restored, so that native consumers
 * can read them, and because a RocketMQ consumer silently skips the rest of a response after a bad
 * one.
 */
public final class CompressedBodies {
  private static final int COMPRESSED_FLAG = 1;
  private static final int CODEC_SHIFT = 8;
  private static final int CODEC_MASK = 7;

  private CompressedBodies() {}

  public static boolean isCompressed(int systemFlags) {
    return (systemFlags & COMPRESSED_FLAG) != 0;
  }

  /** Returns the original body of a message with {@code systemFlags}, or throws MESSAGE_ILLEGAL. */
  public static byte[] restoreBody(byte[] body, int systemFlags) {
    if (!isCompressed(systemFlags)) {
      return body;
    }
    byte[] restored;
    try (InputStream stream =
        openDecompressor(
            (systemFlags >> CODEC_SHIFT) & CODEC_MASK, new ByteArrayInputStream(body))) {
      restored = stream.readNBytes(Limits.MAX_BODY_BYTES + 1);
    } catch (IOException | RuntimeException e) {
      // The libraries report some invalid input with unchecked exceptions.
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL, "cannot decompress the body: " + e.getMessage());
    }
    if (restored.length > Limits.MAX_BODY_BYTES) {
      throw new RemotingException(
          ResponseCode.MESSAGE_ILLEGAL,
          "the decompressed body exceeds the limit of " + Limits.MAX_BODY_BYTES + " bytes");
    }
    return restored;
  }

  private static InputStream openDecompressor(int codec, InputStream source) throws IOException {
    return switch (codec) {
      case 0, 3 -> new InflaterInputStream(source); // Clients before 4.9.4 name no codec.
      case 1 -> new LZ4FrameInputStream(source);
      // A native library could not be loaded from a noexec temporary directory.
      case 2 -> new ZstdInputStream(source);
      default -> throw new IOException("unknown compression type " + codec);
    };
  }
}
