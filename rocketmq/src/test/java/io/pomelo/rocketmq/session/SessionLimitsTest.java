package io.pomelo.rocketmq.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.rocketmq.cluster.RouteService;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionLimitsTest {
  private final ConnectionBudgets budgets = new ConnectionBudgets(1L << 30);
  private final RequestDispatcher dispatcher = new RequestDispatcher();
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final ClusterClient cluster =
      new ClusterClient(runtime, List.of(ServerAddress.parse("node:7400")), Duration.ofSeconds(1));
  private final SessionRegistry sessions =
      new SessionRegistry(new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true), 16 << 20);

  @BeforeEach
  void registerHandlers() {
    sessions.registerHandlers(dispatcher);
  }

  @Test
  void longClientIdIsRefused() {
    assertThat(
            readRemark(
                sendRequest(RequestCode.HEART_BEAT, "{'clientID': '" + "x".repeat(1 << 20) + "'}")))
        .contains("client id length");
  }

  @Test
  void longTagExpressionIsRefused() {
    String body = "{'subscriptionData': {'subString': '" + "a||".repeat(100_000) + "'}}";

    assertThat(readRemark(sendRequest(RequestCode.CHECK_CLIENT_CONFIG, body)))
        .contains("filter expression length");
  }

  @Test
  void largeSessionsShareABudgetThatSmallOnesDoNotNeed() {
    List<EmbeddedChannel> channels =
        IntStream.range(0, 40).mapToObj(_ -> sendHeartbeat("large", 100)).toList();
    int memberCount = sessions.listConsumers("large").size();
    assertThat(memberCount).isBetween(4, 20);
    assertThat(readRemark(channels.getLast())).contains("subscriptions");

    sendHeartbeat("small", 0);
    assertThat(sessions.listConsumers("small")).hasSize(1);

    channels.getFirst().finishAndReleaseAll();
    sendHeartbeat("large", 100);
    assertThat(sessions.listConsumers("large")).hasSize(memberCount);
  }

  @Test
  void heartbeatAndRouteQueryWaitBrieflyForAMissingRetryTopic() {
    Gateway gateway = new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true);
    new RouteService(gateway, new BrokerDirectory(gateway), (_, _, _) -> {})
        .registerHandlers(dispatcher);
    EmbeddedChannel heartbeat = sendHeartbeat("stock", 0);
    EmbeddedChannel query =
        sendRequest(RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", "%RETRY%stock"), "");

    runtime.advanceMs(600);
    heartbeat.runPendingTasks();
    query.runPendingTasks();

    assertThat(readRemark(heartbeat)).isEmpty();
    assertThat(readRemark(query)).contains("%RETRY%stock");
  }

  private EmbeddedChannel sendHeartbeat(String group, int topicCount) {
    String subscriptions =
        IntStream.range(0, topicCount)
            .mapToObj(
                i -> "{'topic': 'topic-%d', 'subString': '%s'}".formatted(i, "x".repeat(10_000)))
            .collect(Collectors.joining(","));
    return sendRequest(
        RequestCode.HEART_BEAT,
        "{'clientID': 'client', 'consumerDataSet': [{'groupName': '%s', 'subscriptionDataSet': [%s]}]}"
            .formatted(group, subscriptions));
  }

  private EmbeddedChannel sendRequest(RequestCode code, String body) {
    return sendRequest(code, Map.of(), body);
  }

  private EmbeddedChannel sendRequest(RequestCode code, Map<String, String> fields, String body) {
    EmbeddedChannel channel = new EmbeddedChannel();
    RemotingConnection.serveChannel(channel, null, budgets, dispatcher);
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(code.getCode(), 0, 1, 0, "", fields),
        List.of(body.replace("'", "\"").getBytes(UTF_8)));
    channel.writeInbound(frame);
    return channel;
  }

  private static String readRemark(EmbeddedChannel channel) {
    ByteBuf frame = channel.readOutbound();
    String remark =
        HeaderFormat.JSON.decodeHeader(frame.skipBytes(HeaderFormat.PREFIX_SIZE)).remark();
    frame.release();
    return remark;
  }
}
