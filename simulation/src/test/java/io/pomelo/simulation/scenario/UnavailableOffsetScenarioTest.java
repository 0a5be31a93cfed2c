package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * An offset query for a queue without a majority must not end the connection, which carries the
 * pulls of the consumer's other queues. The channel closes itself after 5 s, as a client does.
 */
class UnavailableOffsetScenarioTest {
  private final RemotingTopic topic = new RemotingTopic(1, 1);
  private final Subscriber subscriber = RemotingTopic.createSubscriber("stock", ConsumerKind.PUSH);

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
    topic.raiseQueueCount(2);
    ScriptedRemotingClient client = topic.connectToNode(0, 0);
    client.channel.setClientVersion(clientVersion);
    client.sendHeartbeat("client", "CLUSTERING", List.of(subscriber));
    for (int queueNumber = 0; queueNumber < 2; queueNumber++) {
      client.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, subscriber, queueNumber);
    }
    var _ = topic.scenario.beginMajorityOutage();
    topic.scenario.cluster.getBrokerGroups().get(0).getMachines().stream()
        .skip(1)
        .forEach(Scenario::stopNode);
    topic.scenario.runForMs(3000);

    // The query waits for this commit's timeout, and then for its own.
    Map<String, String> commit = ScriptedRemotingClient.createFields(subscriber, 1);
    commit.put("commitOffset", "0");
    var _ = client.startRequest(RequestCode.UPDATE_CONSUMER_OFFSET, commit, "");
    return client.sendRequest(
        RequestCode.QUERY_CONSUMER_OFFSET, ScriptedRemotingClient.createFields(subscriber, 0));
  }
}
