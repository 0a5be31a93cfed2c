package io.pomelo.rocketmq.producer;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.zstd.ZstdDecompressor;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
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
    try {
      restored = decompressBody((systemFlags >> CODEC_SHIFT) & CODEC_MASK, body);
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

  /** Returns at most one byte more than a body may have. */
  private static byte[] decompressBody(int codec, byte[] body) throws IOException {
    InputStream source = new ByteArrayInputStream(body);
    return switch (codec) {
      // Clients before 4.9.4 name no codec.
      case 0, 3 -> readBody(new InflaterInputStream(source));
      case 1 -> {
        // Each frame, however short, allocates two buffers of up to 4 MiB.
        byte[] restored = readBody(new LZ4FrameInputStream(source, /* readSingleFrame= */ true));
        if (restored.length <= Limits.MAX_BODY_BYTES && source.available() > 0) {
          throw new IOException("bytes follow the first LZ4 frame");
        }
        yield restored;
      }
      case 2 -> decompressZstd(body);
      default -> throw new IOException("unknown compression type " + codec);
    };
  }

  private static byte[] readBody(InputStream decompressor) throws IOException {
    try (decompressor) {
      return decompressor.readNBytes(Limits.MAX_BODY_BYTES + 1);
    }
  }

  /**
   * The library's stream would buffer the whole window that a frame declares, and a native library
   * could not be loaded from a noexec temporary directory. Stock clients declare no content size.
   */
  private static byte[] decompressZstd(byte[] body) {
    ZstdDecompressor decompressor = new ZstdDecompressor();
    for (long capacity = 8L * body.length + 4096; ; capacity *= 4) {
      byte[] target = new byte[(int) Math.min(capacity, Limits.MAX_BODY_BYTES + 1)];
      try {
        return Arrays.copyOf(
            target, decompressor.decompress(body, 0, body.length, target, 0, target.length));
      } catch (MalformedInputException e) {
        if (!String.valueOf(e.getMessage()).contains("Output buffer too small")) {
          throw e;
        }
        if (target.length > Limits.MAX_BODY_BYTES) {
          return target;
        }
      }
    }
  }
}
