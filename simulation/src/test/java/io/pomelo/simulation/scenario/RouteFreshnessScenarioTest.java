package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.rocketmq.remoting.RequestCode;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client keeps its first route for 30 s, and a selector depends on its queue count. */
class RouteFreshnessScenarioTest {
  private final RemotingTopic topic = new RemotingTopic(1, 1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstRouteAfterASplitHasTheNewQueues(boolean isNodeIdle) {
    for (int queueCount = 2; queueCount <= 4; queueCount++) {
      ScriptedRemotingClient earlierClient = topic.connectToNode(0, 0);
      assertQueueCount(earlierClient, queueCount - 1);
      if (isNodeIdle) {
        topic.topic.sender.process.getRuntime().execute(earlierClient.channel::closeChannel);
      }
      topic.scenario.runForMs(3000);

      topic.scenario.awaitResult(
          topic.admin.getGrowth().raiseQueueCountAsync(RemotingTopic.NAME, queueCount));
      // No process starts sooner, and the node's replica has applied the split by then.
      topic.scenario.runForMs(200);

      ScriptedRemotingClient client = topic.connectToNode(0, 0);
      assertQueueCount(client, queueCount);
      topic.topic.sender.process.getRuntime().execute(client.channel::closeChannel);
    }
  }

  private static void assertQueueCount(ScriptedRemotingClient client, int expectedCount) {
    assertThat(
            client
                .sendRequest(
                    RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", RemotingTopic.NAME))
                .body()
                .toString(UTF_8))
        .contains("\"writeQueueNums\":" + expectedCount);
  }
}
