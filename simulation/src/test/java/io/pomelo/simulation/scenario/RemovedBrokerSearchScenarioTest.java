package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Delivery;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A client sends a search, which names no broker, to the master of each broker in its route. It has
 * one connection for each address, and sends all requests before it waits for their responses.
 */
class RemovedBrokerSearchScenarioTest {
  private static final int GROUP_COUNT = 2;

  private final RemotingTopic topic = new RemotingTopic(1, GROUP_COUNT);
  private final Map<Integer, ScriptedRemotingClient> clientsByGroupId = new HashMap<>();

  /** One key of each broker. */
  private final List<String> keys = topic.topic.listKeys();

  @BeforeEach
  void sendMessages() {
    topic.sendMessages(keys);
    assertEachKeyIsFoundOnce(loadMasterGroupIds(), "results before the removal");
  }

  @Test
  void searchReturnsAMessageOnceAfterTheRemovalOfAGroup() {
    setStatusOfGroup1(GroupStatus.DRAINING);
    topic.scenario.runUntil(
        "the group is removed", () -> topic.scenario.cluster.listRemovedGroupIds().contains(1));
    topic.scenario.runForMs(12_000);

    assertEachKeyIsFoundOnce(loadMasterGroupIds(), "results after the removal");
  }

  @Test
  void searchWithAnOlderRouteFindsABrokerThatHasLeftTheMaster() {
    setStatusOfGroup1(GroupStatus.DRAINING_BY_RETENTION);
    List<Integer> olderRoute = loadMasterGroupIds();
    topic.scenario.runForMs(1500);
    setStatusOfGroup1(GroupStatus.ACTIVE);
    topic.scenario.runForMs(12_000);
    assertThat(olderRoute).containsExactly(0, 0);
    assertThat(loadMasterGroupIds()).containsExactly(0, 1);

    assertEachKeyIsFoundOnce(olderRoute, "results with the older route");
    assertEachKeyIsFoundOnce(loadMasterGroupIds(), "results with the current route");
  }

  /** The node cannot attribute these requests, so each response must be complete by itself. */
  @Test
  void equalSearchesOfTwoThreadsOmitNoMessage() {
    setStatusOfGroup1(GroupStatus.DRAINING_BY_RETENTION);
    topic.scenario.runForMs(12_000);

    for (String key : keys) {
      assertThat(sendSearches(List.of(0, 0, 0, 0), key)).allMatch(result -> result.size() == 1);
    }
  }

  private void setStatusOfGroup1(GroupStatus status) {
    topic.scenario.awaitResult(topic.admin.getGrowth().setGroupStatusAsync(1, status));
  }

  private List<Integer> loadMasterGroupIds() {
    ClusterMetadata metadata = topic.scenario.awaitResult(topic.admin.describeClusterAsync());
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(homeId -> BrokerNames.selectServingGroup(metadata, homeId))
        .toList();
  }

  private void assertEachKeyIsFoundOnce(List<Integer> masterGroupIds, String description) {
    for (int number = 0; number < keys.size(); number++) {
      assertThat(sendSearches(masterGroupIds, keys.get(number)).stream().flatMap(List::stream))
          .as(description)
          .map(Delivery::number)
          .containsExactly(number);
    }
  }

  private List<List<Delivery>> sendSearches(List<Integer> masterGroupIds, String key) {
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
    List<CompletableFuture<Response>> responses =
        masterGroupIds.stream()
            .map(
                groupId ->
                    clientsByGroupId.computeIfAbsent(groupId, _ -> topic.connectToNode(groupId, 0)))
            .map(client -> client.startRequest(RequestCode.QUERY_MESSAGE, fields, ""))
            .toList();
    return responses.stream()
        .map(
            response -> ScriptedRemotingClient.listDeliveries(topic.scenario.awaitResult(response)))
        .toList();
  }
}
