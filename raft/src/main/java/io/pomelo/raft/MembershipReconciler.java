package io.pomelo.raft;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.replication.FollowerProgress;
import io.pomelo.raft.replication.Leader;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Changes a leader's membership, one node at a time, until its voters are the target nodes. A node
 * joins as a learner. Once it has caught up, it replaces a surplus voter through a joint
 * membership, or else the leader promotes it.
 */
final class MembershipReconciler {
  private final Replica<?> replica;
  private final int localNodeId;

  /** Empty while there is no target. */
  private List<Integer> targetIds = List.of();

  /** The last membership that needed no change, which makes most polls one comparison. */
  private @Nullable Membership reconciledMembership;

  MembershipReconciler(Replica<?> replica, int localNodeId) {
    this.replica = replica;
    this.localNodeId = localNodeId;
  }

  void setTargetIds(List<Integer> nodeIds) {
    targetIds = List.copyOf(nodeIds);
    reconciledMembership = null;
  }

  /** Call it before the leader's own poll, which promotes learners. */
  @SuppressWarnings("ReferenceEquality") // An equal membership is only checked again.
  void poll(Leader leader, Membership membership) {
    if (membership == reconciledMembership
        || targetIds.isEmpty()
        || !leader.isMembershipCommitted()) {
      return;
    }
    List<Integer> memberIds = membership.getNodeIds();
    List<Integer> surplusIds = memberIds.stream().filter(id -> !targetIds.contains(id)).toList();
    List<Integer> absentIds = targetIds.stream().filter(id -> !memberIds.contains(id)).toList();
    if (surplusIds.isEmpty() && absentIds.isEmpty()) {
      reconciledMembership = membership;
    } else if (surplusIds.contains(localNodeId) && tryTransferLeadership(leader)) {
      // Clients and groups look for a leader among the target nodes only.
      return;
    } else if (!absentIds.isEmpty()) {
      replica.addNode(absentIds.getFirst());
    } else if (!tryReplaceVoter(leader, membership)) {
      surplusIds.stream()
          .filter(nodeId -> isRemovable(nodeId, leader, membership))
          .findFirst()
          .ifPresent(replica::removeNode);
    }
  }

  private boolean tryTransferLeadership(Leader leader) {
    return targetIds.stream()
        .anyMatch(nodeId -> leader.transferLeadership(nodeId, "it is leaving the group"));
  }

  /**
   * Two single changes would pass through two voters or four, where one failure beside that of the
   * replaced voter stops a group of three. The joint membership has the majorities of both.
   */
  private boolean tryReplaceVoter(Leader leader, Membership membership) {
    Optional<Integer> successorId = findSuccessorId(leader, membership);
    if (replica.getFormatVersion() < FormatVersion.V5
        || membership.voters().size() != targetIds.size()
        || successorId.isEmpty()) {
      return false;
    }
    // A target node is no voter yet, so one of the voters is surplus.
    int oldNodeId =
        membership.getVoterIds().stream()
            .filter(nodeId -> !targetIds.contains(nodeId))
            .min(
                Comparator.comparing((Integer nodeId) -> isStoringEntries(nodeId, leader))
                    .thenComparing(nodeId -> nodeId == localNodeId))
            .orElseThrow();
    FollowerProgress successor =
        Objects.requireNonNull(leader.getQuorum().findProgress(successorId.get()));
    return leader.changeMembership(membership.beginReplacement(oldNodeId, successor.getVoter()));
  }

  private Optional<Integer> findSuccessorId(Leader leader, Membership membership) {
    return membership.learnerIds().stream()
        .filter(targetIds::contains)
        .filter(leader::isPromotable)
        .findFirst();
  }

  /**
   * Below format version 5, a voter that is silent or stores nothing leaves just before its
   * successor is promoted. In the other order, a group of three would need three of four voters,
   * and the successor's failure would stop it for good.
   */
  private boolean isRemovable(int nodeId, Leader leader, Membership membership) {
    if (membership.learnerIds().contains(nodeId)) {
      return true;
    }
    List<Integer> remainingIds = membership.removeNode(nodeId).getVoterIds();
    long responsiveCount = remainingIds.stream().filter(id -> isResponsive(id, leader)).count();
    if (2 * responsiveCount <= remainingIds.size()) {
      return false;
    }
    return remainingIds.size() >= targetIds.size()
        || (remainingIds.size() == targetIds.size() - 1
            && !isStoringEntries(nodeId, leader)
            && findSuccessorId(leader, membership).isPresent());
  }

  /** A follower with a stalled disk still answers heartbeats, but counts toward no commit. */
  private boolean isStoringEntries(int nodeId, Leader leader) {
    FollowerProgress progress = leader.getQuorum().findProgress(nodeId);
    return isResponsive(nodeId, leader) && (progress == null || progress.isCaughtUp());
  }

  private boolean isResponsive(int nodeId, Leader leader) {
    FollowerProgress progress = leader.getQuorum().findProgress(nodeId);
    return nodeId == localNodeId
        || (progress != null
            && progress.isVoter()
            && leader.getQuorum().getSilenceMs(nodeId) < RaftTimeouts.MAX_ELECTION_MS);
  }
}
