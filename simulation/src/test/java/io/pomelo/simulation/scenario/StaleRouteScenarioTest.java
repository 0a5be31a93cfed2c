package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Delivery;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A client that names no broker gets its own queue or a refusal, whatever the age of its route. The
 * system property {@code scenario.seeds} sets the number of seeds.
 */
class StaleRouteScenarioTest {
  private static final int GROUP_COUNT = 4;

  /** The messages of each broker's queue, by home group. */
  private final List<List<Delivery>> expectedDeliveries = new ArrayList<>();

  private final List<ScriptedRemotingClient> connections = new ArrayList<>();
  private RemotingTopic topic;
  private ScriptedRemotingClient nameServer;

  @Test
  void formerSubstituteServesNoOtherQueue() {
    startTopic(1);
    removeGroup(3);
    List<Integer> route = queryRoute(RemotingHeader.VERSION_4_9_3);
    removeGroup(1);
    assertThat(route).containsExactly(0, 1, 2, 0);
    assertThat(queryRoute(RemotingHeader.VERSION_4_9_3)).containsExactly(0, 2, 2, 2);

    checkRoute(route);
  }

  @Test
  void idleSubstituteServesNoOtherQueueFromItsOutdatedMetadata() {
    startTopic(1);
    connections.forEach(client -> client.channel.closeChannel());
    topic.scenario.runForMs(2500);
    topic.scenario.awaitResult(
        topic.admin.getGrowth().setGroupStatusAsync(3, GroupStatus.DRAINING));
    while (listServingGroups().get(3) == 3) {
      topic.scenario.runForMs(100);
    }
    // The name server refreshes its metadata every second.
    topic.scenario.runForMs(1200);

    checkBroker(3, queryRoute(RemotingHeader.VERSION_4_9_3));
  }

  @Test
  void routeOfAClientThatNamesBrokersCausesNoLaterRefusal() {
    startTopic(1);
    removeGroup(3);
    queryRoute(RemotingHeader.VERSION_5_5_1);
    removeGroup(1);

    assertThat(ScriptedRemotingClient.listDeliveries(pullMessages(0, "")))
        .isEqualTo(expectedDeliveries.getFirst());
  }

  @Test
  void routesOfAnyAgeLeadToNoOtherQueue() {
    LongStream.rangeClosed(1, Long.getLong("scenario.seeds", 4)).forEach(this::runRemovals);
  }

  private void runRemovals(long seed) {
    startTopic(seed);
    SeededRandom random = topic.scenario.kernel.getRandom();
    List<Integer> removableIds = new ArrayList<>(List.of(1, 2, 3));
    List<List<Integer>> routes = new ArrayList<>();
    while (removableIds.size() > 1) {
      removeGroup(removableIds.remove(/* index */ random.nextInt(removableIds.size())));
      routes.forEach(this::checkRoute);
      routes.add(queryRoute(RemotingHeader.VERSION_4_9_3));
      checkRoute(routes.getLast());
    }
  }

  private void startTopic(long seed) {
    topic = new RemotingTopic(seed, GROUP_COUNT);
    topic.sendMessages(32);
    nameServer = topic.connectToNode(0, 1);
    expectedDeliveries.clear();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      Response response = pullMessages(groupId, BrokerNames.formatName(groupId));
      expectedDeliveries.add(ScriptedRemotingClient.listDeliveries(response));
    }
    assertThat(expectedDeliveries).noneMatch(List::isEmpty);
  }

  private void removeGroup(int groupId) {
    topic.scenario.awaitResult(
        topic.admin.getGrowth().setGroupStatusAsync(groupId, GroupStatus.DRAINING));
    topic.scenario.runUntil("the group is removed", () -> isRemoved(groupId));
    topic.scenario.runForMs(12_000);
  }

  private boolean isRemoved(int groupId) {
    return topic.scenario.cluster.listRemovedGroupIds().contains(groupId);
  }

  /** Returns the serving group of each home group. */
  private List<Integer> queryRoute(int clientVersion) {
    nameServer.channel.setClientVersion(clientVersion);
    Response response =
        nameServer.sendRequest(
            RequestCode.GET_ROUTEINFO_BY_TOPIC, Map.of("topic", RemotingTopic.NAME));
    assertThat(response.code()).as("code of the route").isEqualTo(ResponseCode.SUCCESS);
    return listServingGroups();
  }

  private List<Integer> listServingGroups() {
    ClusterMetadata metadata = topic.scenario.awaitResult(topic.admin.describeClusterAsync());
    return IntStream.range(0, GROUP_COUNT)
        .mapToObj(homeGroupId -> BrokerNames.selectServingGroup(metadata, homeGroupId))
        .toList();
  }

  private void checkRoute(List<Integer> route) {
    IntStream.range(0, GROUP_COUNT)
        .filter(homeGroupId -> !isRemoved(route.get(homeGroupId)))
        .forEach(homeGroupId -> checkBroker(homeGroupId, route));
  }

  private void checkBroker(int homeGroupId, List<Integer> route) {
    Response response = pullMessages(route.get(homeGroupId), "");
    if (response.code() != ResponseCode.INVALID_PARAMETER) {
      assertThat(ScriptedRemotingClient.listDeliveries(response))
          .as("messages of broker %d with route %s", homeGroupId, route)
          .isEqualTo(expectedDeliveries.get(homeGroupId));
    }
  }

  private Response pullMessages(int groupId, String brokerName) {
    connections.add(topic.connectToNode(groupId, 0));
    return connections
        .getLast()
        .pullMessages(
            new Subscriber("shipping", ConsumerKind.LITE_PULL, RemotingTopic.NAME, brokerName),
            0,
            0,
            32);
  }
}
