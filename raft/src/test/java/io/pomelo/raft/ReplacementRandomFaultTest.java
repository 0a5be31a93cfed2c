package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.config.Membership;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replaces voters under the faults of {@link RandomFaultTest}, with its seeds and checks. */
class ReplacementRandomFaultTest {
  private static final int ROUND_COUNT = 4;
  private static final int FAULTS_PER_ROUND = 5;

  private GroupFixture fixture;
  private SimulatedGroup<CheckedMachine> group;
  private RandomGenerator random;

  /** The target voters, followed by the one node that is not among them. */
  private List<SimulatedNode<CheckedMachine>> nodes;

  /** The target changes again before a replacement has ended, and faults follow each step. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.pomelo.raft.RandomFaultTest#listSeeds")
  void groupStaysSafeAndReachesItsTarget(long seed) {
    startGroup(seed);
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
        if (random.nextBoolean()) {
          replaceRandomVoter();
        }
        runUntilMembershipChanges(random.nextInt(2000));
        if (random.nextInt(3) == 0) {
          partitionNodes();
        } else {
          RandomFaultTest.injectFault(group);
        }
      }
      group.clearFaults();
      fixture.assertConvergence(listTargetNodes());
      group.runUntil("only the target nodes are members", 10_000, this::hasReachedTarget);
    }
  }

  /** The replaced voter is unreachable for a time, and one other node is lost for good. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("io.pomelo.raft.RandomFaultTest#listSeeds")
  void groupSurvivesLossOfOneNodeAtAnyStep(long seed) {
    startGroup(seed);
    replaceRandomVoter();
    group.isolateNode(nodes.getLast());
    group.runUntil("the successor is a learner", 10_000, this::hasLearner);
    for (int stepCount = random.nextInt(1, 3); stepCount > 0; stepCount--) {
      runUntilMembershipChanges(10_000);
    }
    group.runFor(random.nextInt(6));

    SimulatedNode<CheckedMachine> lost = nodes.get(random.nextInt(nodes.size() - 1));
    group.isolateNode(lost);
    lost.cutPower();
    group.runFor(3000);
    group.getNetwork().clearFaults();

    fixture.awaitCommands(10);
    assertThat(group.awaitLeader().getStatus().membership().voters().size())
        .isGreaterThanOrEqualTo(nodes.size() - 1);
  }

  private void startGroup(long seed) {
    fixture = new GroupFixture(seed, seed % 5 == 4 ? 5 : 3);
    group = fixture.group;
    random = group.getRandom();
    fixture.assertConvergence();
    group.createNode().start();
    nodes = new ArrayList<>(group.getNodes());
    group.setStepListener(
        () -> {
          fixture.generateLoad();
          nodes.stream()
              .filter(SimulatedNode::isRunning)
              .forEach(node -> node.getReplica().setTargetNodeIds(listTargetIds()));
        });
  }

  /** One half may be a majority of the old voters, and the other a majority of the new ones. */
  private void partitionNodes() {
    List<Integer> nodeIds = new ArrayList<>(nodes.stream().map(SimulatedNode::getNodeId).toList());
    Collections.shuffle(nodeIds, random);
    List<Integer> halfIds = nodeIds.subList(0, nodeIds.size() / 2);
    group
        .getNetwork()
        .setFilter(
            (header, targetId, _) ->
                halfIds.contains(header.nodeId()) == halfIds.contains(targetId));
    group.runFor(2500);
    group.getNetwork().clearFaults();
  }

  private void replaceRandomVoter() {
    Collections.swap(nodes, random.nextInt(nodes.size() - 1), nodes.size() - 1);
  }

  private List<SimulatedNode<CheckedMachine>> listTargetNodes() {
    return nodes.subList(0, nodes.size() - 1);
  }

  private List<Integer> listTargetIds() {
    return listTargetNodes().stream().map(SimulatedNode::getNodeId).toList();
  }

  private Optional<Membership> findMembership() {
    return group.findLeader().map(leader -> leader.getStatus().membership());
  }

  private boolean hasLearner() {
    return findMembership().filter(membership -> !membership.learnerIds().isEmpty()).isPresent();
  }

  private boolean hasReachedTarget() {
    return findMembership()
        .filter(membership -> listTargetIds().containsAll(membership.getNodeIds()))
        .isPresent();
  }

  private void runUntilMembershipChanges(long timeoutMs) {
    Optional<Membership> initialMembership = findMembership();
    long deadlineMs = group.getTimeMs() + timeoutMs;
    while (group.getTimeMs() < deadlineMs && findMembership().equals(initialMembership)) {
      group.runFor(1);
    }
  }
}
