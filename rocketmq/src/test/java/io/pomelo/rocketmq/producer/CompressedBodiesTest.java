package io.pomelo.rocketmq.producer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.airlift.compress.zstd.ZstdOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.remoting.RemotingException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedBodiesTest {
  private static final int LZ4_FLAGS = 0x101;
  private static final int ZSTD_FLAGS = 0x201;

  @Test
  void zstdFrameWithALargeWindowIsRefusedInBoundedMemory() {
    // A window of 1 GiB, and blocks that each repeat one byte 131,072 times.
    ByteBuf frame = Unpooled.buffer().writeIntLE(0xFD2FB528).writeByte(0).writeByte(20 << 3);
    for (int remainingCount = 512; remainingCount > 0; remainingCount--) {
      frame.writeMediumLE((131_072 << 3) | 2 | (remainingCount == 1 ? 1 : 0)).writeByte('x');
    }

    assertRefusedInBoundedMemory(ByteBufUtil.getBytes(frame), ZSTD_FLAGS);
  }

  @Test
  void manyLz4FramesAreRefusedInBoundedMemory() throws IOException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    for (int i = 0; i < 20; i++) {
      new LZ4FrameOutputStream(frames).close();
    }

    assertRefusedInBoundedMemory(frames.toByteArray(), LZ4_FLAGS);
  }

  @ParameterizedTest
  @ValueSource(ints = {LZ4_FLAGS, ZSTD_FLAGS})
  void bodyAtTheLimitIsRestored(int flags) throws IOException {
    byte[] body = new byte[Limits.MAX_BODY_BYTES];
    body[body.length - 1] = 1;
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (OutputStream stream =
        flags == LZ4_FLAGS ? new LZ4FrameOutputStream(frame) : new ZstdOutputStream(frame)) {
      stream.write(body);
    }

    assertThat(CompressedBodies.restoreBody(frame.toByteArray(), flags)).isEqualTo(body);
  }

  private static void assertRefusedInBoundedMemory(byte[] body, int flags) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> CompressedBodies.restoreBody(body, flags))
        .isInstanceOf(RemotingException.class);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(8L * Limits.MAX_BODY_BYTES);
  }
}
