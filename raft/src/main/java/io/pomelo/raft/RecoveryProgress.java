package io.pomelo.raft;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.repair.Repairer;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;

/** Tracks whether a replica has caught up after a start or a rebuild. */
final class RecoveryProgress {
  private final ReplicaContext context;
  private final CommitLog log;
  private final GroupView group;
  private final LogPositions positions;
  private final RaftNode node;
  private final RegionRole region;
  private final Repairer repairer;
  private final Leadership leadership;

  /**
   * The position that apply must reach, after a start or a rebuild, before the replica answers
   * requests.
   */
  private long recoveryEndPosition = Long.MAX_VALUE;

  /** Whether this process has run on an empty, restored or damaged state. */
  private boolean hasLostState;

  RecoveryProgress(
      ReplicaContext context,
      CommitLog log,
      GroupView group,
      LogPositions positions,
      RaftNode node,
      RegionRole region,
      Repairer repairer,
      Leadership leadership) {
    this.context = context;
    this.log = log;
    this.group = group;
    this.positions = positions;
    this.node = node;
    this.region = region;
    this.repairer = repairer;
    this.leadership = leadership;
  }

  void updateRecoveryEnd() {
    if (node.isLearner() || !repairer.isRecovered()) {
      hasLostState = true;
      recoveryEndPosition = Long.MAX_VALUE;
    } else if (isLeaderKnown()) {
      // The minimum fixes the position at the first contact, and follows a truncation.
      recoveryEndPosition =
          Math.min(
              recoveryEndPosition,
              Math.max(positions.getGroupCommitPosition(), log.getEndPosition()));
    }
  }

  boolean isRecovering(long appliedPosition) {
    if (group.isStandby()) {
      return !region.hasCompleteState();
    }
    // Without a leader nothing can be replayed, and the checkpoint is the best state there is.
    boolean mustCatchUp =
        hasLostState || isLeaderKnown() || context.getTimeMs() < RaftTimeouts.FIRST_LEADER_MS;
    return !leadership.isLeader()
        && (node.isLearner() || (appliedPosition < recoveryEndPosition && mustCatchUp));
  }

  boolean isLeaderKnown() {
    return group.getLeaderId() != GroupView.NO_NODE;
  }
}
