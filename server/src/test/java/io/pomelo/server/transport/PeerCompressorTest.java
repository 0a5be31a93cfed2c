package io.pomelo.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerCompressorTest {
  private final PeerCompressor compressor = new PeerCompressor();

  @Test
  void reusesTheCompressedContentOnlyIfItIsEqual() {
    List<ByteBuf> messages =
        List.of(
            createMessage("follower 1", "paid"),
            createMessage("follower 2", "paid"),
            createMessage("follower 2", "sent"));

    for (ByteBuf message : messages) {
      ByteBuf compressed = compressor.tryCompress(message);
      assertThat(compressed.readableBytes()).isLessThan(message.readableBytes() / 4);
      ByteBuf original = PeerCompressor.decompressMessage(compressed);
      assertThat(original).isEqualTo(message);
      List.of(message, compressed, original).forEach(ByteBuf::release);
    }

    assertThat(compressor.tryCompress(Unpooled.copiedBuffer("heartbeat", UTF_8))).isNull();
    assertThat(messages).map(ByteBuf::refCnt).containsOnly(0);
  }

  private static ByteBuf createMessage(String header, String lastField) {
    return Unpooled.wrappedBuffer(
        header.getBytes(UTF_8), ("order created, ".repeat(1000) + lastField).getBytes(UTF_8));
  }
}
