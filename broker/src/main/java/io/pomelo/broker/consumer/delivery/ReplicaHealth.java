package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides whether this replica is current enough to serve consumers. */
public final class ReplicaHealth {
  private static final long MAX_LAG_MS = 800;
  private static final long MAX_LAG_BYTES = 256L << 20;

  /** A new stream may replace a working one, so it needs a replica that is closer to its leader. */
  private static final long MAX_NEW_STREAM_LAG_MS = 250;

  private final ReplicatedLog log;
  private final Dispatcher dispatcher;
  private final RecordIds recordIds;

  // Bytes alone miss a stalled disk under light traffic, so lag is also measured as the time that
  // apply takes to reach a sampled commit position.
  private long sampledCommitPosition;
  private long sampleNanos;
  private boolean isSampleOverdue;

  /** False for a sample that was taken without leader contact, when the lag is unknown. */
  private boolean isSampleValid;

  private boolean isCaughtUp;

  public ReplicaHealth(BrokerContext context) {
    log = context.log();
    dispatcher = context.dispatcher();
    recordIds = context.recordIds();
    sampleNanos = context.clock().getMonotonicNanos();
  }

  /** Updates the lag measurement; call it several times a second. */
  void measureLag(long nowNanos) {
    long lagBytes = log.getApplyLagBytes();
    isSampleOverdue =
        lagBytes > 0 && nowNanos - sampleNanos > TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MS);
    boolean hasContact = log.hasRecentLeaderContact();
    boolean isSampleRecent =
        nowNanos - sampleNanos <= TimeUnit.MILLISECONDS.toNanos(MAX_NEW_STREAM_LAG_MS);
    boolean isSampleReached =
        lagBytes == 0 || dispatcher.getCommandPosition() >= sampledCommitPosition;
    isCaughtUp = hasContact && isSampleValid && isSampleRecent && (isCaughtUp || isSampleReached);
    if (isSampleReached) {
      isSampleValid = hasContact;
      sampledCommitPosition = dispatcher.getCommandPosition() + lagBytes;
      sampleNanos = nowNanos;
    }
  }

  /** Returns why consumers should use another replica, or null if they can use this one. */
  @Nullable String findUnavailabilityReason() {
    if (recordIds.isRestorePending()) {
      return "the group was restored, and has yet to reset its consumers";
    }
    if (log.isLeader()) {
      return null;
    }
    if (!log.hasRecentLeaderContact()) {
      return "the replica has lost contact with its leader";
    }
    long lagBytes = log.getApplyLagBytes();
    return isSampleOverdue || lagBytes > MAX_LAG_BYTES
        ? "the replica lags its leader by more than %d ms or %d bytes (%d bytes are unapplied)"
            .formatted(MAX_LAG_MS, MAX_LAG_BYTES, lagBytes)
        : null;
  }

  void checkAvailabilityForNewStream() {
    checkAvailability();
    long lagBytes = log.getApplyLagBytes();
    if (!log.isLeader() && !isCaughtUp && lagBytes > 0) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica is catching up with its leader (" + lagBytes + " bytes are unapplied)");
    }
  }

  void checkAvailability() {
    String reason = findUnavailabilityReason();
    if (reason != null) {
      throw new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, reason);
    }
  }
}
