package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.stock.RemotingChannel;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import io.pomelo.simulation.stock.RemotingPorts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted Remoting requests whose cases need an outage of the controller, or minutes. */
class StockRequestScenarioTest {
  private static final String GROUP = "stock";
  private static final int MESSAGE_COUNT = 16;

  private final Scenario scenario = Scenario.startAtFormatVersion(FormatVersion.CURRENT, 3);
  private final ScriptedClient application = new ScriptedClient(scenario);
  private final AdminClient admin = application.client.newAdminClient();
  private ScriptedTopic topic;
  private RemotingChannel channel;
  private int lastOpaque;
  private int pullSize = 32;

  @Test
  void retryIsNotStoredWithoutASubscription() {
    connectToTopic("%RETRY%" + GROUP);
    var _ = scenario.beginMajorityOutage();
    List<Runnable> restarts =
        Stream.of(0, 2)
            .map(
                groupId -> scenario.cluster.getBrokerGroups().get(groupId).getMachines().getFirst())
            .map(Scenario::stopNode)
            .toList();
    scenario.runForMs(5000);

    assertThat(sendRetry()).as("code without the controller").isNotEqualTo(ResponseCode.SUCCESS);

    restarts.forEach(Runnable::run);
    scenario.awaitRecovery();
    scenario.runForMs(5000);
    assertThat(sendRetry()).isEqualTo(ResponseCode.SUCCESS);
    scenario.runForMs(60_000);
    assertThat(scenario.awaitResult(admin.getConsumerGroups().listSubscriptionsAsync(GROUP)))
        .extracting(subscription -> subscription.lag())
        .containsExactly(1L);
  }

  /** An application without an offset in the parent may never commit, and can skip nothing. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void broadcastParentWaitsForTheCommitOfALitePullConsumerInItsChild(long parentOffset) {
    splitBacklog();
    setReportedOffsets(parentOffset, -1);
    sendHeartbeat();
    assertThat(hasMessages(pullQueue(0, 1))).isFalse();
    Response inherited = startChild();
    assertThat(hasMessages(inherited)).isTrue();
    pullQueue(1, inherited.getLong("nextBeginOffset"));

    boolean isServed = false;
    for (int second = 0; second < 180; second += 10) {
      sendHeartbeat();
      isServed |= hasMessages(pullQueue(0, 1));
      scenario.runForMs(10_000);
    }

    assertThat(isServed).as("the parent is served before a commit").isEqualTo(parentOffset < 0);
    setReportedOffsets(parentOffset, 2);
    pullQueue(0, 1);
    assertThat(hasMessages(pullQueue(0, 1))).isTrue();
  }

  @Test
  void litePullConsumerThatFirstCommitsOnlyTheParentSkipsNothingAfterARestart() {
    splitBacklog();
    setReportedOffsets(-1, -1);
    sendHeartbeat();
    pullQueue(0, 1);
    pullQueue(1, startChild().getLong("nextBeginOffset"));
    for (int second = 0; !hasMessages(pullQueue(0, 1)); second += 10) {
      assertThat(second).as("seconds until the parent is served").isLessThan(180);
      sendHeartbeat();
      scenario.runForMs(10_000);
    }

    openChannel();
    setReportedOffsets(MESSAGE_COUNT, -1);
    sendHeartbeat();
    pullQueue(0, MESSAGE_COUNT);

    assertThat(hasMessages(startChild())).as("the child's uncommitted messages").isTrue();
  }

  /** The application can commit the parent alone as soon as it has polled a message there. */
  @Test
  void parentWaitsUntilAClient4HasBufferedAllInheritedMessages() {
    splitBacklog();
    channel.setResponseBody("{\"properties\":{\"autoCommit\":\"true\"}}");
    sendHeartbeat();
    pullQueue(0, 1);
    pullSize = MESSAGE_COUNT / 2;
    Response first = startChild();
    assertThat(hasMessages(first)).isTrue();
    Response second = pullQueue(1, first.getLong("nextBeginOffset"));
    assertThat(hasMessages(second)).isTrue();

    pullQueue(0, 1);
    assertThat(hasMessages(pullQueue(0, 1))).as("the parent is served early").isFalse();

    pullQueue(1, second.getLong("nextBeginOffset"));
    pullQueue(0, 1);
    assertThat(hasMessages(pullQueue(0, 1))).isTrue();
  }

