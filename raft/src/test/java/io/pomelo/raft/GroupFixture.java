package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.raft.state.EntryPayload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A simulated group of {@link CheckedMachine}s, with a load generator. */
final class GroupFixture {
  final List<CheckedMachine.AppliedCommand> history = new ArrayList<>();
  final SimulatedGroup<CheckedMachine> group;

  /** By lease id, the time at which its last confirmed renewal began. */
  private final Map<Long, Long> renewalNanos = new HashMap<>();

  private long newestConfirmedTerm;
  private boolean isLoadEnabled = true;

  GroupFixture(long seed, int voterCount) {
    group =
        new SimulatedGroup<>(
            seed,
            voterCount,
            SimulatedGroup.SMALL_OPTIONS,
            environment ->
                (log, checkpoint, reader, retention, directory) ->
                    new CheckedMachine(
                        history, this::checkDurability, environment, checkpoint, directory));
    group.setStepListener(this::generateLoad);
  }

  void setLoadEnabled(boolean isLoadEnabled) {
    this.isLoadEnabled = isLoadEnabled;
  }

  /**
   * A newly applied command must be synced on a majority, or on both majorities of a joint
   * membership. A node that is down may have it.
   */
  private void checkDurability(long position) {
    List<SimulatedNode<CheckedMachine>> startedNodes =
        group.getNodes().stream().filter(SimulatedNode::isStarted).toList();
    List<Integer> unsyncedIds =
        startedNodes.stream()
            .filter(node -> node.getStatus().durablePosition() < position)
            .map(SimulatedNode::getNodeId)
            .toList();
    assertThat(startedNodes)
        .extracting(node -> node.getStatus().membership())
        .as("memberships while nodes %s have not synced position %d", unsyncedIds, position)
        .anyMatch(membership -> hasMajorityWithout(membership, unsyncedIds));
  }

  private static boolean hasMajorityWithout(Membership membership, List<Integer> excludedIds) {
    Membership.Replacement replacement = membership.replacement();
    if (replacement != null) {
      return hasMajorityWithout(membership.removeNode(replacement.oldNodeId()), excludedIds)
          && hasMajorityWithout(membership.removeNode(replacement.newNodeId()), excludedIds);
    }
    List<Integer> voterIds = membership.getVoterIds();
    return voterIds.stream().filter(id -> !excludedIds.contains(id)).count() > voterIds.size() / 2;
  }

  /** Proposes on every node that believes it leads, so deposed leaders create conflicts. */
  void generateLoad() {
    group.findLeader().ifPresent(this::checkRenewalAges);
    RandomGenerator random = group.getRandom();
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      if (isLoadEnabled
          && node.isRunning()
          && node.getReplica().isLeader()
          && random.nextInt(8) == 0) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
          byte[] body = new byte[random.nextInt(random.nextInt(20) == 0 ? 12_000 : 200)];
          random.nextBytes(body);
          node.getReplica()
              .getLog()
              .propose(random.nextInt(EntryPayload.HAND_OVER), Unpooled.wrappedBuffer(body));
        }
        if (random.nextInt(10) == 0) {
          checkLeadershipConfirmation(node);
        }
      }
    }
  }

  /** A leader must not be confirmed if a later one existed at the time of the request. */
  private void checkLeadershipConfirmation(SimulatedNode<CheckedMachine> node) {
    long newestTerm = group.findLeader().orElseThrow().getStatus().term();
    long term = node.getStatus().term();
    long leaseId = history.size() % 8;
    long startNanos = node.getMonotonicNanos();
    node.getReplica()
        .getLog()
        .confirmRenewal(
            leaseId,
            isConfirmed -> {
              assertThat(isConfirmed && term < newestTerm)
                  .as("term %d confirmed after term %d began", term, newestTerm)
                  .isFalse();
              if (isConfirmed) {
                renewalNanos.merge(leaseId, startNanos, Math::max);
                newestConfirmedTerm = Math.max(newestConfirmedTerm, term);
              }
            });
  }

  /** A leader that overestimated the age of a renewal would end a lease early. */
  private void checkRenewalAges(SimulatedNode<CheckedMachine> leader) {
    if (leader.getStatus().term() < newestConfirmedTerm) {
      return;
    }
    renewalNanos.forEach(
        (leaseId, startNanos) -> {
          long ageNanos = leader.getReplica().getLog().findRenewalAgeNanos(leaseId).orElse(0);
          if (ageNanos > leader.getMonotonicNanos() - startNanos) {
            throw new AssertionError(
                "node " + leader.getNodeId() + " has missed a renewal of lease " + leaseId);
          }
        });
  }

  /** Waits until {@code commandCount} further commands are applied. */
  void awaitCommands(int commandCount) {
    int expectedCount = history.size() + commandCount;
    group.runUntil(
        expectedCount + " commands are applied", 30_000, () -> history.size() >= expectedCount);
  }

  /** Waits until a node other than {@code oldLeader} leads, and returns the time that took. */
  long awaitOtherLeader(SimulatedNode<CheckedMachine> oldLeader, long timeoutMs) {
    return group.runUntil(
        "another node leads",
        timeoutMs,
        () -> group.findLeader().filter(leader -> !leader.equals(oldLeader)).isPresent());
  }

  void assertNoLeaderFor(long durationMs) {
    group.runWhileChecking("no node leads", durationMs, () -> group.findLeader().isEmpty());
  }

  void assertLeaderStableFor(SimulatedNode<CheckedMachine> leader, long durationMs) {
    group.runWhileChecking(
        "the leader is unchanged", durationMs, () -> leader.getReplica().isLeader());
  }

  /** Checks that the group commits, and that all nodes become voters with the whole history. */
  void assertConvergence() {
    assertConvergence(group.getNodes());
  }

  void assertConvergence(List<SimulatedNode<CheckedMachine>> members) {
    setLoadEnabled(true);
    awaitCommands(10);
    group.runUntil("all members vote", 30_000, () -> members.stream().allMatch(this::isVoting));
    setLoadEnabled(false);
    group.runUntil(
        "all members have applied the whole log",
        30_000,
        () -> members.stream().allMatch(this::hasAppliedAll));
    for (SimulatedNode<CheckedMachine> member : members) {
      assertThat(member.getStatus().startPosition())
          .isLessThanOrEqualTo(member.getMachine().getRetainedPosition());
    }
    setLoadEnabled(true);
  }

  /** Returns whether {@code node} is complete, and a voter in the current leader's membership. */
  boolean isVoting(SimulatedNode<CheckedMachine> node) {
    return node.isRunning()
        && node.getReplica().getLog().hasRecentLeaderContact()
        && group
            .findLeader()
            .filter(leader -> leader.getStatus().membership().voters().contains(node.getVoter()))
            .isPresent();
  }

  private boolean hasAppliedAll(SimulatedNode<CheckedMachine> node) {
    ReplicaStatus status = node.getStatus();
    return isVoting(node)
        && node.getMachine().getAppliedCount() == history.size()
        && status.appliedPosition() == status.endPosition();
  }

  /** Returns the segment file that holds log position {@code position}. */
  static Path getSegmentFile(long position) {
    return SimulatedNode.DIRECTORY
        .resolve("log")
        .resolve(String.format(Locale.ROOT, "%020d.log", position - getSegmentOffset(position)));
  }

  static long getSegmentOffset(long position) {
    return position % SimulatedGroup.SMALL_OPTIONS.log().segmentSize();
  }

  static void flipLogBit(SimulatedNode<CheckedMachine> node, long position) throws IOException {
    node.getFileSystem().flipBit(getSegmentFile(position), getSegmentOffset(position));
  }
}
