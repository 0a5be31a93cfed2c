package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Delivery;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client sends a search, which names no broker, to the master of each broker in its route. */
class RemovedBrokerSearchScenarioTest {
  private static final int GROUP_COUNT = 2;

  private final RemotingTopic topic = new RemotingTopic(1, GROUP_COUNT);

  @Test
  @ExpectedFailure(bug = "remoting-search-after-removal", message = "results after the removal")
  void searchReturnsAMessageOnceAfterTheRemovalOfAGroup() {
    topic.sendMessages(List.of("invoice"));
    assertThat(searchBrokers("invoice")).hasSize(1);

    topic.scenario.awaitResult(
        topic.admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    topic.scenario.runUntil(
        "the group is removed", () -> topic.scenario.cluster.listRemovedGroupIds().contains(1));
    topic.scenario.runForMs(12_000);

    assertThat(searchBrokers("invoice")).as("results after the removal").hasSize(1);
  }

  private List<Delivery> searchBrokers(String key) {
    ClusterMetadata metadata = topic.scenario.awaitResult(topic.admin.describeClusterAsync());
    Map<String, String> fields =
        Map.of(
            "topic",
            RemotingTopic.NAME,
            "key",
            key,
            "maxNum",
            "32",
            "beginTimestamp",
            "0",
            "endTimestamp",
            Long.toString(Long.MAX_VALUE));
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(id -> topic.connectToNode(BrokerNames.selectServingGroup(metadata, id), 0))
        .map(client -> client.sendRequest(RequestCode.QUERY_MESSAGE, fields))
        .flatMap(response -> ScriptedRemotingClient.listDeliveries(response).stream())
        .toList();
  }
}
