package io.pomelo.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class FrameFuzzTest {
  private static final int BUDGET_BYTES = 1 << 20;

  static Stream<byte[]> listStreams() {
    return Stream.of(FrameType.HEARTBEAT, FrameType.PRODUCE)
        .map(
            type ->
                Frames.encodeFrame(
                    new UnpooledByteBufAllocator(false), type, 1, body -> body.writeZero(90)))
        .map(frame -> ByteBufUtil.getBytes(Unpooled.copiedBuffer(frame, frame)));
  }

  /**
   * Input: a client's byte stream. The responses do not depend on how reads divide the stream. The
   * requests and errors of a byte stream must not depend on how the network divides it.
   */
  @MethodSource("listStreams")
  @FuzzTest
  void splitFrames(byte[] input) {
    assertThat(decodeStream(input, 1 + input.length % 23))
        .isEqualTo(decodeStream(input, input.length));
  }

  private static List<String> decodeStream(byte[] input, int readSize) {
    Deque<Runnable> replicaTasks = new ArrayDeque<>();
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    ResponseOutbox outbox = new ResponseOutbox(Runnable::run);
    Executor replicaThread = task -> Collections.addAll(replicaTasks, task, outbox::flush);
    ClientChannel connection =
        new ClientChannel(
            channel,
            null,
            new ByteBudget(BUDGET_BYTES),
            new DeliveryLimiter(new ByteBudget(0), Long.MAX_VALUE),
            replicaTasks::add,
            outbox);
    RequestQueue queue =
        new RequestQueue(
            channel,
            connection,
            new RequestInbox(new ByteBudget(BUDGET_BYTES), replicaThread, new EchoHandler()));
    channel.pipeline().addLast(new RequestDecoder(queue, new ByteBudget(BUDGET_BYTES)));
    for (int offset = 0; offset < input.length; offset += readSize) {
      channel.writeInbound(
          Unpooled.copiedBuffer(input, offset, Math.min(readSize, input.length - offset)));
    }
    while (!replicaTasks.isEmpty()) {
      replicaTasks.remove().run();
    }
    assertThat(channel.isOpen()).as("only an exception closes the channel without delay").isTrue();
    List<String> responses = new ArrayList<>();
    for (ByteBuf frame = channel.readOutbound(); frame != null; frame = channel.readOutbound()) {
      assertThat(Frames.getValidatedSize(frame)).isEqualTo(frame.readableBytes());
      responses.add(ByteBufUtil.hexDump(frame));
      frame.release();
    }
    channel.finishAndReleaseAll();
    return responses;
  }

  private static final class EchoHandler implements RequestHandler {
    @Override
    public void handleRequest(Request request, ByteBuf body) {
      request.sendResponse(target -> target.writeBytes(body));
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {}
  }
}
