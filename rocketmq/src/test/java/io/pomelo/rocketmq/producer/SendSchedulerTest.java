package io.pomelo.rocketmq.producer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.connector.producer.SendWindows;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SendSchedulerTest {
  private static final int BODY_BYTES = 1 << 20;

  private static final ClusterMetadata METADATA =
      ClusterMetadata.createInitial(
              new UUID(1, 1),
              IntStream.range(0, 6)
                  .mapToObj(
                      id -> new NodeMetadata(id, id / 3, "node:" + (id + 1), "peer:" + (id + 1)))
                  .toList(),
              List.of(0, 1, 2))
          .createTopic(
              1,
              "first-group",
              TopicConfig.DEFAULT,
              List.of(new QueueRange(0, 4, 1, HashRange.ALL)))
          .createTopic(
              2,
              "second-group",
              TopicConfig.DEFAULT,
              List.of(new QueueRange(1, 4, 1, HashRange.ALL)));
  private static final String ORDER_KEY = "__SHARDINGKEY\u0001order-1\u0002";

  private record StartedSend(
      String topic, CompletableFuture<RemotingResponse> response, Runnable windowRelease) {}

  private final ManualRuntime runtime = new ManualRuntime(1);
  private final List<StartedSend> startedSends = new ArrayList<>();
  private final RequestDispatcher dispatcher = new RequestDispatcher();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final EmbeddedChannel heavy = openChannel();
  private SendScheduler scheduler;

  @BeforeEach
  void registerScheduler() {
    scheduler =
        new SendScheduler(
            runtime,
            runtime.getClock(),
            new PauseDetector(runtime.getClock()),
            new SendWindows(runtime, () -> METADATA),
            BODY_BYTES,
            (_, send, _, release) -> {
              startedSends.add(new StartedSend(send.topic(), new CompletableFuture<>(), release));
              return startedSends.getLast().response();
            });
    dispatcher.registerHandler(RequestCode.SEND_MESSAGE_V2, scheduler::submitSend);
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void decodedSendsStayWithinTheBudgetAndALightClientGoesFirst() throws IOException {
    writeCompressed(heavy, "first", BODY_BYTES, 0);
    writeCompressed(heavy, "second", BODY_BYTES, 0);
    writeSend(heavy, Map.of("b", "plain behind second"), new byte[1], 0);
    runtime.advanceMs(1);
    writeCompressed(openChannel(), "light", 5000, 0);
    writeSend(openChannel(), Map.of("b", "plain"), new byte[1], 0);
    runtime.advanceMs(1);
    assertThat(listStartedTopics()).containsExactly("first", "plain");

    completeSends();
    assertThat(listStartedTopics()).containsExactly("first", "plain", "light", "second");
    completeSends();
    assertThat(listStartedTopics()).endsWith("plain behind second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ORDER_KEY})
  void plainSendsOfAHeavyClientDelayALightOneByOneWindow(String properties) {
    for (int index = 0; index < 40; index++) {
      writeSend(heavy, Map.of("b", "heavy-" + index, "i", properties), new byte[BODY_BYTES / 8], 0);
    }
    writeSend(openChannel(), Map.of("b", "light"), new byte[1], 0);
    runtime.advanceMs(1);

    assertThat(listStartedTopics().indexOf("light")).as("sends before the light one").isEqualTo(8);

    IntStream.range(0, 8).forEach(_ -> completeSends());
    assertThat(listStartedTopics().stream().filter(topic -> !topic.equals("light")))
        .isEqualTo(IntStream.range(0, 40).mapToObj(index -> "heavy-" + index).toList());
  }

  @Test
  void outageOfOneGroupBlocksOnlyTheSendsOfItsKeys() {
    for (int index = 0; index < 9; index++) {
      writeSend(heavy, Map.of("b", "first-group", "i", ORDER_KEY), new byte[BODY_BYTES / 8], 0);
    }
    writeSend(heavy, Map.of("b", "second-group", "i", ORDER_KEY), new byte[1], 0);
    assertThat(listStartedTopics()).hasSize(9).endsWith("second-group");

    runtime.advanceMs(SendAge.MAX_AGE_MS + 200);
    assertThat(readResponse(heavy)).contains("\"code\":7400");
  }

  @Test
  void oneWaySendsFreeTheBudgetOnceTheirWindowStoresNothing() throws IOException {
    queueOneWaySends();
    failFirstSend();
    writeCompressed(openChannel(), "light", 5000, 0);
    runtime.advanceMs(500);

    assertThat(listStartedTopics()).endsWith("light");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWaySendsOutlastASlowWindowAndASingleFailure(boolean hasFailure) throws IOException {
    queueOneWaySends();
    if (hasFailure) {
      startedSends.get(1).response().complete(RemotingResponse.EMPTY);
      failFirstSend();
    }
    IntStream.range(0, 4).forEach(_ -> completeSends());

    assertThat(startedSends).hasSize(16);
  }

  /** Fills a window with 8 sends, and the budget with 4 of the 8 that wait until their deadline. */
  private void queueOneWaySends() throws IOException {
    for (int index = 0; index < 8; index++) {
      writeSend(heavy, Map.of("b", "heavy"), new byte[BODY_BYTES / 8], RemotingHeader.ONE_WAY_FLAG);
    }
    for (int index = 0; index < 8; index++) {
      writeCompressed(heavy, "heavy", BODY_BYTES / 8, RemotingHeader.ONE_WAY_FLAG);
    }
    runtime.advanceMs(SendAge.ATTEMPT_TIMEOUT_MS + 1);
  }

  private void failFirstSend() {
    startedSends
        .getFirst()
        .response()
        .completeExceptionally(new RemotingException(ResponseCode.SERVICE_NOT_AVAILABLE, "outage"));
    runtime.advanceMs(1);
  }

  @Test
  void storedSendLeavesItsWindowBeforeItsResponse() {
    for (int index = 0; index < 10; index++) {
      writeSend(heavy, Map.of("b", "timers"), new byte[BODY_BYTES / 8], 0);
    }

    startedSends.getFirst().windowRelease().run();
    runtime.advanceMs(1);
    assertThat(startedSends).hasSize(9);

    startedSends.getFirst().response().complete(RemotingResponse.EMPTY);
    runtime.advanceMs(1);
    assertThat(startedSends).hasSize(9);
  }

  /** An asynchronous client repeats its request unchanged, on another connection. */
  @Test
  void refusalOfAnAsynchronousRetryHasAnUnknownOutcome() {
    Map<String, String> fields =
        Map.of("b", "orders", "g", "900000", "i", "UNIQ_KEY\u0001" + "0".repeat(32) + "\u0002");
    writeSend(openChannel(), fields, new byte[1], 0);
    completeSends();
    scheduler.refuseFurtherSends();

    writeSend(heavy, fields, new byte[1], 0);

    assertThat(readResponse(heavy)).as("refusal of the retry").containsPattern("\"code\":1\\b");
  }

  @Test
  void onlyOneWaySendsOutlastTheirClientsTimeout() throws IOException {
    writeCompressed(heavy, "first", BODY_BYTES, 0);
    writeCompressed(heavy, "expired", BODY_BYTES, 0);
    writeCompressed(heavy, "one-way", BODY_BYTES, RemotingHeader.ONE_WAY_FLAG);
    runtime.advanceMs(1);
    runtime.advanceMs(SendAge.MAX_AGE_MS + 200);

    heavy.runPendingTasks();
    ByteBuf frame = heavy.readOutbound();
    assertThat(frame.toString(UTF_8)).containsPattern("\"code\":1\\b");
    frame.release();
    heavy.close().syncUninterruptibly();
    completeSends();
    assertThat(listStartedTopics()).containsExactly("first", "one-way");
  }

  /** Client 4.9.8 sets UNIQ_KEY only on the items of a batch. */
  @ParameterizedTest
  @CsvSource({"0, 0", "10, 0", "10, 1"})
  void refusalOfARepeatedBatchHasAnUnknownOutcome(int keyAgeMs, int truncatedBytes) {
    String properties = "UNIQ_KEY\u0001" + "0".repeat(32) + "\u0002";
    ByteBuf item = Unpooled.buffer().writeZero(5 * Integer.BYTES).writeShort(properties.length());
    item.writeCharSequence(properties, UTF_8);
    long bornAtMs = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli() + keyAgeMs;
    scheduler.refuseFurtherSends();

    writeSend(
        heavy,
        Map.of("b", "orders", "m", "true", "g", Long.toString(bornAtMs)),
        ByteBufUtil.getBytes(item, 0, item.readableBytes() - truncatedBytes),
        0);

    heavy.runPendingTasks();
    ByteBuf frame = heavy.readOutbound();
    assertThat(frame.toString(UTF_8)).containsPattern("\"code\":1\\b");
    frame.release();
  }

  private static String readResponse(EmbeddedChannel channel) {
    channel.runPendingTasks();
    ByteBuf frame = channel.readOutbound();
    String text = frame.toString(UTF_8);
    frame.release();
    return text;
  }

  private void completeSends() {
    startedSends.forEach(send -> send.response().complete(RemotingResponse.EMPTY));
    runtime.advanceMs(1);
  }

  private List<String> listStartedTopics() {
    return startedSends.stream().map(StartedSend::topic).toList();
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    RemotingConnection.serveChannel(channel, null, new ConnectionBudgets(BODY_BYTES), dispatcher);
    channels.add(channel);
    return channel;
  }

  private static void writeCompressed(
      EmbeddedChannel channel, String topic, int bodyBytes, int flags) throws IOException {
    try (InputStream compressed =
        new DeflaterInputStream(new ByteArrayInputStream(new byte[bodyBytes]))) {
      writeSend(channel, Map.of("b", topic, "f", "1"), compressed.readAllBytes(), flags);
    }
  }

  private static void writeSend(
      EmbeddedChannel channel, Map<String, String> fields, byte[] body, int flags) {
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(RequestCode.SEND_MESSAGE_V2.getCode(), 0, 1, flags, "", fields),
        List.of(body));
    channel.writeInbound(frame);
  }
}
