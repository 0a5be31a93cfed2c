package io.pomelo.raft.replication;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.machine.ClockReadings;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogClock;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader's replicators, and the facts that follow from a majority of their responses. */
public final class Quorum {
  /** Bounds the size of a request. */
  private static final int MAX_LISTED_LEASES = 1024;

  private record Confirmation(long sequence, ReplicatedLog.ConfirmationCallback callback) {}

  private final ReplicaContext context;
  private final CommitLog log;
  private final GroupView group;
  private final LogPositions positions;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final Set<Long> verifiedRestoreIds;
  private final Map<Integer, Replicator> replicators = new LinkedHashMap<>();
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();

  /** The leases of the pending confirmations, in their order. */
  private final Deque<Long> renewedLeaseIds = new ArrayDeque<>();

  private long lastSequence;
  private long contactTimeMs;

  Quorum(
      ReplicaContext context,
      CommitLog log,
      GroupView group,
      LogPositions positions,
      PeerMessenger messenger,
      RoleTransitions roles,
      Set<Long> verifiedRestoreIds) {
    this.context = context;
    this.log = log;
    this.group = group;
    this.positions = positions;
    this.messenger = messenger;
    this.roles = roles;
    this.verifiedRestoreIds = verifiedRestoreIds;
    contactTimeMs = context.getTimeMs();
    updateReplicators();
  }

