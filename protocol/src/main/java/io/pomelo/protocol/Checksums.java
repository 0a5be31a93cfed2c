package io.pomelo.protocol;

import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;

/** CRC32C, the checksum of every wire and storage format. */
public final class Checksums {
  private Checksums() {}

  /**
   * Returns the checksum of {@code length} bytes at {@code index}. It uses the buffer's cached NIO
   * view to avoid allocation, so no other thread may use that buffer or its slices meanwhile.
   */
  public static int computeCrc32c(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        buffer.nioBufferCount() == 1
            ? buffer.internalNioBuffer(index, length)
            : buffer.nioBuffer(index, length));
    return (int) checksum.getValue();
  }
}
