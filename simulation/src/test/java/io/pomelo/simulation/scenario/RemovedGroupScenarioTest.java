package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.server.ProxyCheck;
import io.pomelo.server.http.ProxyStatus;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock clients use the addresses of a removed broker group until their next route query. */
class RemovedGroupScenarioTest {
  private static final int REMOVED_GROUP_ID = 1;
  private static final int ROUTE_INTERVAL_S = 30;

  private final Map<Machine, ProxyCheck> checksByNode = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void nodesPassEveryProxyCheckDuringAndAfterTheRemoval(long seed) {
    RemotingTopic topic = new RemotingTopic(seed, 2);
    List<Machine> nodes = listNodes(topic);
    Set<ProxyStatus> statuses = EnumSet.noneOf(ProxyStatus.class);
    topic.scenario.observeBrokers(
        (machine, _) -> {
          if (nodes.contains(machine)) {
            statuses.add(checkNode(machine, /* isStopping= */ false));
          }
        });

    removeGroup(topic);
    topic.scenario.runForMs(ROUTE_INTERVAL_S * 1000);

    assertThat(statuses).containsExactly(ProxyStatus.SERVING);
    // The nodes stop together, so the proxy has no other node for new connections.
    assertThat(nodes)
        .map(node -> checkNode(node, /* isStopping= */ true))
        .containsOnly(ProxyStatus.SERVING);
  }

  @Test
  void isolatedNodeOfADrainedGroupFailsTheProxyCheck() {
    RemotingTopic topic = new RemotingTopic(1, 2);
    topic.sendMessages(10);
    Machine node = listNodes(topic).getFirst();
    topic.scenario.awaitResult(
        topic
            .admin
            .getGrowth()
            .setGroupStatusAsync(REMOVED_GROUP_ID, GroupStatus.DRAINING_BY_RETENTION));
    topic.scenario.runUntil(
        "the group owns no shard",
        () ->
            Scenario.getReplica(node).getStateMachine().getMetadata().getShards().shards().stream()
                .noneMatch(shard -> shard.groupId() == REMOVED_GROUP_ID));
    assertThat(checkNode(node, /* isStopping= */ false)).isEqualTo(ProxyStatus.SERVING);

    Scenario.blockLinks(node, topic.scenario.cluster.getMachines());
    topic.scenario.runForMs(5000);

    assertThat(checkNode(node, /* isStopping= */ false)).isEqualTo(ProxyStatus.CUT_OFF);
  }

  @Test
  void removedNodeServesPullsForARouteInterval() {
    RemotingTopic topic = new RemotingTopic(1, 2);
    Subscriber subscriber =
        new Subscriber(
            "group",
            ConsumerKind.PUSH,
            RemotingTopic.NAME,
            BrokerNames.formatName(REMOVED_GROUP_ID));
    ScriptedRemotingClient client = topic.connectToNode(REMOVED_GROUP_ID, 0);
    client.sendHeartbeat("member", "CLUSTERING", List.of(subscriber));
    long offset = client.queryOffset(RequestCode.GET_MAX_OFFSET, subscriber, 0);
    String key = topic.topic.listKeys().get(REMOVED_GROUP_ID);

    removeGroup(topic);

    for (int second = 0; second < ROUTE_INTERVAL_S; second++) {
      topic.sendMessages(List.of(key));
      var pull = client.startPull(subscriber, 0, offset + second, 32);
      topic.scenario.runForMs(1000);
      assertThat(pull).as("pull %d s after the removal", second).isDone();
      assertThat(ScriptedRemotingClient.listDeliveries(pull.join()))
          .as("messages %d s after the removal", second)
          .containsExactly(new ScriptedRemotingClient.Delivery(offset + second, second));
    }
  }

  private static List<Machine> listNodes(RemotingTopic topic) {
    return List.copyOf(
        topic.scenario.cluster.getBrokerGroups().get(REMOVED_GROUP_ID).getMachines());
  }

  private static void removeGroup(RemotingTopic topic) {
    topic.scenario.awaitResult(
        topic.admin.getGrowth().setGroupStatusAsync(REMOVED_GROUP_ID, GroupStatus.DRAINING));
    topic.scenario.runUntil(
        "the group is removed",
        () -> topic.scenario.cluster.listRemovedGroupIds().contains(REMOVED_GROUP_ID));
  }

  private ProxyStatus checkNode(Machine node, boolean isStopping) {
    return checksByNode
        .computeIfAbsent(node, _ -> new ProxyCheck(node.getClock(), REMOVED_GROUP_ID))
        .computeStatus(node.findReplicas().orElseThrow(), isStopping);
  }
}
