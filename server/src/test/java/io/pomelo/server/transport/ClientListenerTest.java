package io.pomelo.server.transport;

import static io.pomelo.server.transport.FrameSocket.encodeRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.server.config.Budgets;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.SecurityOptions;
import io.pomelo.server.security.ConnectionLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource(IoVariants.SOURCE)
class ClientListenerTest {
  /** Answered with the size of its body. */
  private static final FrameType MEASURE = FrameType.HEARTBEAT;

  /** Answered with as many bytes as its body asks for. */
  private static final FrameType GENERATE = FrameType.FETCH;

  /** The same as {@link #GENERATE}, but the response takes the path of acknowledgements. */
  private static final FrameType ACKNOWLEDGE = FrameType.DECIDE_TRANSACTIONS;

  /** Makes each poll push to the connection while it is writable. */
  private static final FrameType SUBSCRIBE = FrameType.OPEN_STREAM;

  /** Raises an unexpected exception. */
  private static final FrameType FAIL = FrameType.LEAVE_GROUP;

  /** Answered with 8 MiB, once its connection has delivery memory. */
  private static final FrameType DELIVER_LARGE = FrameType.DESCRIBE_QUEUES;

  private static final int PUSH_BYTES = 256 << 10;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final AtomicInteger closedCount = new AtomicInteger();
  private final AtomicInteger handledCount = new AtomicInteger();
  private final ReplicaThread replicaThread;
  private final ClientListener listener;
  private HostPort address;
  private ClientConnection subscriber;
  private int pushCount;
  private final List<Request> largeRequests = new ArrayList<>();

  ClientListenerTest(IoOptions options) {
    replicaThread = new ReplicaThread(options, this::poll, failures::add);
    listener =
        new ClientListener(
            new Budgets(Budgets.MIN_MEMORY_BYTES, Budgets.MIN_DISK_BYTES, 2),
            options,
            replicaThread,
            new TestHandler(),
            new ConnectionLimits(SecurityOptions.DEFAULT),
            null);
  }

  @BeforeEach
  void startListener() throws IOException {
    address = FrameSocket.findFreeAddress();
    replicaThread.start();
    listener.bindAddress(address);
  }

