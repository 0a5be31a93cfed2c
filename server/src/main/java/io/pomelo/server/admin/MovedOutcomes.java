package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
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

  /** Returns the cancelled timers that have fired in the cluster. */
  static List<GroupAdoption.Omission> repeatCancellations(
      ExcludedGroup group, ClusterRecords records, Producer producer) throws IOException {
    List<GroupAdoption.Omission> omissions = new ArrayList<>();
    group.readCancelledTimers(
        timer -> {
          String handle = timer.findTimerHandle();
          if (handle != null
              && records.hasRecord(timer, group.getGroupId())
              && producer.cancelTimer(handle) != CancelResult.CANCELLED) {
            omissions.add(timer.toOmission("it was cancelled, and has fired in the cluster"));
          }
        });
    return omissions;
  }

  /** Commits the cluster's copy of {@code record} if only the adopted group has committed it. */
  static void repeatCommit(StoredRecord record, AdminClient admin) {
    if (record.found().state() != MessageState.HALF
        && MessageRecord.hasFlag(record.getRecord(), 0, MessageRecord.FLAG_TRANSACTIONAL)) {
      MessageDetails copy = admin.getMessages().getMessage(record.id().toString());
      if (copy.state() == MessageState.HALF) {
        admin.commitTransaction(Objects.requireNonNull(copy.transactionId()));
      }
    }
  }
}
