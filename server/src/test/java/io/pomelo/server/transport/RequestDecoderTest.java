package io.pomelo.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.runtime.FrameCompressor;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.compression.Lz4Codec;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.ErrorResponse;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the memory bounds with a replica thread that runs only when the test says so. */
class RequestDecoderTest {
  private static final int BUDGET_BYTES = 2 << 20;

  private final ByteBudget partialFrameBudget = new ByteBudget(BUDGET_BYTES);
  private final ByteBudget requestBudget = new ByteBudget(BUDGET_BYTES);
  private final Deque<Runnable> replicaTasks = new ArrayDeque<>();
  private final List<Integer> handledRequestIds = new ArrayList<>();

  @Test
  void pausesOnlyTheConnectionThatIsAheadOfTheReplicaThread() {
    EmbeddedChannel busyChannel = openChannel();
    EmbeddedChannel otherChannel = openChannel();
    ByteBuf largeFrame = encodeFrame(1, 1_500_000);

    busyChannel.writeInbound(largeFrame);
    otherChannel.writeInbound(encodeFrame(2, 10));

    assertThat(busyChannel.config().isAutoRead()).isFalse();
    assertThat(otherChannel.config().isAutoRead()).isTrue();
    runReplicaTasks();
    assertThat(busyChannel.config().isAutoRead()).isTrue();
    assertThat(handledRequestIds).containsExactly(1, 2);
    assertThat(largeFrame.refCnt()).isZero();
  }

  @Test
  void bufferDoesNotGrowWithTheFramesThatWereHandled() {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    EmbeddedChannel channel = openChannel();
    channel.config().setAllocator(allocator);
    ByteBuf stream = Unpooled.buffer();
    IntStream.rangeClosed(1, 20).forEach(id -> stream.writeBytes(encodeFrame(id, 1 << 20)));

    while (stream.isReadable()) {
      int readSize = Math.min(512 << 10, stream.readableBytes());
      channel.writeInbound(allocator.heapBuffer(readSize).writeBytes(stream, readSize));
      runReplicaTasks();

      assertThat(allocator.metric().usedHeapMemory()).isLessThanOrEqualTo(2 << 20);
    }
    assertThat(handledRequestIds).hasSize(20);
  }

  @Test
  void refusesALargeFrameWhilePartialFramesExceedTheBudget() {
    EmbeddedChannel stalledChannel = openChannel();
    stalledChannel.writeInbound(encodeFrame(1, 4 << 20).writerIndex(BUDGET_BYTES));
    EmbeddedChannel channel = openChannel();

    writeInTwoParts(channel, encodeFrame(2, 1 << 20));
    writeInTwoParts(channel, encodeFrame(3, RequestDecoder.SMALL_FRAME_BYTES));

    ByteBuf response = channel.readOutbound();
    assertThat(Frames.getRequestId(response)).isEqualTo(2);
    assertThat(Frames.getErrorCode(response)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(handledRequestIds).containsExactly(3);
    response.release();

    stalledChannel.advanceTimeBy(
        RequestDecoder.PARTIAL_FRAME_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    stalledChannel.runPendingTasks();
    writeInTwoParts(channel, encodeFrame(4, 1 << 20));

    assertThat(stalledChannel.isOpen()).isFalse();
    assertThat(handledRequestIds).containsExactly(3, 4);
  }

  @Test
  void chargesACompressedFrameAtItsOriginalSize() {
    EmbeddedChannel firstChannel = openChannel();
    EmbeddedChannel secondChannel = openChannel();

    firstChannel.writeInbound(compressFrame(encodeFrame(1, BUDGET_BYTES)));
    secondChannel.writeInbound(
        compressFrame(encodeFrame(2, 1 << 20)), compressFrame(encodeFrame(3, 1000)));

    assertThat(firstChannel.config().isAutoRead()).isFalse();
    runReplicaTasks();
    assertThat(handledRequestIds).containsExactly(1, 3);
    ByteBuf response = secondChannel.readOutbound();
    assertThat(Frames.getRequestId(response)).isEqualTo(2);
    assertThat(Frames.getErrorCode(response)).isEqualTo(ErrorCode.OVERLOADED);
    response.release();
  }

  @Test
  void answersAnInvalidCompressedBodyAndContinues() {
    EmbeddedChannel channel = openChannel();
    ByteBuf invalidFrame = encodeFrame(1, 100);
    Frames.addFlag(invalidFrame, Frames.FLAG_COMPRESSED);

    channel.writeInbound(invalidFrame, encodeFrame(2, 10));
    runReplicaTasks();

    assertThat(handledRequestIds).containsExactly(2);
    ByteBuf response = channel.readOutbound();
    assertThat(ErrorResponse.decode(Frames.getBody(response)).message())
        .contains("decompressed size 0");
    response.release();
  }

  @Test
  void compressesResponsesOnlyAfterTheClientHasAskedForIt() {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(encodeFrame(1, 10));
    channel.writeOutbound(encodeFrame(1, 10_000));
    channel.writeInbound(compressFrame(encodeFrame(2, 10)));
    channel.writeOutbound(encodeFrame(2, 10_000));
    runReplicaTasks();

    assertThat(channel.<ByteBuf>readOutbound()).isEqualTo(encodeFrame(1, 10_000));
    ByteBuf response = channel.readOutbound();
    assertThat(response.readableBytes()).isLessThan(2000);
    assertThat(
            Frames.decompressFrame(
                new UnpooledByteBufAllocator(false), Lz4Codec.getJavaCodec(), response))
        .isEqualTo(encodeFrame(2, 10_000));
    response.release();
  }

  private static ByteBuf compressFrame(ByteBuf frame) {
    EmbeddedChannel client = new EmbeddedChannel(new FrameCompressor(Lz4Codec.getJavaCodec()));
    client.writeOutbound(frame);
    return client.readOutbound();
  }

  private void writeInTwoParts(EmbeddedChannel channel, ByteBuf frame) {
    channel.writeInbound(frame.readBytes(frame.readableBytes() / 2));
    channel.writeInbound(frame);
    runReplicaTasks();
  }

  private void runReplicaTasks() {
    while (!replicaTasks.isEmpty()) {
      replicaTasks.remove().run();
    }
  }

  private static ByteBuf encodeFrame(int requestId, int bodySize) {
    return Frames.encodeFrame(
        new UnpooledByteBufAllocator(false),
        FrameType.HEARTBEAT,
        requestId,
        body -> body.writeZero(bodySize));
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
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
    RequestHandler handler =
        new RequestHandler() {
          @Override
          public void handleRequest(Request request, ByteBuf body) {
            handledRequestIds.add(request.requestId());
          }

          @Override
          public void onConnectionClosed(ClientConnection closedConnection) {}
        };
    channel
        .pipeline()
        .addLast(
            new RequestDecoder(
                new RequestQueue(
                    channel, connection, new RequestInbox(requestBudget, replicaThread, handler)),
                partialFrameBudget));
    return channel;
  }
}
