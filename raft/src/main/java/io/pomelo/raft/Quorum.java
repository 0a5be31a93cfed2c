package io.pomelo.raft;

import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import java.util.ArrayDeque;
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
final class Quorum {
  private record Confirmation(long sequence, ReplicatedLog.ConfirmationCallback callback) {}

  private final RaftNode node;
  private final Set<Long> verifiedRestoreIds;
  private final Map<Integer, Replicator> replicators = new LinkedHashMap<>();
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();
  private long lastSequence;
  private long contactTimeMs;

  Quorum(RaftNode node, Set<Long> verifiedRestoreIds) {
    this.node = node;
    this.verifiedRestoreIds = verifiedRestoreIds;
    contactTimeMs = node.getTimeMs();
    updateReplicators();
  }

  /** Makes the replicators match the node's membership. */
  void updateReplicators() {
    List<Integer> peerIds = node.getPeerIds();
    replicators.keySet().retainAll(peerIds);
    for (int peerId : peerIds) {
      replicators.computeIfAbsent(peerId, id -> new Replicator(node, id, () -> ++lastSequence));
    }
  }

  Collection<Replicator> getReplicators() {
    return replicators.values();
  }

  /** Returns null unless {@code nodeId} is a follower that has responded. */
  @Nullable FollowerProgress findProgress(int nodeId) {
    Replicator replicator = replicators.get(nodeId);
    return replicator == null ? null : replicator.getProgress();
  }

  void onPeerDisconnected(int nodeId) {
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

  void confirmLeadership(ReplicatedLog.ConfirmationCallback callback) {
    confirmations.add(new Confirmation(lastSequence + 1, callback));
    replicators.values().forEach(Replicator::scheduleHeartbeat);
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
        node.log.getDurable().endPosition(), FollowerProgress::getDurablePosition);
  }

  void measureDiskLag(CommitLatency commitLatency) {
    for (Replicator replicator : replicators.values()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null) {
        progress.measureDiskLag(commitLatency);
      }
    }
  }

  long computeWallTimeMs() {
    return computeMajorityValue(
        node.environment.clock().getWallTimeMs(), FollowerProgress::getWallTimeMs);
  }

  /** See {@link ReplicatedLog#getFollowerBacklogDelayMs}. */
  long computeBacklogDelayMs() {
    return replicators.values().stream()
        .map(Replicator::getProgress)
        .filter(Objects::nonNull)
        .mapToLong(FollowerProgress::getBacklogDelayMs)
        .filter(delayMs -> delayMs != StateMachine.UNKNOWN_DELAY)
        .sorted()
        .limit(node.getMembership().voters().size() / 2)
        .max()
        .orElse(0);
  }

  /** Returns whether every majority includes a follower that has only its disk reserve left. */
  boolean isMajorityDiskFull() {
    int fullCount = 0;
    for (Replicator replicator : replicators.values()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null && progress.isUsingDiskReserve() && progress.isVoter()) {
        fullCount++;
      }
    }
    return 2 * fullCount >= node.getMembership().voters().size();
  }

  /** Returns whether a majority has responded within an election timeout. */
  boolean checkContact() {
    contactTimeMs =
        Math.max(
            contactTimeMs,
            computeMajorityValue(node.getTimeMs(), FollowerProgress::getResponseTimeMs));
    return node.getTimeMs() - contactTimeMs < Timeouts.MAX_ELECTION_MS;
  }

  /** Returns the lowest retained position that a follower needs. */
  long computeCatchUpPosition() {
    long position = node.log.getEndPosition();
    for (Replicator replicator : replicators.values()) {
      if (replicator.getRequiredPosition() >= node.log.getStartPosition()) {
        position = Math.min(position, replicator.getRequiredPosition());
      }
    }
    return Math.min(position, node.log.getDurable().endPosition());
  }

  private long computeMajorityValue(long ownValue, ToLongFunction<FollowerProgress> followerValue) {
    return node.getMembership()
        .computeMajorityValue(
            voter -> {
              if (voter.nodeId() == node.identity.nodeId()) {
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
