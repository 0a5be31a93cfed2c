package io.pomelo.raft;

import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.replication.FollowerProgress;
import io.pomelo.raft.replication.Leader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes a leader's membership, one node at a time, until its voters are the target nodes. A node
 * joins as a learner, which the leader promotes once it has caught up. Only then does another
 * leave.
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
    } else {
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
   * A voter that is silent or stores nothing leaves just before its successor is promoted. In the
   * other order, a group of three would need three of four voters, and the successor's failure
   * would stop it for good.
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
            && membership.learnerIds().stream()
                .filter(targetIds::contains)
                .anyMatch(leader::isPromotable));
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