  /** Makes the replicators match the node's membership. */
  void updateReplicators() {
    List<Integer> peerIds = group.getPeerIds();
    replicators.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      replicators.computeIfAbsent(
          peerId,
          id ->
              new Replicator(
                  context,
                  log,
                  group,
                  positions,
                  messenger,
                  roles,
                  id,
                  () -> ++lastSequence,
                  this::listRenewedLeaseIds));
    }
  }

  public Collection<Replicator> getReplicators() {
    return replicators.values();
  }

  /** Returns null unless {@code nodeId} is a follower that has responded. */
  public @Nullable FollowerProgress findProgress(int nodeId) {
    Replicator replicator = replicators.get(nodeId);
    return replicator == null ? null : replicator.getProgress();
  }

  /** Returns the end of what a member has stored, or 0 if it has not responded in this term. */
  public long getDurablePosition(int nodeId) {
    if (nodeId == context.identity().nodeId()) {
      return log.getDurable().endPosition();
    }
    FollowerProgress progress = findProgress(nodeId);
    return progress == null ? 0 : progress.getDurablePosition();
  }

  /** Returns how long a follower has not responded in this term, or 0 for another node. */
  public long getSilenceMs(int nodeId) {
    Replicator replicator = replicators.get(nodeId);
    return replicator == null ? 0 : replicator.getSilenceMs();
  }

  public void onPeerDisconnected(int nodeId) {
    Replicator replicator = replicators.get(nodeId);
    if (replicator != null) {
      replicator.onDisconnected();
    }
  }

  void handleResponse(MessageHeader sender, AppendResponse response) {
    Replicator replicator = replicators.get(sender.nodeId());
    FollowerProgress newRun =
        replicator == null ? null : replicator.handleResponse(sender, response);
    if (newRun == null || newRun.isTrusted()) {
      return;
    }
    // A restored follower may have forgotten that it elected a newer leader. It counts once the
    // other voters, or a unanimous election, have ruled that out.
    if (verifiedRestoreIds.contains(sender.restoreId())) {
      newRun.markTrusted();
    } else {
      confirmLeadership(
          isConfirmed -> {
            if (isConfirmed) {
              newRun.markTrusted();
            }
          });
    }
  }

  public void confirmLeadership(ReplicatedLog.ConfirmationCallback callback) {
    confirmations.add(new Confirmation(lastSequence + 1, callback));
    replicators.values().forEach(Replicator::scheduleHeartbeat);
  }

  /** Every request names the lease until then, since any of them may be the one that counts. */
  public void confirmRenewal(long leaseId, ReplicatedLog.ConfirmationCallback callback) {
    group.getLeaseRenewals().recordRenewal(leaseId);
    renewedLeaseIds.add(leaseId);
    confirmLeadership(
        isConfirmed -> {
          renewedLeaseIds.remove();
          callback.onCompleted(isConfirmed);
        });
  }

  private List<Long> listRenewedLeaseIds() {
    if (group.getFormatVersion() < FormatVersion.V4 || renewedLeaseIds.size() > MAX_LISTED_LEASES) {
      return AppendRequest.UNKNOWN_LEASES;
    }
    return renewedLeaseIds.isEmpty() ? List.of() : List.copyOf(renewedLeaseIds);
  }

  void completeConfirmations() {
    // A callback may add a confirmation, which must wait for the next poll.
    for (int count = confirmations.size(); count > 0; count--) {
      if (confirmations.element().sequence()
          > computeMajorityValue(Long.MAX_VALUE, FollowerProgress::getSequence)) {
        return;
      }
      confirmations.remove().callback().onCompleted(true);
    }
  }

  void failConfirmations() {
    while (!confirmations.isEmpty()) {
      confirmations.remove().callback().onCompleted(false);
    }
  }

  long computeDurablePosition() {
    return computeMajorityValue(
        log.getDurable().endPosition(), FollowerProgress::getDurablePosition);
  }

  void measureDiskLag(CommitLatency commitLatency) {
    for (Replicator replicator : replicators.values()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null) {
        progress.measureDiskLag(commitLatency);
      }
    }
  }

  public long computeWallTimeMs() {
    return computeMajorityValue(
        context.environment().clock().getWallTimeMs(), FollowerProgress::getWallTimeMs);
  }

  /**
   * Returns the timestamp for a new entry, and remembers it if a majority's readings support it.
   */
  long advanceLogClock() {
    ClockReadings readings = computeClockReadings();
    long timestampMs = group.getLogClock().chooseTimestampMs(readings);
    if (readings.lowerBoundMs() != LogClock.UNKNOWN_TIME) {
      group.getLogClock().recordTimestamp(timestampMs);
      if (readings.getSpreadMs() == 0) {
        group.getLogClock().confirmTimestamp();
      }
    }
    return timestampMs;
  }

  public ClockReadings computeClockReadings() {
    // Negation reverses the order of the readings, and leaves a missing one at Long.MIN_VALUE.
    long upperBoundMs =
        -computeMajorityValue(
            -context.environment().clock().getWallTimeMs(), progress -> -progress.getWallTimeMs());
    // Readings only expire meanwhile, so a known lower bound implies a known upper one.
    return new ClockReadings(computeWallTimeMs(), upperBoundMs);
  }

  /** See {@link ReplicatedLog#getFollowerBacklogDelayMs}. */
  public long computeBacklogDelayMs() {
    // No stream, because admission asks every millisecond.
    long[] delaysMs = new long[replicators.size()];
    int count = 0;
    for (Replicator replicator : replicators.values()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null && progress.getBacklogDelayMs() != StateMachine.UNKNOWN_DELAY) {
        delaysMs[count++] = progress.getBacklogDelayMs();
      }
    }
    Arrays.sort(delaysMs, 0, count);
    int neededCount = Math.min(count, group.getMembership().voters().size() / 2);
    return neededCount == 0 ? 0 : delaysMs[neededCount - 1];
  }

  /** See {@link ReplicatedLog#getMajorityCapacityBytes}. */
  public long computeCapacityBytes(long ownCapacityBytes) {
    return group
        .getMembership()
        .computeMajorityValue(
            voter -> {
              if (voter.nodeId() == context.identity().nodeId()) {
                return ownCapacityBytes;
              }
              FollowerProgress progress = findProgress(voter.nodeId());
              return progress == null ? Long.MAX_VALUE : progress.getDiskCapacityBytes();
            });
  }

  /**
   * Returns whether every majority that can commit includes a follower that has only its disk
   * reserve left.
   */
  public boolean isMajorityDiskFull() {
    boolean hasFullVoter = false;
    int usableCount = 1;
    for (Replicator replicator : replicators.values()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress == null || !progress.isVoter()) {
        continue;
      }
      if (progress.isUsingDiskReserve()) {
        hasFullVoter = true;
      } else if (!progress.isRebuilding()
          && context.getTimeMs() - progress.getContactTimeMs() < RaftTimeouts.MAX_ELECTION_MS) {
        usableCount++;
      }
    }
    return hasFullVoter && 2 * usableCount <= group.getMembership().voters().size();
  }

  /** Returns when a majority last responded, as of the last {@link #checkContact}. */
  public long getContactTimeMs() {
    return contactTimeMs;
  }

  /** Returns whether a majority has responded within an election timeout. */
  boolean checkContact() {
    contactTimeMs =
        Math.max(
            contactTimeMs,
            computeMajorityValue(context.getTimeMs(), FollowerProgress::getContactTimeMs));
    return context.getTimeMs() - contactTimeMs < RaftTimeouts.MAX_ELECTION_MS;
  }

  /**
   * Returns the lowest retained position that a follower or the standby region needs. A rejoin
   * reads the decisions that were not shipped from there.
   */
  long computeCatchUpPosition() {
    long position = log.getEndPosition();
    long standbyPosition = positions.getStandbyPosition();
    if (standbyPosition == 0 || standbyPosition >= log.getStartPosition()) {
      position = Math.clamp(standbyPosition, log.getStartPosition(), position);
    }
    for (Replicator replicator : replicators.values()) {
      if (replicator.getRequiredPosition() >= log.getStartPosition()) {
        position = Math.min(position, replicator.getRequiredPosition());
      }
    }
    return Math.min(position, log.getDurable().endPosition());
  }

  private long computeMajorityValue(long ownValue, ToLongFunction<FollowerProgress> followerValue) {
    return group
        .getMembership()
        .computeMajorityValue(
            voter -> {
              if (voter.nodeId() == context.identity().nodeId()) {
                return ownValue;
              }
              FollowerProgress progress =
                  Objects.requireNonNull(replicators.get(voter.nodeId())).getProgress();
              return progress != null && progress.isTrusted() && progress.getVoter().equals(voter)
                  ? followerValue.applyAsLong(progress)
                  : Long.MIN_VALUE;
            });
  }
}
