package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.config.Membership;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes are lost under load. Node N is in zone N modulo 3. The simulator checks throughout that
 * each term has one leader, and at the end that no acknowledged message is lost.
 */
class AutomaticReplacementScenarioTest {
  private static final long DELAY_MS = 3000;

  enum Stage {
    ASSIGNED,
    COPYING,
    OLD_VOTER_REMOVED,
    VOTING
  }

  private Scenario scenario;

  @Test
  void lostLeaderOfASingleGroupIsReplacedWithItsControllerReplica() {
    startCluster(1, 3, 1);
    Machine lost = scenario.awaitLeader();
    Runnable restart = Scenario.stopNode(lost);

    scenario.runForMs(DELAY_MS - 1200);
    assertThat(countReplacements()).isZero();
    awaitSettledGroups();

    assertThat(listGroupMachines(0)).contains(getMachine(3)).doesNotContain(lost);
    assertThat(scenario.cluster.getControllerGroup().getMachines()).isEqualTo(listGroupMachines(0));
    restart.run();
    scenario.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWithAStalledDiskIsReplacedAndErasedOnceTheDiskRecovers(boolean isLeader) {
    startCluster(1, 3, 1);
    Machine stalled = isLeader ? scenario.awaitLeader() : scenario.listFollowers().getFirst();
    Runnable resume = stalled.getDisk().stallTasks();

    scenario.runForMs(DELAY_MS - 1200);
    assertThat(countReplacements()).isZero();
    awaitReplacement(stalled);
    scenario.runForMs(2 * DELAY_MS);

    assertThat(scenario.countEvents(RecoveryPath.REPLACED_NODE_RELEASED)).isZero();
    resume.run();
    scenario.runUntil("the old node is a spare", () -> stalled.getConfig().isSpare());
    scenario.checkPromises();
  }

  /** With four voters, the stalled one and the dead successor would leave no majority. */
  @ParameterizedTest
  @EnumSource
  void secondSpareFollowsOneThatDiesWhileItReplacesAStalledNode(Stage stage) {
    startCluster(3, 3, 2);
    Machine stalled = getMachine(0);
    List<Runnable> undos = new ArrayList<>(List.of(stalled.getDisk().stallTasks()));

    runAtStage(stage, stalled, getMachine(9), () -> undos.add(Scenario.stopNode(getMachine(9))));

    awaitGroupMembers(0, 1, 2, 10);
    undos.forEach(Runnable::run);
    scenario.checkPromises();
  }

  /** A stalled follower answers heartbeats, so it does not count as silent. */
  @Test
  void replacementOfStalledFollowerNeverNeedsTheSuccessorsVote() {
    startCluster(1, 3, 1);
    Machine stalled = scenario.listFollowers().getFirst();
    Runnable resume = stalled.getDisk().stallTasks();
    List<Integer> healthyIds =
        listGroupMachines(0).stream()
            .filter(machine -> !machine.equals(stalled))
            .map(machine -> machine.getConfig().nodeId())
            .toList();
    Set<Membership> memberships = new HashSet<>();
    scenario.observeBrokers(
        (machine, _) -> memberships.add(Scenario.getReplica(machine).getStatus().membership()));

    awaitReplacement(stalled);

    assertThat(memberships)
        .anyMatch(Membership::isJoint)
        .allMatch(
            membership ->
                membership.computeMajorityValue(
                        voter -> healthyIds.contains(voter.nodeId()) ? 1 : 0)
                    == 1,
            "has a majority in the two healthy nodes");
    resume.run();
    scenario.checkPromises();
  }

  /** Format version 4 has no joint membership. */
  @Test
  void stalledFollowerLeavesBeforeItsSuccessorVotesAtFormatVersion4() {
    startCluster(new ClusterShape(1, 3, 1), FormatVersion.V4);
    Machine stalled = scenario.listFollowers().getFirst();
    Runnable resume = stalled.getDisk().stallTasks();
    Set<Integer> voterCounts = new HashSet<>();
    scenario.observeBrokers(
        (machine, _) ->
            voterCounts.add(Scenario.getReplica(machine).getStatus().membership().voters().size()));

    awaitReplacement(stalled);

    assertThat(voterCounts).contains(3).doesNotContain(4);
    resume.run();
    scenario.checkPromises();
  }

  @Test
  void pauseOutlastsAControllerFailoverAndExpiresWithoutItsAuthor() {
    startCluster(1, 3, 1);
    Instant endTime = Instant.ofEpochMilli(scenario.kernel.getWallTimeMs() + 4 * DELAY_MS);
    scenario.changeSetting(ClusterSetting.REPLACEMENT_PAUSED_UNTIL, endTime.toString());
    scenario.runForMs(1000);
    Machine lost = scenario.cluster.getControllerGroup().findLeader().orElseThrow();
    Runnable restart = Scenario.stopNode(lost);

    scenario.runForMs(3 * DELAY_MS);

    assertThat(countReplacements()).isZero();
    assertThat(listIssues())
        .extracting(HealthIssue::message)
        .anyMatch(message -> message.endsWith("replacement-paused-until is " + endTime));
    awaitReplacement(lost);
    restart.run();
    scenario.checkPromises();
  }

  @Test
  void spareOfTheLostZoneIsPreferred() {
    startCluster(2, 3, 3);
    Runnable restart = Scenario.stopNode(getMachine(4));

    awaitGroupMembers(1, 3, 5, 7);
    restart.run();
    scenario.checkPromises();
  }

  @Test
  void groupReturnsToThreeZonesOnceItsLostZoneHasASpare() {
    startCluster(1, 3, 1);
    Runnable restart = Scenario.stopNode(getMachine(2));
    awaitGroupMembers(0, 0, 1, 3);

    restart.run();

    scenario.runUntil(
        "a node of zone-0 has left", () -> listGroupMachines(0).contains(getMachine(2)));
    scenario.checkPromises();
    assertThat(listGroupMachines(0))
        .extracting(machine -> machine.getConfig().zone())
        .doesNotHaveDuplicates();
    assertThat(countReplacements()).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void oldNodeReturnsAndIsErasedOnlyAfterItsSuccessorVotes(Stage stage) {
    startCluster(1, 3, 1);
    Machine lost = scenario.awaitLeader();
    Runnable restart = Scenario.stopNode(lost);
    scenario.cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onPathReached(Machine machine, RecoveryPath path) {
            if (path == RecoveryPath.REPLACED_NODE_RELEASED && machine.equals(lost)) {
              assertThat(hasReached(Stage.VOTING, lost, getMachine(3))).isTrue();
            }
          }
        });

    runAtStage(stage, lost, getMachine(3), restart);

    scenario.runUntil("the old node is a spare", () -> lost.getConfig().isSpare());
    assertThat(countReplacements()).isOne();
    scenario.checkPromises();
  }

