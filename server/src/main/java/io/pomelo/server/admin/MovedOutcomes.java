package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.Producer;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.server.admin.ExcludedGroup.StoredRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Gives the records that had moved to an adopted group, and that the restored cluster has too, the
 * outcome which they have in that group.
 */
final class MovedOutcomes {
  private MovedOutcomes() {}

  /** Returns the cancellations that do not hold in the cluster, or that cannot be read. */
  static List<GroupAdoption.Omission> repeatCancellations(
      ExcludedGroup group, ClusterRecords records, AdminClient admin, Producer producer)
      throws IOException {
    List<GroupAdoption.Omission> omissions = new ArrayList<>();
    if (group.getContents().ownershipVersion() == 0) {
      return omissions;
    }
    DecisionReplay replay = new DecisionReplay(group.getClusterId(), admin, records);
    if (!replay.readLog(group, LogFork.ofEntry(0)).isComplete()) {
      omissions.add(
          new GroupAdoption.Omission(
              "earlier cancellations",
              "",
              "",
              "the log of group %d has lost its beginning, so a moved timer that the group has cancelled and purged can still fire in the cluster"
                  .formatted(group.getGroupId())));
    }
    replay.readSchedule(group);
    for (RegionRejoin.Conflict conflict : replay.replayCancellations(producer)) {
      omissions.add(
          new GroupAdoption.Omission(
              conflict.id(),
              "",
              "",
              "the group's decision is '%s', but the cluster's outcome is '%s'"
                  .formatted(conflict.decision(), conflict.outcome())));
    }
    return omissions;
  }

  /**
   * Commits the cluster's copy of {@code record} if only the adopted group has committed it, and
   * returns false if that copy is gone. The log is no proof, since it has refused decisions too.
   */
  static boolean tryRepeatCommit(StoredRecord record, AdminClient admin) throws IOException {
    if (record.found().state() == MessageState.HALF
        || !MessageRecord.hasFlag(record.getRecord(), 0, MessageRecord.FLAG_TRANSACTIONAL)) {
      return true;
    }
    MessageDetails copy = ClusterRecords.findMessage(admin, record.id());
    if (copy != null && copy.state() == MessageState.HALF) {
      admin.commitTransaction(Objects.requireNonNull(copy.transactionId()));
    }
    return copy != null;
  }
}
