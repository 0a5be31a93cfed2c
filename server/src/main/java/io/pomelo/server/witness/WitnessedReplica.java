package io.pomelo.server.witness;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.raft.Replica;
import org.jspecify.annotations.Nullable;

/**
 * A replica as its witnesses see it. Raft compares terms and positions, which a group that was
 * rolled back can repeat. Record ids do not repeat, so they are compared too.
 */
final class WitnessedReplica {
  private record Report(ObservedCommit commit, String witnessName) {}

  private final Replica<?> replica;

  /** The newest report that the replica has not applied far enough to check. */
  private @Nullable Report uncheckedReport;

  WitnessedReplica(Replica<?> replica) {
    this.replica = replica;
  }

  boolean isLeader() {
    return replica.isLeader();
  }

  ObservedCommit getStoredCommit() {
    CommitPoint point = replica.getStoredCommit();
    long position = Math.min(point.endPosition(), replica.getAppliedPosition()) - 1;
    return new ObservedCommit(
        point,
        position >= 0 && replica.getStateMachine() instanceof Broker broker
            ? broker.getRecordIds().toId(position)
            : 0);
  }

  /** Reports what this replica's own directory has stored, before the first poll. */
  void checkStoredCommit(ObservedCommit commit, String witnessName) {
    replica.checkStoredCommit(commit.point(), witnessName);
    recordId(new Report(commit, witnessName));
  }

  void recordCommit(ObservedCommit commit, String witnessName) {
    replica.recordWitnessedCommit(commit.point(), witnessName);
    recordId(new Report(commit, witnessName));
  }

  void poll() {
    if (uncheckedReport != null && tryCheckReport(uncheckedReport)) {
      uncheckedReport = null;
    }
  }

  private void recordId(Report report) {
    if (report.commit().recordId() != 0 && replica.getStateMachine() instanceof Broker broker) {
      broker.getRecordIds().recordWitnessedId(report.commit().recordId());
      if (!tryCheckReport(report)
          && (uncheckedReport == null || report.commit().isNewerThan(uncheckedReport.commit()))) {
        uncheckedReport = report;
      }
    }
  }

  private boolean tryCheckReport(Report report) {
    CommitPoint point = report.commit().point();
    if (replica.getAppliedPosition() < point.endPosition()) {
      return false;
    }
    if (replica.getStateMachine() instanceof Broker broker
        && broker.getRecordIds().toPosition(report.commit().recordId()) >= point.endPosition()) {
      replica.recordLostCommit(point, report.witnessName());
    }
    return true;
  }
}