  /** The group keeps its majority throughout, so no timer may be late either. */
  @ParameterizedTest
  @EnumSource
  void secondSpareFollowsOneThatDies(Stage stage) {
    startCluster(3, 3, 2);
    Machine lost = getMachine(0);
    List<Runnable> restarts = new ArrayList<>(List.of(Scenario.stopNode(lost)));

    runAtStage(stage, lost, getMachine(9), () -> restarts.add(Scenario.stopNode(getMachine(9))));

    awaitGroupMembers(0, 1, 2, 10);
    restarts.forEach(Runnable::run);
    scenario.checkPromises();
  }

  @Test
  void oldNodeRejoinsIfItsSuccessorDies() {
    startCluster(1, 3, 1);
    Runnable restart = Scenario.stopNode(getMachine(2));
    List<Runnable> spareRestart = new ArrayList<>();

    runAtStage(
        Stage.COPYING,
        getMachine(2),
        getMachine(3),
        () -> spareRestart.add(Scenario.stopNode(getMachine(3))));
    restart.run();

    awaitGroupMembers(0, 0, 1, 2);
    assertThat(scenario.countEvents(RecoveryPath.REPLACED_NODE_RELEASED)).isZero();
    spareRestart.forEach(Runnable::run);
    scenario.checkPromises();
  }

