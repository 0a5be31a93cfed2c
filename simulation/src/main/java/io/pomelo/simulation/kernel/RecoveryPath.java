package io.pomelo.simulation.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recovery and maintenance paths that runs should reach. Most are recognized by a part of their
 * log statement; a test fails if a statement's text changes so that its path is no longer counted.
 */
public enum RecoveryPath {
  ELECTION_STARTED("starts an election"),
  ELECTION_WON("leads term"),
  LEADER_STEPPED_DOWN("steps down in term"),
  MEMBERSHIP_CHANGED("changes the group"),
  LOG_RESTARTED("needs a snapshot: its log ends"),
  SNAPSHOT_REQUESTED("fetches the checkpoint"),
  SNAPSHOT_INSTALLED("installed the checkpoint"),
  SNAPSHOT_RESTARTED("restarts its snapshot transfer"),
  OLD_DISK_REPORTED_BY_PEER("has an old copy of its data"),
  OLD_DISK_CAUGHT_UP("caught up after a restore"),
  LOG_END_RECOVERED("ends at unwritten or torn space"),
  MIRRORED_COPY_IGNORED("Ignoring one of two copies"),
  DAMAGED_LOG_REFETCHED("must be fetched from a peer"),
  DAMAGED_CHECKPOINT_DISCARDED("Discarding checkpoint"),
  VOTE_OR_MARKER_LOST("catches up before it votes"),
  CONSUMER_READ_FAILED("Cannot read messages for a consumer"),
  CLOCK_SKEW_DETECTED("detects clock skew"),
  TIMERS_PURGED("Purged the dead timers"),
  TIMER_BODIES_RESTORED("pages of timer bodies from"),
  LOG_COMPACTED("Compaction took"),
  DAMAGED_STATE_REBUILT("because its leader has deleted the data"),
  DAMAGED_STATE_DISCARDED("Rebuilding the state"),
  DAMAGE_FOUND_BY_SCRUB("has found damage"),
  DAMAGE_REPAIRED("has completed repair"),
  DAMAGED_JOURNAL_RECOVERED("repeats the recovery"),
  DISK_SPACE_REGAINED("has space again"),
  DELIVERY_STREAM_MOVED("Leaving the delivery stream"),
  CONSUMER_LEASE_EXPIRED("The lease of a member"),
  CHECKPOINT_PUBLISHED,
  SEGMENT_RECYCLED,
  INDEX_FILE_WRITTEN,
  INDEX_FILE_READ,
  SCHEDULE_FILE_WRITTEN,
  SCHEDULE_FILE_READ,
  CRASH_AT_IO_CALL,
  CRASH_DURING_RECOVERY,
  STOPPED_BY_IO_ERROR,

  ERASED_AFTER_REFUSED_START,
  SEND_ACKNOWLEDGED,
  SEND_REFUSED,
  SEND_REFUSED_BY_QUOTA,
  SEND_OUTCOME_UNKNOWN,
  TRANSACTION_CHECKED,
  OPPOSITE_DECISION_REFUSED,
  TIMER_CANCELLED,
  TIMER_DELIVERED,
  DISTANT_TIMER_DELIVERED,
  MESSAGE_REDELIVERED,
  QUEUE_LOCK_EXPIRED,
  UNLOCKED_COMMIT_IGNORED,
  TOPIC_ALTERED,
  TOPIC_RECREATED,
  SUBSCRIPTION_RESET,
  DEAD_LETTER_ADDED,
  DEAD_LETTER_RESOLVED,
  UPGRADED_DURING_FAULTS,
  CLUSTER_RESTORED,
  CLUSTER_ROLLED_BACK_WITHOUT_WITNESS,
  STALE_COMMIT_REJECTED;

  private static final List<RecoveryPath> PATHS = List.of(values());

  private final @Nullable String logText;

  RecoveryPath() {
    this.logText = null;
  }

  RecoveryPath(String logText) {
    this.logText = logText;
  }

  /** Returns whether the path repairs synced data, which no crash may damage. */
  public boolean isRepair() {
    return this == DAMAGED_LOG_REFETCHED
        || this == DAMAGED_CHECKPOINT_DISCARDED
        || this == DAMAGED_STATE_REBUILT
        || this == DAMAGED_STATE_DISCARDED
        || this == DAMAGE_FOUND_BY_SCRUB
        || this == DAMAGE_REPAIRED
        || this == VOTE_OR_MARKER_LOST
        || this == DAMAGED_JOURNAL_RECOVERED;
  }

  static @Nullable RecoveryPath findByLogTemplate(String template) {
    for (RecoveryPath path : PATHS) {
      if (path.logText != null && template.contains(path.logText)) {
        return path;
      }
    }
    return null;
  }
}