  @AfterEach
  void stopListener() {
    replicaThread.close();
    listener.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void answersRequestsInOrderWhateverTheirFragmentation() throws IOException {
    Random random = new Random(1);
    int[] bodySizes =
        IntStream.range(0, 400)
            .map(index -> random.nextInt(index % 40 == 0 ? 6 << 20 : 2000))
            .toArray();
    ByteBuf stream = Unpooled.buffer();
    for (int index = 0; index < bodySizes.length; index++) {
      stream.writeBytes(encodeMeasureRequest(index + 1, bodySizes[index]));
    }
    try (FrameSocket socket = new FrameSocket(address)) {
      while (stream.isReadable()) {
        int chunkSize =
            Math.min(
                stream.readableBytes(), 1 + random.nextInt(random.nextBoolean() ? 10 : 100_000));
        socket.writeBytes(ByteBufUtil.getBytes(stream.readSlice(chunkSize)));
      }
      for (int index = 0; index < bodySizes.length; index++) {
        ByteBuf response = socket.readFrame();
        assertThat(Frames.getRequestId(response)).isEqualTo(index + 1);
        assertThat(Frames.getBody(response).readInt()).isEqualTo(bodySizes[index]);
      }
    }
    await().until(() -> closedCount.get() == 1);
  }

  @ParameterizedTest
  @CsvSource({
    "474554202f20485454502f312e310d0a, MALFORMED_FRAME",
    "000000030101000000000001, MALFORMED_FRAME",
    "ffffffff0101000000000001, MALFORMED_FRAME",
    "000000080901000000000001, UNSUPPORTED_VERSION"
  })
  void closesOnlyTheConnectionOfAnInvalidHeader(String hex, ErrorCode expectedCode)
      throws IOException {
    try (FrameSocket otherSocket = new FrameSocket(address);
        FrameSocket socket = new FrameSocket(address)) {
      socket.writeBytes(HexFormat.of().parseHex(hex));

      assertThat(Frames.getErrorCode(socket.readFrame())).isEqualTo(expectedCode);
      assertThat(socket.isAtEndOfStream()).isTrue();
      assertUsable(otherSocket);
    }
  }

  @Test
  void refusesAnUnknownTypeAndAnInvalidBatchWithoutCallingTheHandler() throws IOException {
    try (FrameSocket socket = new FrameSocket(address)) {
      socket.writeBytes(HexFormat.of().parseHex("0000000a01fe000000000007abcd"));
      socket.writeBytes(encodeRequest(FrameType.PRODUCE, 8, body -> body.writeZero(200)));

      ByteBuf firstResponse = socket.readFrame();
      assertThat(Frames.getRequestId(firstResponse)).isEqualTo(7);
      assertThat(ErrorResponse.decode(Frames.getBody(firstResponse)).message())
          .isEqualTo("unknown frame type 254");
      assertThat(Frames.getErrorCode(socket.readFrame())).isEqualTo(ErrorCode.MALFORMED_FRAME);
      assertThat(handledCount).hasValue(0);
      assertUsable(socket);
    }
  }

  @Test
  void disconnectsAClientThatReadsNoResponses() throws IOException {
    try (FrameSocket otherSocket = new FrameSocket(address);
        FrameSocket socket = new FrameSocket(address)) {
      ByteBuf requests = Unpooled.buffer();
      for (int requestId = 1; requestId <= 120; requestId++) {
        requests.writeBytes(encodeRequest(GENERATE, requestId, body -> body.writeInt(1 << 20)));
      }
      socket.writeBytes(ByteBufUtil.getBytes(requests));

      await().atMost(Duration.ofMinutes(1)).until(() -> closedCount.get() == 1);
      assertUsable(otherSocket);
    }
  }

  /** 20 MB exceed the socket buffers, so one write of acknowledgements is partial. */
  @Test
  void keepsAcknowledgementsWholeAndInOrderWhileTheSocketIsFull() throws IOException {
    int requestCount = 20_000;
    try (FrameSocket socket = new FrameSocket(address)) {
      for (int requestId = 1; requestId <= requestCount; requestId++) {
        FrameType type = requestId % 997 == 0 ? GENERATE : ACKNOWLEDGE;
        socket.writeBytes(encodeRequest(type, requestId, body -> body.writeInt(1001)));
      }
      await().atMost(Duration.ofMinutes(1)).until(() -> handledCount.get() == requestCount);

      for (int requestId = 1; requestId <= requestCount; requestId++) {
        ByteBuf frame = socket.readFrame();
        assertThat(Frames.getRequestId(frame)).isEqualTo(requestId);
        assertThat(Frames.getBody(frame).readableBytes()).isEqualTo(1001);
      }
    }
  }

  @Test
  void disconnectsAClientThatReadsNoAcknowledgements() throws IOException {
    try (FrameSocket socket = new FrameSocket(address)) {
      ByteBuf requests = Unpooled.buffer();
      for (int requestId = 1; requestId <= 1200; requestId++) {
        requests.writeBytes(
            encodeRequest(ACKNOWLEDGE, requestId, body -> body.writeInt(100 << 10)));
      }
      socket.writeBytes(ByteBufUtil.getBytes(requests));

      await().atMost(Duration.ofMinutes(1)).until(() -> closedCount.get() == 1);
    }
  }

  @Test
  void suspendsPushesUntilTheClientReads() throws IOException {
    try (FrameSocket otherSocket = new FrameSocket(address);
        FrameSocket socket = new FrameSocket(address)) {
      socket.writeBytes(encodeRequest(SUBSCRIBE, Frames.NO_REQUEST_ID, _ -> {}));
      // Each round trip is at least one poll, and together they would exceed the disconnect limit.
      for (int index = 0; index < 500; index++) {
        assertUsable(otherSocket);
      }

      for (int index = 0; index < 500; index++) {
        assertThat(Frames.getBody(socket.readFrame()).readInt()).isEqualTo(index);
      }
    }
  }

  @Test
  void largeDeliveryWaitsUntilStalledClientsLoseTheirMemory() throws IOException {
    List<FrameSocket> sockets = new ArrayList<>();
    try {
      // The frames of the first eight, which read nothing, reach the limit of 64 MiB.
      while (sockets.size() < 9) {
        sockets.add(new FrameSocket(address));
        sockets.getLast().writeBytes(encodeRequest(DELIVER_LARGE, 1, _ -> {}));
        await()
            .pollInterval(Duration.ofMillis(5))
            .atMost(Duration.ofMinutes(1))
            .until(() -> handledCount.get() == sockets.size());
      }

      assertThat(Frames.getBody(sockets.getLast().readFrame()).readableBytes()).isEqualTo(8 << 20);
      await().atMost(Duration.ofSeconds(20)).until(() -> closedCount.get() > 0);
    } finally {
      for (FrameSocket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void handlesNothingAfterAnUnexpectedException() throws IOException {
    try (FrameSocket socket = new FrameSocket(address)) {
      socket.writeBytes(encodeRequest(FAIL, 1, _ -> {}));
      await().until(() -> !failures.isEmpty());

      replicaThread.execute(handledCount::incrementAndGet);
      replicaThread.getEventLoop().submit(() -> {}).syncUninterruptibly();

      assertThat(handledCount).hasValue(1);
      assertThat(failures.removeFirst()).isInstanceOf(IllegalStateException.class);
    }
  }

  private static void assertUsable(FrameSocket socket) throws IOException {
    socket.writeBytes(encodeMeasureRequest(99, 5));
    assertThat(Frames.getBody(socket.readFrame()).readInt()).isEqualTo(5);
  }

  private static byte[] encodeMeasureRequest(int requestId, int bodySize) {
    return encodeRequest(MEASURE, requestId, body -> body.writeZero(bodySize));
  }

  private static boolean trySendLargeResponse(Request request) {
    boolean hasMemory = request.connection().hasDeliveryMemory();
    if (hasMemory) {
      request.sendResponse(response -> response.writeZero(8 << 20));
    }
    return hasMemory;
  }

  private void poll() {
    while (subscriber != null && subscriber.isWritable()) {
      subscriber.send(
          Frames.encodeFrame(
              subscriber.getAllocator(),
              FrameType.DELIVER,
              Frames.NO_REQUEST_ID,
              body -> body.writeInt(pushCount++).writeZero(PUSH_BYTES)));
    }
    largeRequests.removeIf(ClientListenerTest::trySendLargeResponse);
    listener.flushResponses();
  }

  private final class TestHandler implements RequestHandler {
    @Override
    public void handleRequest(Request request, ByteBuf body) {
      handledCount.incrementAndGet();
      if (request.type() == MEASURE) {
        request.sendResponse(response -> response.writeInt(body.readableBytes()));
      } else if (request.type() == GENERATE || request.type() == ACKNOWLEDGE) {
        request.sendResponse(response -> response.writeZero(body.readInt()));
      } else if (request.type() == DELIVER_LARGE) {
        largeRequests.add(request);
      } else if (request.type() == SUBSCRIBE) {
        subscriber = request.connection();
      } else {
        throw new IllegalStateException("unexpected " + request.type());
      }
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {
      assertThat(connection.isOpen()).isFalse();
      closedCount.incrementAndGet();
    }
  }
}