  private void splitBacklog() {
    connectToTopic("prices");
    topic.sendMessages(
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(index -> topic.buildMessage("body").key("key-" + index).build())
            .toList());
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("prices", 2));
    scenario.runForMs(15_000);
  }

  /** Pulls queue 1 as a consumer without an offset in it does. */
  private Response startChild() {
    sendRequest(RequestCode.GET_MAX_OFFSET, createFields(1), "");
    return pullQueue(1, MESSAGE_COUNT);
  }

  private void connectToTopic(String name) {
    scenario.workload.stopSending();
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    topic = new ScriptedTopic(scenario, name, 1);
    scenario.runForMs(3000);
    openChannel();
  }

  private void openChannel() {
    channel =
        new RemotingChannel(
            application.process.getRuntime(),
            scenario.cluster.getBrokerGroups().get(getGroupId()).getMachines().getLast());
  }

  private int getGroupId() {
    return topic.metadata.listGroupIds().getFirst();
  }

  private int sendRetry() {
    Map<String, String> fields = createFields(0);
    fields.put("producerGroup", "shop");
    fields.put("reconsumeTimes", "1");
    return sendRequest(RequestCode.SEND_MESSAGE, fields, "retry").code();
  }

  private void sendHeartbeat() {
    sendRequest(
        RequestCode.HEART_BEAT,
        Map.of(),
        """
        {"clientID":"client","consumerDataSet":[{"groupName":"stock","consumeType":"CONSUME_ACTIVELY",\
        "messageModel":"BROADCASTING","consumeFromWhere":"CONSUME_FROM_LAST_OFFSET",\
        "subscriptionDataSet":[{"topic":"prices","subString":"*"}]}]}\
        """);
  }

  private void setReportedOffsets(long parentOffset, long childOffset) {
    String entry =
        "{\"brokerName\":\"%s\",\"queueId\":%d,\"topic\":\"prices\"}:{\"commitOffset\":%d}";
    String broker = BrokerNames.formatName(getGroupId());
    channel.setResponseBody(
        "{\"mqTable\":{%s,%s}}"
            .formatted(
                entry.formatted(broker, 0, parentOffset), entry.formatted(broker, 1, childOffset)));
  }

  private Response pullQueue(int queueNumber, long offset) {
    Map<String, String> fields = createFields(queueNumber);
    fields.put("queueOffset", Long.toString(offset));
    fields.put("maxMsgNums", Integer.toString(pullSize));
    // A lite pull with a subscription.
    fields.put("sysFlag", "20");
    fields.put("suspendTimeoutMillis", "0");
    fields.put("subscription", "*");
    return sendRequest(RequestCode.PULL_MESSAGE, fields, "");
  }

  private static boolean hasMessages(Response response) {
    assertThat(response.fields()).as("code %d", response.code()).containsKey("nextBeginOffset");
    return response.body().toString(ISO_8859_1).contains("body");
  }

  private Map<String, String> createFields(int queueNumber) {
    return new HashMap<>(
        Map.of(
            "consumerGroup", GROUP,
            "topic", topic.metadata.name(),
            "bname", BrokerNames.formatName(getGroupId()),
            "queueId", Integer.toString(queueNumber)));
  }

  private Response sendRequest(RequestCode code, Map<String, String> fields, String body) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    application
        .process
        .getRuntime()
        .execute(
            () ->
                channel.sendRequest(
                    code.getCode(), ++lastOpaque, fields, body, response::complete));
    return scenario.awaitResult(response);
  }
}
