package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The response to a Remoting consumer's send-back waits for the standby region. */
class SendBackStandbyScenarioTest {
  private static final int PHYSICAL_OFFSET_INDEX = 28;

  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private final Scenario scenario = topic.scenario;
  private final SecondRegion regions = new SecondRegion(scenario);

  @Test
  void sendBackWaitsForTheStandbyUntilItsTimeoutAndSendsDoNot() {
    topic.sendMessages(1);
    Subscriber subscriber = RemotingTopic.createSubscriber("stock", ConsumerKind.PUSH);
    ScriptedRemotingClient client = topic.connectToLeader();
    client.sendHeartbeat("client", "CLUSTERING", List.of(subscriber));
    Response pull = client.pullMessages(subscriber, 0, 0, 1);
    long offset = pull.body().getLong(pull.body().readerIndex() + PHYSICAL_OFFSET_INDEX);
    Map<String, String> fields =
        Map.of("group", subscriber.group(), "offset", Long.toString(offset));
    assertThat(client.sendRequest(RequestCode.CONSUMER_SEND_MSG_BACK, fields).code())
        .isEqualTo(ResponseCode.SUCCESS);
    SecondRegion.blockLinks(regions.getPrimary(), regions.getStandby());

    CompletableFuture<Response> sendBack =
        client.startRequest(RequestCode.CONSUMER_SEND_MSG_BACK, fields, "");
    topic.sendMessages(1);
    scenario.runForMs(1000);
    assertThat(sendBack).as("the send-back while the standby lacks its copy").isNotDone();

    scenario.runForMs(1500);
    assertThat(sendBack)
        .isCompletedWithValueMatching(response -> response.code() == ResponseCode.SUCCESS);
  }
}
