package io.pomelo.raft.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleState;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.LogRangeException;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower. It either streams entries, up to a window of bytes beyond
 * the follower's durable position, or probes with heartbeats for a point at which the logs match.
 * Every request names the point sent last, so a lost message turns into a conflict, then a probe.
 */
public final class Replicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);
  private static final long READ_RETRY_INTERVAL_MS = 500;

  private final ReplicaContext context;
  private final CommitLog log;
  private final GroupView group;
  private final LogPositions positions;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final int followerId;
  private final LongSupplier sequences;
  private final Supplier<List<Long>> renewedLeaseIds;
  private final TokenBucket rebuildRate;
  private final long creationTimeMs;
  private @Nullable FollowerProgress progress;
  private LogPoint sent;
  private long windowStartPosition;
  private long requiredPosition;
  private long announcedCommitPosition;
  private long nextHeartbeatTimeMs;
  private boolean isProbing;

  /** Responses below this sequence describe requests from before the latest rewind. */
  private long probeSequence;

  private boolean isReading;
  private long readRetryTimeMs;
  private long endPositionAtLastRead;

  /** The log's end at the follower's first response. Later entries in the cache are not paced. */
  private long backlogEndPosition;

  Replicator(
      ReplicaContext context,
      CommitLog log,
      GroupView group,
      LogPositions positions,
      PeerMessenger messenger,
      RoleTransitions roles,
      int followerId,
      LongSupplier sequences,
      Supplier<List<Long>> renewedLeaseIds) {
    this.context = context;
    this.log = log;
    this.group = group;
    this.positions = positions;
    this.messenger = messenger;
    this.roles = roles;
    this.followerId = followerId;
    this.sequences = sequences;
    this.renewedLeaseIds = renewedLeaseIds;
    rebuildRate = context.createTokenBucket(context.rebuildRate().getBytesPerSecond());
    creationTimeMs = context.getTimeMs();
    sent = log.getLast();
    windowStartPosition = sent.endPosition();
    requiredPosition = positions.getCatchUpPosition();
  }

  /** Returns null until the follower has responded. */
  public @Nullable FollowerProgress getProgress() {
    return progress;
  }

  /** Returns the position from which the follower is believed to need the log. */
  long getRequiredPosition() {
    return requiredPosition;
  }

  long getSilenceMs() {
    return context.getTimeMs() - (progress == null ? creationTimeMs : progress.getContactTimeMs());
  }

  boolean hasSentWholeLog() {
    return !isProbing && sent.equals(log.getLast());
  }

  /** Returns whether the follower needs entries that this node cannot read from its disk. */
  boolean hasReadFailure() {
    return context.getTimeMs() < readRetryTimeMs;
  }

  /** Returns whether the follower waits for a read from this node's disk. */
  boolean isReading() {
    return isReading;
  }

  void scheduleHeartbeat() {
    nextHeartbeatTimeMs = 0;
  }

  /** Stops streaming until the follower responds, since the transport would drop the entries. */
  void onDisconnected() {
    startProbe(sent);
  }

  /** Handles a response, and returns the follower's progress if this is a new run of it. */
  @Nullable FollowerProgress handleResponse(MessageHeader sender, AppendResponse response) {
    if (progress != null && response.sequence() < progress.getSequence()) {
      return null;
    }
    FollowerProgress newRun = null;
    if (progress == null || !progress.isSameRun(sender)) {
      newRun = new FollowerProgress(context, log, group, positions, sender, response);
      progress = newRun;
      backlogEndPosition = log.getEndPosition();
    }
    progress.recordResponse(response);
    if (response.sequence() >= probeSequence) {
      LogPoint hint = response.conflictHint();
      if (hint == null) {
        isProbing = false;
        windowStartPosition = response.durablePosition();
      } else {
        startProbe(findProbePoint(hint));
        windowStartPosition = sent.endPosition();
      }
      requiredPosition = windowStartPosition;
    }
    return newRun;
  }

  /** Two logs that share a term agree up to the earlier of its two ends. */
  private LogPoint findProbePoint(LogPoint hint) {
    LogPoint termEnd = Objects.requireNonNullElse(log.findTermEnd(hint.term()), hint);
    return termEnd.term() == hint.term() && hint.index() < termEnd.index() ? hint : termEnd;
  }

  private void startProbe(LogPoint point) {
    sent = point;
    isProbing = true;
    probeSequence = sequences.getAsLong();
    scheduleHeartbeat();
  }

  void sendRequests() {
    if (sent.index() < log.getStart().index() || sent.term() < log.getStart().term()) {
      startProbe(log.getStart());
    }
    while (canSendEntries()) {
      long startPosition = sent.endPosition();
      boolean isPaced = startPosition < backlogEndPosition && isFollowerPaced();
      if (isPaced && !hasRebuildTokens()) {
        break;
      }
      ByteBuf entries = log.getCachedEntries(startPosition, context.options().batchBytes());
      if (entries == null) {
        readEntries();
        break;
      }
      sendRequest(entries);
      if (isPaced) {
        rebuildRate.removeTokens(sent.endPosition() - startPosition);
      }
    }
    if (context.getTimeMs() >= nextHeartbeatTimeMs) {
      sendRequest(Unpooled.EMPTY_BUFFER);
    }
  }

  /** Sends the commit position if it lets the follower apply more. */
  void announceCommit() {
    long usableCommitPosition = Math.min(positions.getCommitPosition(), sent.endPosition());
    if (!isProbing && usableCommitPosition > announcedCommitPosition) {
      sendRequest(Unpooled.EMPTY_BUFFER);
    }
  }

  private boolean canSendEntries() {
    return !isProbing
        && !isReading
        && sent.endPosition() < log.getEndPosition()
        && sent.endPosition() - windowStartPosition < context.options().maxInflightBytes();
  }

  /** Takes ownership of {@code entries}, which follow {@code sent}. */
  private void sendRequest(ByteBuf entries) {
    boolean isHeartbeatDue = context.getTimeMs() >= nextHeartbeatTimeMs;
    if (isHeartbeatDue) {
      nextHeartbeatTimeMs = context.getTimeMs() + RaftTimeouts.HEARTBEAT_INTERVAL_MS;
    }
    LogPoint previous = sent;
    for (int offset = entries.readerIndex();
        offset < entries.writerIndex();
        offset += LogEntry.getSize(entries, offset)) {
      sent = LogEntry.getPoint(entries, offset);
    }
    announcedCommitPosition = positions.getCommitPosition();
    messenger.sendMessage(
        followerId,
        new AppendRequest(
            sequences.getAsLong(),
            previous,
            announcedCommitPosition,
            log.getStartPosition(),
            positions.getCatchUpPosition(),
            progress == null ? MessageHeader.NOT_RESTORED : progress.getCompletedRestoreId(),
            isHeartbeatDue,
            positions.canAnnounceCommittedLog(),
            renewedLeaseIds.get(),
            entries));
  }

  /** A voter is not paced, because commits may be waiting for it. */
  private boolean isFollowerPaced() {
    return progress != null && (progress.isRebuilding() || !progress.isVoter());
  }

  private boolean hasRebuildTokens() {
    rebuildRate.setRate(context.rebuildRate().getBytesPerSecond());
    // New entries are exempt from the rate, so that a learner gains on the leader at any load.
    rebuildRate.addTokens((double) (log.getEndPosition() - endPositionAtLastRead));
    endPositionAtLastRead = log.getEndPosition();
    return rebuildRate.hasTokens(context.getTimeMs());
  }

  private void readEntries() {
    if (hasRebuildTokens() && !hasReadFailure()) {
      isReading = true;
      log.readEntries(
          sent.endPosition(),
          context.options().batchBytes(),
          new CatchUpRead(sent, roles.getRoleState()));
    }
  }

  private final class CatchUpRead implements ReadCallback {
    private final LogPoint previous;
    private final RoleState leader;

    CatchUpRead(LogPoint previous, RoleState leader) {
      this.previous = previous;
      this.leader = leader;
    }

    @Override
    public void onRead(ByteBuf entries) {
      isReading = false;
      if (!roles.getRoleState().equals(leader) || isProbing || !sent.equals(previous)) {
        entries.release();
        return;
      }
      sendRequest(entries);
      if (isFollowerPaced()) {
        rebuildRate.removeTokens(sent.endPosition() - previous.endPosition());
      }
    }

    @Override
    public void onFailure(IOException failure) {
      isReading = false;
      if (!(failure instanceof LogRangeException)) {
        LOGGER.error(
            "{} cannot read position {} for node {}: {}",
            context.name(),
            previous.endPosition(),
            followerId,
            failure.getMessage());
        readRetryTimeMs = context.getTimeMs() + READ_RETRY_INTERVAL_MS;
      }
    }
  }
}
