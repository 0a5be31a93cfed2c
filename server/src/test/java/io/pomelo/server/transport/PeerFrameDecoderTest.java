package io.pomelo.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerFrameDecoderTest {
  private final EmbeddedChannel channel = new EmbeddedChannel(new PeerFrameDecoder());

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 1000, 1 << 20})
  void framesDoNotDependOnTheReadSize(int readSize) {
    List<String> frames = List.of("a", "b".repeat(5000), "cc", "d".repeat(300));
    ByteBuf stream = encodeFrames(frames);

    while (stream.isReadable()) {
      channel.writeInbound(stream.readRetainedSlice(Math.min(readSize, stream.readableBytes())));
    }

    assertThat(readMessages()).isEqualTo(frames);
    assertThat(stream.refCnt()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1, PeerFrameType.MAX_PAYLOAD_BYTES + 2})
  void rejectsAnInvalidLengthBeforeItsPayloadArrives(int length) {
    assertThatThrownBy(() -> channel.writeInbound(Unpooled.buffer().writeInt(length)))
        .hasMessageContaining("peer frame length " + Integer.toUnsignedLong(length));
  }

  @Test
  void passesOnTheBytesThatFollowItsRemoval() {
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                context.pipeline().remove(this).remove(PeerFrameDecoder.class);
              }
            });
    ByteBuf stream = encodeFrames(List.of("relay"));
    stream.writeCharSequence("client bytes", US_ASCII);

    channel.writeInbound(stream);

    assertThat(readMessages()).containsExactly("client bytes");
  }

  private static ByteBuf encodeFrames(List<String> frames) {
    ByteBuf stream = Unpooled.buffer();
    frames.forEach(frame -> stream.writeInt(frame.length()).writeCharSequence(frame, US_ASCII));
    return stream;
  }

  private List<String> readMessages() {
    List<String> messages = new ArrayList<>();
    for (ByteBuf message = channel.readInbound();
        message != null;
        message = channel.readInbound()) {
      messages.add(message.toString(US_ASCII));
      message.release();
    }
    return messages;
  }
}
