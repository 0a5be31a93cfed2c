package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.stock.RemotingChannel;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import io.pomelo.simulation.stock.RemotingPorts;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * An offset query for a queue without a majority must not end the connection, which carries the
 * pulls of the consumer's other queues. The channel closes itself after 5 s, as a client does.
 */
class UnavailableOffsetScenarioTest {
  private static final String HEARTBEAT =
      """
      {"clientID":"client","consumerDataSet":[{"groupName":"stock","consumeType":"CONSUME_PASSIVELY",\
      "messageModel":"CLUSTERING","consumeFromWhere":"CONSUME_FROM_LAST_OFFSET",\
      "subscriptionDataSet":[{"topic":"prices","subString":"*"}]}]}\
      """;

  private final Scenario scenario = Scenario.startAtFormatVersion(FormatVersion.CURRENT, 1);
  private final ScriptedClient application = new ScriptedClient(scenario);
  private RemotingChannel channel;
  private int lastOpaque;

  @Test
  void olderPushConsumerGetsAnOffsetAtWhichItStartsNoPull() {
    Response response = queryOffsetWithoutMajority(RemotingHeader.VERSION_4_9_5);

    assertThat(response.code()).isEqualTo(ResponseCode.SUCCESS);
    assertThat(response.getLong("offset")).isEqualTo(-2);
  }

  @Test
  void currentClientGetsAnErrorBeforeItsTimeout() {
    assertThat(queryOffsetWithoutMajority(RemotingHeader.VERSION_5_5_1).code())
        .isEqualTo(ResponseCode.SERVICE_NOT_AVAILABLE);
  }

  private Response queryOffsetWithoutMajority(int clientVersion) {
    scenario.workload.stopSending();
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    var _ = new ScriptedTopic(scenario, "prices", 2);
    scenario.runForMs(3000);
    List<Machine> machines = scenario.cluster.getMachines();
    channel = new RemotingChannel(application.process.getRuntime(), machines.getFirst());
    channel.setClientVersion(clientVersion);
    assertThat(sendRequest(RequestCode.HEART_BEAT, Map.of(), HEARTBEAT).code())
        .isEqualTo(ResponseCode.SUCCESS);
    for (int queueId = 0; queueId < 2; queueId++) {
      assertThat(sendRequest(RequestCode.QUERY_CONSUMER_OFFSET, createFields(queueId), "").code())
          .isEqualTo(ResponseCode.SUCCESS);
    }
    var _ = scenario.beginMajorityOutage();
    machines.stream().skip(1).forEach(Scenario::stopNode);
    scenario.runForMs(3000);
    // The query waits for this commit's timeout, and then for its own.
    var _ = startRequest(RequestCode.UPDATE_CONSUMER_OFFSET, createFields(1), "");
    return sendRequest(RequestCode.QUERY_CONSUMER_OFFSET, createFields(0), "");
  }

  private static Map<String, String> createFields(int queueId) {
    return Map.of(
        "consumerGroup", "stock",
        "topic", "prices",
        "bname", BrokerNames.formatName(0),
        "queueId", Integer.toString(queueId),
        "commitOffset", "0");
  }

  private Response sendRequest(RequestCode code, Map<String, String> fields, String body) {
    return scenario.awaitResult(startRequest(code, fields, body));
  }

  private CompletableFuture<Response> startRequest(
      RequestCode code, Map<String, String> fields, String body) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    application
        .process
        .getRuntime()
        .execute(
            () ->
                channel.sendRequest(
                    code.getCode(), ++lastOpaque, fields, body, response::complete));
    return response;
  }
}
