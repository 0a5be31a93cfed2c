package io.pomelo.raft;

import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Lists the problems of a replica and, on a leader, those of its followers. */
final class ReplicaDiagnosis {
  private final RaftNode node;
  private final List<HealthIssue> issues;

  ReplicaDiagnosis(RaftNode node, List<HealthIssue> issues) {
    this.node = node;
    this.issues = issues;
  }

  void collectIssues(ReplicaStatus status, boolean isRecovering, boolean hasDamage) {
    if (status.role() == Role.LEARNER || isRecovering) {
      addIssue(
          HealthCause.REPLICA_RECOVERING,
          "is catching up, at position "
              + status.appliedPosition()
              + " of "
              + node.getGroupCommitPosition());
    }
    if (node.getRoleState().getLeaderId() == RaftNode.NO_NODE
        && node.witnessedCommits.isMissingFrom(node.log.getLast())) {
      addIssue(
          HealthCause.REPLICA_RECOVERING,
          node.witnessedCommits.describeMissingCommit() + "; start the group's other nodes");
    }
    node.divergenceDetector
        .describeDivergences()
        .forEach(description -> addIssue(HealthCause.LOG_DIVERGED, description));
    node.witnessedCommits
        .describeRecentLoss()
        .ifPresent(description -> addIssue(HealthCause.DATA_LOST, description));
    if (hasDamage) {
      addIssue(HealthCause.DATA_DAMAGED, "is repairing damaged files from its peers; see its log");
    }
    if (node.isDiskStalled()) {
      addIssue(
          HealthCause.DISK_STALLED,
          "has waited "
              + TimeUnit.NANOSECONDS.toMillis(node.log.getWriteStallNanos())
              + " ms for a log write");
    }
    if (node.isDiskFull()) {
      addIssue(
          HealthCause.DISK_FULL,
          "has " + (node.log.getUsableDiskBytes() >> 20) + " MiB of free disk space");
    }
    if (node.getRoleState() instanceof Leader leader) {
      node.getPeerIds().forEach(followerId -> checkFollower(leader, followerId));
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
    issues.add(new HealthIssue(cause, node.name + " " + description));
  }
}
