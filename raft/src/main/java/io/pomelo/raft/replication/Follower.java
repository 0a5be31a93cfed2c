package io.pomelo.raft.replication;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleState;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the log of one leader, or waits for one, and campaigns when the wait times out. */
public final class Follower implements RoleState {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

  /** Up to this size, a majority without one voter consists of all the others. */
  private static final int MAX_UNANIMOUS_CONFIRMATION_VOTERS = 4;

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final SlowLinkDetector slowLinkDetector;
  private final int leaderId;
  private long timerStartMs;
  private long electionDeadlineMs;
  private long stickinessDeadlineMs;

  /** The end of the local entries that are known to equal this leader's. */
  private long matchedPosition;

  private long reportedPosition;
  private long lastSequence;
  private long lastRequestTimeMs;
  private long leaderCommitPosition = Long.MAX_VALUE;
  private @Nullable LogPoint conflictHint;
  private boolean isResponseDue;

  public Follower(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      PeerMessenger messenger,
      RoleTransitions roles,
      SlowLinkDetector slowLinkDetector,
      int leaderId,
      long electionTimeoutMs) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.messenger = messenger;
    this.roles = roles;
    this.slowLinkDetector = slowLinkDetector;
    this.leaderId = leaderId;
    electionDeadlineMs = context.getTimeMs() + electionTimeoutMs;
  }

  @Override
  public void restartElectionTimer() {
    timerStartMs = context.getTimeMs();
    electionDeadlineMs =
        context.getTimeMs() + RaftTimeouts.drawElectionMs(context.environment().random());
    stickinessDeadlineMs = context.getTimeMs() + RaftTimeouts.LEADER_STICKINESS_MS;
  }

  public void handleAppend(AppendRequest request) {
    if (request.sequence() <= lastSequence) {
      return;
    }
    lastSequence = request.sequence();
    for (long leaseId : request.renewedLeaseIds()) {
      group.getLeaseRenewals().recordRenewal(leaseId);
    }
    lastRequestTimeMs = context.getTimeMs();
    restartElectionTimer();
    group.recordLeaderContact();
    positions.recordLeaderPositions(request, persistentState.getTerm());
    leaderCommitPosition = request.commitPosition();
    LogPoint previous = request.previous();
    if (!containsEntry(previous.term(), previous.index())) {
      if (previous.endPosition() > request.startPosition()) {
        conflictHint = Objects.requireNonNullElse(log.findTermEnd(previous.term()), log.getStart());
        isResponseDue = true;
        return;
      }
      restartLog(previous);
    }
    conflictHint = null;
    isResponseDue |= request.isResponseRequired();
    matchedPosition =
        Math.max(matchedPosition, appendEntries(previous, request.entries()).endPosition());
    positions.raiseCommitPosition(Math.min(request.commitPosition(), matchedPosition));
    if (persistentState.isRestored()
        && request.completedRestoreId() == persistentState.getRestoreId()) {
      completeRestore();
    }
  }

  /** Entries up to the log's start are committed, so they equal those of every later leader. */
  private boolean containsEntry(long term, long index) {
    return index <= log.getStart().index() || log.getTerm(index) == term;
  }

  private void restartLog(LogPoint leaderStart) {
    LOGGER.info(
        RecoveryEvent.LOG_RESTARTED.getMarker(),
        "{} needs a snapshot: its log ends at position {}, and the leader's starts at {}",
        context.name(),
        log.getEndPosition(),
        leaderStart.endPosition());
    persistentState.beginRebuild(log);
    log.reset(leaderStart, () -> {});
  }

  /**
   * Appends the entries that the log lacks, and returns the point of the last valid one. Entries
   * damaged in transit are dropped; the leader's next request then conflicts, and it resends them.
   */
  private LogPoint appendEntries(LogPoint previous, ByteBuf entries) {
    LogPoint last = previous;
    int lastAppendedOffset = -1;
    for (int offset = entries.readerIndex();
        offset < entries.writerIndex();
        offset += LogEntry.getSize(entries, offset)) {
      if (!LogEntry.isIntact(entries, offset) || !LogEntry.isSuccessor(entries, offset, last)) {
        LOGGER.warn(
            "{} received a damaged entry for position {} from node {}",
            context.name(),
            last.endPosition(),
            leaderId);
        break;
      }
      LogPoint point = LogEntry.getPoint(entries, offset);
      if (!containsEntry(point.term(), point.index())) {
        if (log.getLast().index() > last.index()) {
          truncateAfter(last);
        }
        log.append(entries, offset);
        lastAppendedOffset = offset;
      }
      last = point;
    }
    if (lastAppendedOffset >= 0) {
      group.setMembership(EntryPayload.getMembership(entries, lastAppendedOffset));
      group.getLogClock().recordTimestamp(LogEntry.getTimestampMs(entries, lastAppendedOffset));
      group.getLogClock().confirmTimestamp();
    }
    return last;
  }

  private void truncateAfter(LogPoint point) {
    if (point.endPosition() < positions.getCommitPosition()) {
      throw new IllegalStateException(
          "the log of leader "
              + leaderId
              + " conflicts at position "
              + point.endPosition()
              + ", below commit position "
              + positions.getCommitPosition());
    }
    log.truncateAfter(point);
  }

  /**
   * A leader that knows no commit beyond this log's start has no checkpoint to send, and may need
   * this voter to commit. The entries then count after all, so the node must also vote by them.
   */
  private boolean isSnapshotBlockedByCommit() {
    return group.isVoter() && leaderCommitPosition <= log.getStartPosition();
  }

  private void completeRestore() {
    LOGGER.info(
        RecoveryEvent.OLD_DISK_CAUGHT_UP.getMarker(),
        "{} has caught up after a restore, and votes again",
        context.name());
    // The directory may have forgotten a vote in this term, so it must not grant another.
    persistentState.setVote(persistentState.getTerm(), leaderId);
    if (group.getMembership().voters().size() > MAX_UNANIMOUS_CONFIRMATION_VOTERS
        || group.getMembership().isJoint()) {
      // A voter that has not confirmed the leader may have this directory's forgotten vote of the
      // next term. It is in no later one, since each term needs the pre-votes of a majority.
      persistentState.setVote(persistentState.getTerm() + 1, context.identity().nodeId());
      roles.becomeFollower(GroupView.NO_NODE);
    }
    persistentState.setRestored(false);
  }

  @Override
  public void replicateLog() {
    boolean isUncounted = persistentState.isRebuilding() && !isSnapshotBlockedByCommit();
    if (persistentState.isRebuilding()
        && !isUncounted
        && log.getLast().isNewerThan(persistentState.getVotingPoint(log))) {
      persistentState.setPointBeforeRebuild(log.getLast());
    }
    // The position is read now rather than captured when a write began: truncation lowers the
    // log's durable point, so the completion of an overwritten entry acknowledges nothing.
    long durablePosition =
        Math.min(
            Math.min(matchedPosition, log.getDurable().endPosition()),
            positions.getMaxReportedPosition());
    if ((isResponseDue || durablePosition > reportedPosition) && persistentState.isVoteDurable()) {
      isResponseDue = false;
      reportedPosition = durablePosition;
      messenger.sendMessage(
          leaderId,
          new AppendResponse(
              lastSequence,
              durablePosition,
              context.environment().clock().getWallTimeMs(),
              isUncounted,
              health.isDiskFull() || health.isBlockedByDamage(),
              log.isDiskFull() || health.isAtDiskBudget(),
              conflictHint,
              context.options().maxFormatVersion(),
              health.getBacklogDelayMs(),
              health.getDiskCapacityBytes(),
              health.getStolenPercent()));
    }
  }

  @Override
  public void poll() {
    replicateLog();
    if (leaderId == GroupView.NO_NODE
        && persistentState.getVotedFor() != GroupView.NO_NODE
        && !persistentState.isVoteDurable()) {
      // A campaign that began together with the delayed vote would depose the node that it elects.
      electionDeadlineMs =
          Math.max(electionDeadlineMs, context.getTimeMs() + RaftTimeouts.MIN_ELECTION_MS);
    } else if (hasPassed(electionDeadlineMs)) {
      if (roles.canCampaign()) {
        roles.startPreVote();
      } else {
        roles.becomeFollower(GroupView.NO_NODE);
      }
    }
  }

  /** The timeouts for a leader's silence are shorter while the state machine needs it urgently. */
  private boolean hasPassed(long deadlineMs) {
    int divisor =
        lastSequence > 0 && group.isLeaderNeededUrgently()
            ? RaftTimeouts.URGENT_TIMEOUT_DIVISOR
            : 1;
    return context.getTimeMs() - timerStartMs >= (deadlineMs - timerStartMs) / divisor;
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean isRefusingPreVotes() {
    return !hasPassed(stickinessDeadlineMs);
  }

  /** The repeated response tells the leader that this node still follows it. */
  @Override
  public void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
    if (nodeId != leaderId) {
      return;
    }
    if (slowLinkDetector.isRateAcceptable(leaderId, bytesPerSecond, lastRequestTimeMs)) {
      restartElectionTimer();
      isResponseDue = true;
    } else if (!isRefusingPreVotes()) {
      slowLinkDetector.recordSlowLeader(leaderId, context.getTimeMs());
    }
  }

  /** A closed connection usually means a dead process. If it does not, the pre-vote fails. */
  @Override
  public void onPeerDisconnected(int nodeId) {
    if (nodeId == leaderId) {
      roles.becomeFollower(GroupView.NO_NODE);
    }
  }
}