  @ParameterizedTest
  @EnumSource
  void replacementFinishesAfterAControllerFailover(Stage stage) {
    startCluster(3, 3, 1);
    Runnable restart = Scenario.stopNode(getMachine(1));

    try (Outage _ = scenario.beginMajorityOutage()) {
      runAtStage(
          stage,
          getMachine(1),
          getMachine(9),
          () -> scenario.cluster.getControllerGroup().findLeader().orElseThrow().killProcess());
      awaitGroupMembers(0, 0, 2, 9);
    }

    restart.run();
    scenario.checkPromises();
  }

  /** The paused node resumes as the leader of a group whose follower now belongs to another. */
  @Test
  void pausedLeaderResumesAfterItsFollowerHasJoinedAnotherGroup() {
    startCluster(3, 3, 2);
    scenario.changeSetting(ClusterSetting.SPARE_REUSE, ClusterSetting.ANY_GROUP);
    for (int count = 0; count < 5; count++) {
      scenario.replaceLeader();
    }
    Machine paused = scenario.awaitLeader();
    Machine follower = scenario.listFollowers().getFirst();
    Runnable resume = paused.findInstance().orElseThrow().getProcess().pauseThreads();
    awaitReplacement(paused);
    Runnable restart = Scenario.stopNode(follower);
    awaitReplacement(follower);
    restart.run();
    scenario.runUntil("the follower is a spare", () -> follower.getConfig().isSpare());
    Runnable otherRestart = Scenario.stopNode(getMachine(4));
    awaitReplacement(getMachine(4));
    assertThat(listGroupMachines(1)).contains(follower);
    long term = Scenario.getReplica(follower).getStatus().term();

    resume.run();

    scenario.runUntil("the paused node is a spare", () -> paused.getConfig().isSpare());
    assertThat(Scenario.getReplica(follower).getStatus().term()).isEqualTo(term);
    otherRestart.run();
    scenario.checkPromises();
  }

  /**
   * The client's first request to group 0 goes to node 0, where its queue ids mean other queues.
   */
  @Test
  void clientWithOldMetadataSendsNothingToTheNewGroupOfANode() {
    startCluster(2, 3, 1);
    scenario.changeSetting(ClusterSetting.SPARE_REUSE, ClusterSetting.ANY_GROUP);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    ScriptedClient client = new ScriptedClient(scenario);
    List<String> keys = topic.listKeys();
    scenario.awaitResult(
        client.producer.sendAsync(topic.buildMessage("first").key(keys.get(1)).build()));
    Runnable resume = client.process.getProcess().pauseThreads();
    Runnable restart = Scenario.stopNode(getMachine(0));
    awaitReplacement(getMachine(0));
    restart.run();
    scenario.runUntil("node 0 is a spare", () -> getMachine(0).getConfig().isSpare());
    Runnable otherRestart = Scenario.stopNode(getMachine(3));
    awaitGroupMembers(1, 0, 4, 5);
    Scenario.getReplica(scenario.cluster.getBrokerGroups().get(1).findLeader().orElseThrow())
        .transferLeadership(0, _ -> {});
    scenario.runUntil("node 0 leads group 1", Scenario.getReplica(getMachine(0))::isLeader);

    CompletableFuture<SendResult> send =
        client.producer.sendAsync(topic.buildMessage("second").key(keys.get(0)).build());
    resume.run();

    scenario.awaitResult(send);
    assertThat(topic.getEndOffset(Scenario.getReplica(scenario.awaitLeader()).getStateMachine()))
        .isOne();
    otherRestart.run();
    scenario.checkPromises();
  }

