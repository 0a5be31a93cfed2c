package io.pomelo.raft.machine;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.OptionalLong;

/** A replica, as its state machine sees it. */
public interface ReplicatedLog {
  /** Receives the outcome of {@link #confirmLeadership}. */
  @FunctionalInterface
  interface ConfirmationCallback {
    void onCompleted(boolean confirmed);
  }

  /** Returns true between onLeadershipGained and onLeadershipLost. */
  boolean isLeader();

  /**
   * Returns, on the leader, a number that rises when the group may have lost committed entries, as
   * when all its replicas were restored from backups. It starts at 0.
   */
  default long getRestoreGeneration() {
    return 0;
  }

  /** Returns the node to redirect clients to, or -1 if none is known. */
  int getLeaderId();

  /**
   * Copies a command into the next entry, without moving the indexes of {@code body}. Only a leader
   * may call this. Commands are applied in proposal order, never from within this call.
   *
   * @param commandType from 0 to 253
   * @return the position that {@link StateMachine#apply} will receive, unless leadership is lost
   */
  long propose(int commandType, ByteBuf body);

  /**
   * Returns the group's {@link io.pomelo.protocol.FormatVersion} as of the last applied command, so
   * apply may depend on it. A command may be applied at a higher version than it was proposed at.
   */
  int getFormatVersion();

  /** Reports the application messages in a proposal, by whose rate the leader paces its commits. */
  default void recordProposedMessages(int messageCount) {}

  /**
   * Returns the minimum time between two entries; 0 unless this replica leads a busy group. It is
   * not replicated, so no replicated state may depend on it.
   */
  default long getCommitIntervalNanos() {
    return 0;
  }

  /**
   * Returns the share of their longest intervals, from 0 to 1, by which deliveries and batches
   * wait. It is 0 unless the node lacks CPU time or its network is slow, and is not replicated.
   */
  default double getPacingShare() {
    return 0;
  }

  /** Returns the bytes proposed and not yet applied, for admission control on the leader. */
  long getUnappliedBytes();

  /**
   * Returns, on the leader, the latest time that the wall clocks of a majority have passed, or
   * Long.MIN_VALUE if too few clocks are known. The value may decrease.
   */
  long getMajorityWallTimeMs();

  /** Returns {@link ClockReadings#UNKNOWN} unless this replica leads. */
  default ClockReadings getClockReadings() {
    return ClockReadings.UNKNOWN;
  }

  /**
   * Returns whether this replica has learned the group's time since its start, and so can choose
   * between two clocks.
   */
  default boolean isLogClockConfirmed() {
    return true;
  }

  /** Returns whether this replica leads, or has heard from its leader within the last second. */
  boolean hasRecentLeaderContact();

  /**
   * Returns whether the replica has yet to catch up after a start or a rebuild, so that no request
   * may be answered from its state. A replica with an intact disk stops waiting if its group has no
   * leader.
   */
  boolean isRecovering();

  /** Returns the bytes that the leader has committed and this replica has not applied. */
  long getApplyLagBytes();

  /** Returns the end of the entries whose commands have all been applied. */
  long getAppliedPosition();

  /**
   * Returns, on the leader, the highest {@link StateMachine#getBacklogDelayMs} among the fastest
   * followers that form a majority with it. Followers without a current report do not count.
   */
  long getFollowerBacklogDelayMs();

  /**
   * Returns the disk space of the retained checkpoints and the next, without the files that they
   * reference.
   */
  long getCheckpointBytes();

  /**
   * Returns, on the leader, whether every majority that can commit includes a follower whose disk
   * is full.
   */
  boolean isMajorityDiskFull();

  /**
   * Returns, on the leader, the highest {@link DiskStatus#capacityBytes} that a majority may have.
   * A voter without a current report counts as Long.MAX_VALUE.
   */
  default long getMajorityCapacityBytes() {
    return 0;
  }

  /**
   * Returns, on the leader, the end of the entries that a majority of the standby region has
   * stored, or Long.MAX_VALUE without such a region. It is not replicated.
   */
  default long getStandbyPosition() {
    return Long.MAX_VALUE;
  }

  /** Returns, on the leader, an upper bound on the age of the entries beyond that position. */
  default long getStandbyLagMs() {
    return 0;
  }

  /**
   * Returns, on the leader, the voters and learners that are not known to have stored the command
   * at {@code position}. It is not replicated.
   */
  default List<Integer> listMembersLacking(long position) {
    return List.of();
  }

  /** Reports whether a majority still followed this leader at some time after this call. */
  void confirmLeadership(ConfirmationCallback callback);

  /** Like {@link #confirmLeadership}, and the majority records a renewal of the lease. */
  default void confirmRenewal(long leaseId, ConfirmationCallback callback) {
    confirmLeadership(callback);
  }

  /** Records a renewal that is a command. Every replica calls this when it applies the command. */
  default void recordAppliedRenewal(long leaseId) {}

  /**
   * Returns, on a new leader, a time during which no leader has renewed the lease. It is empty if
   * the last renewal is unknown, or older than a usual failover.
   */
  default OptionalLong findRenewalAgeNanos(long leaseId) {
    return OptionalLong.empty();
  }
}
