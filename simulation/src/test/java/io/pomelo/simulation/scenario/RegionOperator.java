package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.GrowthAdmin;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.simulation.cluster.Machine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs an operator's procedures on two regions, and keeps messages in every broker group. */
final class RegionOperator {
  static final int MAX_GROUP_COUNT = 3;

  final Scenario scenario;
  final SecondRegion regions;
  private final Map<ScriptedTopic, List<String>> bodiesByTopic = new LinkedHashMap<>();

  /** Starts one broker group in each region. */
  RegionOperator(long seed, int formatVersion) {
    scenario =
        RestoreScenarioTest.stopWorkload(
            Scenario.startWithSpareGroups(seed, formatVersion, 1, MAX_GROUP_COUNT - 1));
    regions = new SecondRegion(scenario);
    sendMessages();
  }

  int countGroups() {
    return scenario.cluster.getTopology().groups().size();
  }

  /** Adds a group, with standby nodes if there is a standby, and moves shards to it. */
  void addGroup() {
    addGroup(/* isIsolated= */ true);
  }

  /** See {@link SecondRegion#addGroup}. */
  void addGroup(boolean isIsolated) {
    regions.addGroup(countGroups(), isIsolated);
    if (regions.hasStandby()) {
      regions.addStandby();
    }
    GrowthAdmin growth = new ScriptedClient(scenario).client.newAdminClient().getGrowth();
    scenario.awaitResult(growth.startRebalanceAsync());
    for (int attempt = 0;
        !scenario.awaitResult(growth.describeGrowthAsync()).movingGroupIds().isEmpty();
        attempt++) {
      assertThat(attempt).as("the seconds that the rebalance takes").isLessThan(120);
      scenario.runForMs(1000);
    }
  }

  void switchOver() {
    regions.decideSwitchover();
    regions.awaitStandby();
  }

  /** Switches over while {@code machine} is down, and starts it afterward. */
  void switchOverWithout(Machine machine) {
    Runnable start = Scenario.stopNode(machine);
    regions.decideSwitchover();
    scenario.runForMs(5000);
    start.run();
    regions.awaitStandby();
  }

  /** Loses the primary region with its disks, once it has shipped everything, and removes it. */
  void replaceLostPrimary() {
    regions.awaitStandby();
    List<Machine> lost = regions.getPrimary();
    List<Runnable> starts = lost.stream().map(Scenario::stopNode).toList();
    regions.startFailover();
    regions.awaitPrimary();
    assertThat(regions.tryRemoveStandby()).isEmpty();
    starts.forEach(Runnable::run);
    regions.eraseMachines(lost);
  }

  /** Removes the standby region, and erases its disks. */
  void removeStandby() {
    assertThat(regions.tryRemoveStandby()).isEmpty();
    scenario.runForMs(1000);
    regions.eraseMachines(regions.getStandby());
  }

  /** Returns the refusal of a removal, while the switchover cannot reach {@code groupId}. */
  Optional<String> tryRemoveDuringSwitchover(int groupId) {
    // An idle group without a link has no lag, so the switchover is accepted.
    scenario.runForMs(3000);
    Runnable healLink =
        SecondRegion.blockLinks(
            SecondRegion.selectGroup(regions.getPrimary(), groupId),
            SecondRegion.selectGroup(regions.getStandby(), groupId));
    regions.decideSwitchover();
    scenario.runUntil(
        "the controller has published the new primary",
        () -> regions.getPrimary().contains(scenario.cluster.getMachines().getFirst()));
    Optional<String> refusal = regions.tryRemoveStandby();
    scenario.runForMs(1000);
    healLink.run();
    regions.awaitPrimary();
    return refusal;
  }

  /** Rebuilds a node of the primary region on an empty disk. */
  void rebuildNode(Machine machine) {
    regions.eraseMachines(List.of(machine));
    scenario.awaitRecovery();
  }

  /** Sends to each queue of a new topic, which has queues in every group. */
  void sendMessages() {
    ScriptedTopic topic =
        new ScriptedTopic(scenario, "topic-" + bodiesByTopic.size(), 2 * MAX_GROUP_COUNT);
    assertThat(topic.metadata.queueRanges())
        .map(QueueRange::groupId)
        .containsAll(
            scenario.cluster.getTopology().groups().stream().map(GroupMetadata::groupId).toList());
    List<String> keys = new ArrayList<>(topic.listKeys());
    keys.forEach(key -> topic.sendBodies(key, List.of(key)));
    bodiesByTopic.put(topic, keys);
  }

  /** Checks that only the primary region leads, and that it has every acknowledged message. */
  void checkRegions() {
    scenario.runForMs(3000);
    regions.awaitPrimary();
    assertThat(regions.getStandby().stream().flatMap(machine -> machine.findReplicas().stream()))
        .as("the standby region's replicas")
        .noneMatch(replicas -> replicas.getBrokerReplica().getRegion().isActive());
    bodiesByTopic.forEach(
        (topic, bodies) ->
            assertThat(topic.startConsumer().awaitBodies(bodies.size()))
                .containsExactlyInAnyOrderElementsOf(bodies));
  }
}
