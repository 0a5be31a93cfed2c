package io.pomelo.grpc.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResetCounterTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 1000})
  void countsResetsAtAnyReadSize(int readSize) {
    ByteBuf stream = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    writeFrame(stream, Http2FrameTypes.SETTINGS, 0);
    writeFrame(stream, Http2FrameTypes.RST_STREAM, 4);
    writeFrame(stream, Http2FrameTypes.DATA, 300);
    writeFrame(stream, Http2FrameTypes.RST_STREAM, 4);
    ResetCounter counter = new ResetCounter();
    EmbeddedChannel channel = new EmbeddedChannel(counter);

    while (stream.isReadable()) {
      channel.writeInbound(stream.readRetainedSlice(Math.min(readSize, stream.readableBytes())));
    }

    assertThat(counter.getResetCount()).isEqualTo(2);
    assertThat(channel.finishAndReleaseAll()).as("bytes are passed on").isTrue();
  }

  /** Every byte of the payload has the value of the type RST_STREAM. */
  private static void writeFrame(ByteBuf target, byte type, int length) {
    target.writeMedium(length).writeByte(type).writeByte(0).writeInt(1);
    IntStream.range(0, length).forEach(_ -> target.writeByte(Http2FrameTypes.RST_STREAM));
  }
}