  /**
   * Like a client of 0.3.0, or of RocketMQ before 4.9.5, the sender does not name its group. So the
   * address must never answer for another one.
   */
  @Test
  void replacedNodeServesOnlyItsFormerGroupByDefault() {
    startCluster(2, 3, 1);
    Machine replaced = getMachine(0);
    Runnable restart = Scenario.stopNode(replaced);
    awaitReplacement(replaced);
    restart.run();
    scenario.runUntil("node 0 is a spare", () -> replaced.getConfig().isSpare());

    Runnable otherRestart = Scenario.stopNode(getMachine(3));
    scenario.runForMs(4 * DELAY_MS);

    assertThat(sendUnidentifiedRequest(replaced)).isEqualTo(ErrorCode.NOT_BOOTSTRAPPED);
    assertThat(listIssues())
        .singleElement()
        .extracting(HealthIssue::message)
        .asString()
        .contains("spare 0 has served another group", "spare-reuse=any-group");
    otherRestart.run();
    awaitSettledGroups();
    Runnable lastRestart = Scenario.stopNode(getMachine(1));
    awaitGroupMembers(0, 0, 2, 6);
    lastRestart.run();
    scenario.checkPromises();
  }

  private ErrorCode sendUnidentifiedRequest(Machine machine) {
    return scenario.awaitResult(
        new ScriptedClient(scenario)
            .sendSingleRequest(machine, FrameType.READ_CLOCK, Encodable.EMPTY));
  }

  @Test
  void replacedNodeBecomesASpareAfterTheRemovalOfItsGroup() {
    startCluster(2, 3, 1);
    scenario.workload.getChecker().expectSplits();
    Runnable restart = Scenario.stopNode(getMachine(3));
    awaitGroupMembers(1, 4, 5, 6);
    scenario.awaitResult(
        new ScriptedClient(scenario)
            .client
            .newAdminClient()
            .getGrowth()
            .setGroupStatusAsync(1, GroupStatus.DRAINING));
    scenario.runUntil(
        "group 1 is removed", () -> scenario.cluster.getTopology().findGroup(1) == null);

    restart.run();

    scenario.runUntil("the old node is a spare", () -> getMachine(3).getConfig().isSpare());
  }

  @Test
  void partitionedLeaderIsReplacedAndBecomesASpare() {
    startCluster(1, 3, 1);
    Machine isolated = scenario.awaitLeader();
    Runnable heal = Scenario.blockLinks(isolated, scenario.cluster.getMachines());

    awaitReplacement(isolated);
    heal.run();

    scenario.runUntil("the old node is a spare", () -> isolated.getConfig().isSpare());
    scenario.checkPromises();
  }

  @Test
  void nodeThatOnlyOneObserverMissesIsKept() {
    startCluster(3, 3, 1);
    Machine controllerLeader = scenario.cluster.getControllerGroup().findLeader().orElseThrow();
    ReplicaGroup group =
        scenario.cluster.getBrokerGroups().get((controllerLeader.getConfig().groupId() + 1) % 3);
    Machine groupLeader = group.findLeader().orElseThrow();
    Machine follower =
        group.getMachines().stream()
            .filter(machine -> !machine.equals(groupLeader))
            .toList()
            .getLast();

    for (Machine observer : List.of(controllerLeader, groupLeader)) {
      Runnable heal = Scenario.blockLinks(follower, List.of(observer));
      scenario.runForMs(3 * DELAY_MS);
      heal.run();
      scenario.runForMs(DELAY_MS);
    }

    assertThat(countReplacements()).isZero();
    scenario.checkPromises();
  }

  @Test
  void groupWithoutAMajorityIsLeftAlone() {
    startCluster(3, 3, 2);
    try (Outage _ = scenario.beginMajorityOutage()) {
      List<Runnable> restarts = stopNodes(1, 2);
      scenario.runForMs(4 * DELAY_MS);

      assertThat(countReplacements()).isZero();
      assertThat(listIssues())
          .hasSize(2)
          .allMatch(issue -> issue.message().endsWith("its group has no leader"));
      restarts.forEach(Runnable::run);
      scenario.awaitRecovery();
    }
    scenario.checkPromises();
  }

