package io.pomelo.raft;

import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.replication.ClockSkewMonitor;
import io.pomelo.raft.replication.FollowerProgress;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.rollback.DivergenceDetector;
import io.pomelo.raft.rollback.LogComparison;
import io.pomelo.raft.rollback.SupersededNodeDetector;
import io.pomelo.raft.rollback.WitnessedCommits;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Lists the problems of a replica and, on a leader, those of its followers. */
final class ReplicaDiagnosis {
  private final ReplicaContext context;
  private final CommitLog log;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final RoleTransitions roles;
  private final WitnessedCommits witnessedCommits;
  private final DivergenceDetector divergenceDetector;
  private final LogComparison logComparison;
  private final SupersededNodeDetector supersededNodes;
  private final List<HealthIssue> issues;

  ReplicaDiagnosis(
      ReplicaContext context,
      CommitLog log,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      RoleTransitions roles,
      WitnessedCommits witnessedCommits,
      DivergenceDetector divergenceDetector,
      LogComparison logComparison,
      SupersededNodeDetector supersededNodes,
      List<HealthIssue> issues) {
    this.context = context;
    this.log = log;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.roles = roles;
    this.witnessedCommits = witnessedCommits;
    this.divergenceDetector = divergenceDetector;
    this.logComparison = logComparison;
    this.supersededNodes = supersededNodes;
    this.issues = issues;
  }

  void collectIssues(
      ReplicaStatus status, boolean isRecovering, boolean isVerifying, boolean hasDamage) {
    if (!group.isStandby() && (status.role() == Role.LEARNER || isRecovering)) {
      addIssue(
          HealthCause.REPLICA_RECOVERING,
          "is catching up, at position "
              + status.appliedPosition()
              + " of "
              + positions.getGroupCommitPosition());
    } else if (isVerifying) {
      addIssue(HealthCause.REPLICA_RECOVERING, "is verifying the files of its snapshot");
    }
    if (group.getLeaderId() == GroupView.NO_NODE && witnessedCommits.isMissingFrom(log.getLast())) {
      addIssue(
          HealthCause.REPLICA_RECOVERING,
          witnessedCommits.describeMissingCommit()
              + "; start the group's other nodes, or accept the loss with 'pomelo cluster promote-survivor'");
    }
    divergenceDetector
        .describeDivergences()
        .forEach(description -> addIssue(HealthCause.LOG_DIVERGED, description));
    logComparison.findHealthIssue().ifPresent(issues::add);
    supersededNodes
        .describeNodes()
        .forEach(description -> addIssue(HealthCause.LOG_DIVERGED, description));
    witnessedCommits
        .describeRecentLoss()
        .ifPresent(description -> addIssue(HealthCause.DATA_LOST, description));
    if (hasDamage) {
      addIssue(HealthCause.DATA_DAMAGED, "is repairing damaged files from its peers; see its log");
    }
    if (health.isDiskStalled()) {
      addIssue(
          HealthCause.DISK_STALLED,
          "has waited "
              + TimeUnit.NANOSECONDS.toMillis(log.getWriteStallNanos())
              + " ms for a log write");
    }
    if (health.isDiskFull()) {
      addIssue(
          HealthCause.DISK_FULL,
          "has " + (log.getUsableDiskBytes() >> 20) + " MiB of free disk space");
    }
    if (roles.getRoleState() instanceof Leader leader) {
      group.getPeerIds().forEach(followerId -> checkFollower(leader, followerId));
    }
  }

  private void checkFollower(Leader leader, int followerId) {
    FollowerProgress progress = leader.getQuorum().findProgress(followerId);
    if (progress == null || !progress.isCaughtUp()) {
      addIssue(
          HealthCause.REPLICA_LAGGING,
          "has no recent acknowledgement of its log's end from node " + followerId);
    } else if (leader.isClockSkewed(followerId)) {
      addIssue(
          HealthCause.CLOCK_SKEW,
          "has a clock that differs from that of node "
              + followerId
              + " by more than "
              + ClockSkewMonitor.MAX_SKEW_MS
              + " ms");
    }
  }

  private void addIssue(HealthCause cause, String description) {
    issues.add(new HealthIssue(cause, context.name() + " " + description));
  }
}
