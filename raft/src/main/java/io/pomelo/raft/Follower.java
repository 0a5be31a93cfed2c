package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the log of one leader, or waits for one, and campaigns when the wait times out. */
final class Follower implements RoleState {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);

  private final RaftNode node;
  private final CommitLog log;
  private final int leaderId;
  private long electionDeadlineMs;
  private long stickinessDeadlineMs;

  /** The end of the local entries that are known to equal this leader's. */
  private long matchedPosition;

  private long reportedPosition;
  private long lastSequence;
  private long leaderCommitPosition = Long.MAX_VALUE;
  private @Nullable LogPoint conflictHint;
  private boolean isResponseDue;

  Follower(RaftNode node, int leaderId, long electionTimeoutMs) {
    this.node = node;
    this.log = node.log;
    this.leaderId = leaderId;
    electionDeadlineMs = node.getTimeMs() + electionTimeoutMs;
  }

  void restartElectionTimer() {
    electionDeadlineMs = node.getTimeMs() + Timeouts.drawElectionMs(node.environment.random());
    stickinessDeadlineMs = node.getTimeMs() + Timeouts.LEADER_STICKINESS_MS;
  }

  void handleAppend(AppendRequest request) {
    if (request.sequence() <= lastSequence) {
      return;
    }
    lastSequence = request.sequence();
    restartElectionTimer();
    node.recordLeaderContact(request);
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
    node.raiseCommitPosition(Math.min(request.commitPosition(), matchedPosition));
    if (node.persistentState.isRestored()
        && request.completedRestoreId() == node.persistentState.getRestoreId()) {
      completeRestore();
    }
  }

  /** Entries up to the log's start are committed, so they equal those of every later leader. */
  private boolean containsEntry(long term, long index) {
    return index <= log.getStart().index() || log.getTerm(index) == term;
  }

  private void restartLog(LogPoint leaderStart) {
    LOGGER.info(
        "{} needs a snapshot: its log ends at position {}, and the leader's starts at {}",
        node.name,
        log.getEndPosition(),
        leaderStart.endPosition());
    node.beginRebuild();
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
            node.name,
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
      node.setMembership(EntryPayload.getMembership(entries, lastAppendedOffset));
    }
    return last;
  }

  private void truncateAfter(LogPoint point) {
    if (point.endPosition() < node.getCommitPosition()) {
      throw new IllegalStateException(
          "the log of leader "
              + leaderId
              + " conflicts at position "
              + point.endPosition()
              + ", below commit position "
              + node.getCommitPosition());
    }
    log.truncateAfter(point);
  }

  /**
   * A leader that knows no commit beyond this log's start has no checkpoint to send, and may need
   * this voter to commit. The entries then count after all, so the node must also vote by them.
   */
  private boolean isSnapshotBlockedByCommit() {
    return node.isVoter() && leaderCommitPosition <= log.getStartPosition();
  }

  private void completeRestore() {
    LOGGER.info("{} has caught up after a restore, and votes again", node.name);
    // The directory may have forgotten a vote in this term, so it must not grant another.
    node.persistentState.setVote(node.getTerm(), leaderId);
    node.persistentState.setRestored(false);
  }

  @Override
  public void replicateLog() {
    boolean isUncounted = node.isRebuilding() && !isSnapshotBlockedByCommit();
    if (node.isRebuilding() && !isUncounted && log.getLast().isNewerThan(node.getVotingPoint())) {
      node.persistentState.setPointBeforeRebuild(log.getLast());
    }
    // The position is read now rather than captured when a write began: truncation lowers the
    // log's durable point, so the completion of an overwritten entry acknowledges nothing.
    long durablePosition =
        Math.min(
            Math.min(matchedPosition, log.getDurable().endPosition()),
            node.getMaxReportedPosition());
    if ((isResponseDue || durablePosition > reportedPosition)
        && node.persistentState.isVoteDurable()) {
      isResponseDue = false;
      reportedPosition = durablePosition;
      node.sendMessage(
          leaderId,
          new AppendResponse(
              lastSequence,
              durablePosition,
              node.environment.clock().getWallTimeMs(),
              isUncounted,
              node.isDiskFull() || node.isBlockedByDamage(),
              log.isDiskFull(),
              conflictHint,
              node.options.maxFormatVersion(),
              node.getBacklogDelayMs()));
    }
  }

  @Override
  public void poll() {
    replicateLog();
    if (node.getTimeMs() >= electionDeadlineMs) {
      if (node.canCampaign()) {
        node.startPreVote();
      } else {
        node.becomeFollower(RaftNode.NO_NODE);
      }
    }
  }

  @Override
  public int getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean isRefusingPreVotes() {
    return node.getTimeMs() < stickinessDeadlineMs;
  }

  /** A closed connection usually means a dead process. If it does not, the pre-vote fails. */
  @Override
  public void onPeerDisconnected(int nodeId) {
    if (nodeId == leaderId) {
      node.becomeFollower(RaftNode.NO_NODE);
    }
  }
}