  @Test
  void lostZoneIsRebuiltOnlyWithConsentAndOneReplicaAtATime() {
    startCluster(2, 3, 5);
    List<Runnable> restarts = stopNodes(2, 5, 8);
    scenario.runForMs(4 * DELAY_MS);
    assertThat(countReplacements()).isZero();
    assertThat(listIssues())
        .singleElement()
        .extracting(HealthIssue::message)
        .asString()
        .startsWith("All 2 group members of zone zone-2 are missing");

    scenario.changeSetting(ClusterSetting.MAX_CONCURRENT_REPLACEMENTS, "1");
    scenario.changeSetting(ClusterSetting.MAX_MISSING_PERCENT, "100");
    scenario.runUntil("the second replacement starts", () -> countReplacements() == 2);

    assertThat(listGroupMachines(0))
        .allMatch(
            machine ->
                Scenario.getReplica(machine)
                    .getStatus()
                    .membership()
                    .getVoterIds()
                    .contains(machine.getConfig().nodeId()));
    awaitSettledGroups();
    restarts.forEach(Runnable::run);
    scenario.checkPromises();
  }

  @Test
  void lossOfOverAFifthStartsNoReplacement() {
    startCluster(3, 3, 3);
    List<Runnable> restarts = stopNodes(1, 5, 7);
    scenario.runForMs(4 * DELAY_MS);
    assertThat(listIssues())
        .singleElement()
        .extracting(HealthIssue::message)
        .asString()
        .startsWith("3 of 12 nodes are missing");

    // The last node of an outage gets the whole delay to return.
    restarts.subList(0, 2).forEach(Runnable::run);
    scenario.runForMs(DELAY_MS / 2);
    restarts.getLast().run();

    scenario.checkPromises();
    assertThat(countReplacements()).isZero();
  }

  @Test
  void controllerSpreadsOverTheZonesAndLeavesALostNodeWithoutASpare() {
    startCluster(3, 3, 1);
    scenario.runUntil(
        "the controller is in three zones",
        () -> listControllerZones().equals(List.of("zone-0", "zone-1", "zone-2")));
    awaitSettledGroups();
    Machine lost = scenario.cluster.getControllerGroup().getMachines().getFirst();
    List<Runnable> restarts = stopNodes(9, lost.getConfig().nodeId());

    scenario.runUntil(
        "the controller has left the node",
        () -> !scenario.cluster.getControllerGroup().getMachines().contains(lost));

    assertThat(listControllerZones()).containsExactly("zone-0", "zone-1", "zone-2");
    restarts.forEach(Runnable::run);
    scenario.checkPromises();
  }

  /** No outage is declared, so every timer must be on time. */
  @Test
  void fiveReplicasServeThroughTwoLossesAndReplaceBoth() {
    startCluster(1, 5, 2);
    scenario.changeSetting(ClusterSetting.MAX_MISSING_PERCENT, "40");
    // Two nodes with adjacent ids are never a whole zone, which would not be replaced.
    int leaderId = scenario.awaitLeader().getConfig().nodeId();
    List<Runnable> restarts = stopNodes(leaderId == 0 ? 1 : leaderId - 1, leaderId);

    scenario.runUntil("sends are acknowledged", scenario.workload.expectAcknowledgements());
    assertThat(countReplacements()).isZero();
    awaitSettledGroups();

    assertThat(listGroupMachines(0)).hasSize(5).contains(getMachine(5), getMachine(6));
    assertThat(scenario.cluster.getControllerGroup().getMachines()).isEqualTo(listGroupMachines(0));
    restarts.forEach(Runnable::run);
    scenario.checkPromises();
  }

  @Test
  void leadersMoveToThePreferredZone() {
    startCluster(2, 5, 1);
    for (String zone : List.of("zone-1", "zone-2")) {
      scenario.changeSetting(ClusterSetting.LEADER_ZONE, zone);
      scenario.runUntil(
          "all leaders are in " + zone,
          () ->
              scenario.cluster.getBrokerGroups().stream()
                  .allMatch(
                      group ->
                          group
                              .findLeader()
                              .filter(leader -> leader.getConfig().zone().equals(zone))
                              .isPresent()));
    }
    scenario.checkPromises();
  }

  private void startCluster(int groupCount, int replicaCount, int spareCount) {
    startCluster(new ClusterShape(groupCount, replicaCount, spareCount), FormatVersion.CURRENT);
  }

  private void startCluster(ClusterShape shape, int formatVersion) {
    scenario = new Scenario(shape, formatVersion);
    scenario.changeSetting(ClusterSetting.REPLACEMENT_DELAY, DELAY_MS + "ms");
    scenario.runForMs(4000);
    awaitSettledGroups();
  }

  /** Injects {@code fault} right after the poll that reaches the stage, since stages are short. */
  private void runAtStage(Stage stage, Machine lost, Machine successor, Runnable fault) {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    scenario.observeBrokers(
        (_, _) -> {
          if (!reached.isDone() && hasReached(stage, lost, successor)) {
            reached.complete(null);
            scenario.kernel.scheduleEvent(0, fault);
          }
        });
    scenario.runUntil("the replacement is " + stage, reached::isDone);
    scenario.runForMs(1);
  }

  private boolean hasReached(Stage stage, Machine lost, Machine successor) {
    Optional<List<Integer>> voterIds =
        scenario
            .cluster
            .getBrokerGroups()
            .getFirst()
            .findLeader()
            .map(leader -> Scenario.getReplica(leader).getStatus().membership().getVoterIds());
    return switch (stage) {
      case ASSIGNED -> listGroupMachines(0).contains(successor);
      case COPYING -> successor.findReplicas().isPresent();
      case OLD_VOTER_REMOVED ->
          voterIds.filter(ids -> !ids.contains(lost.getConfig().nodeId())).isPresent();
      case VOTING ->
          voterIds.filter(ids -> ids.contains(successor.getConfig().nodeId())).isPresent();
    };
  }

  private void awaitGroupMembers(int groupId, Integer... nodeIds) {
    List<Machine> expected = Stream.of(nodeIds).map(this::getMachine).toList();
    scenario.runUntil(
        "group " + groupId + " has " + expected, () -> listGroupMachines(groupId).equals(expected));
    awaitSettledGroups();
  }

  private void awaitReplacement(Machine lost) {
    scenario.runUntil(
        lost + " is replaced", () -> scenario.cluster.listUnassignedMachines().contains(lost));
    awaitSettledGroups();
  }

  /** Waits until exactly the listed nodes of each Raft group are its voters, and have caught up. */
  private void awaitSettledGroups() {
    scenario.awaitRecovery();
    scenario.runUntil(
        "all groups have only their listed members",
        () ->
            scenario.cluster.isHealthy()
                && scenario.cluster.getControllerGroup().getMachines().size()
                    == scenario.cluster.getSettings().replicaCount()
                && scenario.cluster.listMachinesInService().stream()
                    .allMatch(
                        machine ->
                            Scenario.getReplica(machine)
                                    .getStatus()
                                    .membership()
                                    .getNodeIds()
                                    .size()
                                == scenario.cluster.getSettings().replicaCount()));
  }

  private List<Runnable> stopNodes(Integer... nodeIds) {
    return Stream.of(nodeIds).map(this::getMachine).map(Scenario::stopNode).toList();
  }

  private List<HealthIssue> listIssues() {
    return scenario
        .cluster
        .getControllerGroup()
        .findLeader()
        .flatMap(Machine::findReplicas)
        .flatMap(NodeReplicas::findControllerReplica)
        .flatMap(replica -> replica.getStateMachine().findMonitor())
        .orElseThrow()
        .listHealthIssues();
  }

  private List<String> listControllerZones() {
    return scenario.cluster.getControllerGroup().getMachines().stream()
        .map(machine -> machine.getConfig().zone())
        .sorted()
        .toList();
  }

  private long countReplacements() {
    return scenario.countEvents(RecoveryPath.REPLACEMENT_STARTED);
  }

  private List<Machine> listGroupMachines(int groupId) {
    return scenario.cluster.getBrokerGroups().get(groupId).getMachines();
  }

  private Machine getMachine(int nodeId) {
    return scenario.cluster.getMachines().get(nodeId);
  }
}
