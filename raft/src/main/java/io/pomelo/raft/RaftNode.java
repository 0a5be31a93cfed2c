package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.Notification;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogPoint;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consensus state that outlives a role, the transitions between roles, and the routing of
 * messages to them. It decides what is committed and knows nothing of the state machine.
 */
final class RaftNode {
  static final int NO_NODE = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);

  final String name;
  final ReplicaIdentity identity;
  final ReplicaOptions options;
  final ReplicaEnvironment environment;
  final CommitLog log;
  final PersistentState persistentState;
  final WitnessedCommits witnessedCommits;
  final DivergenceDetector divergenceDetector;

  private final ActiveClock activeClock;
  private final VoteHandler voteHandler;
  private final RestoreDetector restoreDetector;
  private RoleState role;
  private Membership membership;
  private int formatVersion = FormatVersion.V1;
  private long commitPosition;
  private long leaderCommitPosition;
  private long leaderStartPosition;
  private long catchUpPosition;
  private long maxReportedPosition = Long.MAX_VALUE;
  private long leaderContactDeadlineNanos;
  private boolean isBlockedByDamage;
  private long nextHandoverTimeMs;
  private long backlogDelayMs = StateMachine.UNKNOWN_DELAY;

  /** The latest time at which the node knew a leader. */
  private long leaderKnownTimeMs;

  RaftNode(
      String name,
      ReplicaIdentity identity,
      ReplicaOptions options,
      ReplicaEnvironment environment,
      CommitLog log,
      PersistentState persistentState,
      Membership membership) {
    this.name = name;
    this.identity = identity;
    this.options = options;
    this.environment = environment;
    this.log = log;
    this.persistentState = persistentState;
    this.membership = membership;
    activeClock = new ActiveClock(environment.clock());
    catchUpPosition = log.getStartPosition();
    leaderContactDeadlineNanos = environment.clock().getMonotonicNanos();
    voteHandler = new VoteHandler(this);
    restoreDetector = new RestoreDetector(this);
    witnessedCommits = new WitnessedCommits(this);
    divergenceDetector = new DivergenceDetector(this);
    role = new Follower(this, NO_NODE, Timeouts.drawRetryMs(environment.random()));
    // Entries and the term are written in parallel, so the log can be ahead after a crash.
    long logTerm = Math.max(log.getLast().term(), getVotingPoint().term());
    if (logTerm > getTerm()) {
      persistentState.setVote(logTerm, NO_NODE);
    }
    restoreDetector.recordStoredPrefixes();
  }

  void handleMessage(MessageHeader sender, PeerMessage message) {
    if (message instanceof HistoryUpdate update) {
      restoreDetector.handleUpdate(sender, update);
    } else if (restoreDetector.isStartupCheckDone()) {
      if (sender.term() > getTerm()) {
        persistentState.setVote(sender.term(), NO_NODE);
        becomeFollower(NO_NODE);
      }
      if (sender.term() == getTerm()) {
        handleCurrentTermMessage(sender, message);
      } else if (message instanceof AppendRequest || message instanceof VoteRequest) {
        sendMessage(sender.nodeId(), Notification.STALE_TERM);
      }
    }
  }

  private void handleCurrentTermMessage(MessageHeader sender, PeerMessage message) {
    if (message instanceof AppendRequest request) {
      if (divergenceDetector.checkRequest(sender.nodeId(), request)) {
        followLeader(sender.nodeId()).handleAppend(request);
      }
    } else if (message instanceof AppendResponse response && role instanceof Leader leader) {
      divergenceDetector.forwardResponse(leader, sender, response);
    } else if (message instanceof VoteRequest request) {
      voteHandler.handleRequest(sender.nodeId(), request);
    } else if (message instanceof VoteResponse response && role instanceof Candidate candidate) {
      candidate.handleResponse(sender, response);
    } else if (message == Notification.TIMEOUT_NOW && canCampaign()) {
      startElection();
    } else if (message == Notification.STEPPED_DOWN && role.getLeaderId() == sender.nodeId()) {
      becomeFollower(NO_NODE);
    }
  }

  private Follower followLeader(int leaderId) {
    if (role instanceof Follower follower && follower.getLeaderId() == leaderId) {
      return follower;
    }

    LOGGER.info("{} follows node {} in term {}", name, leaderId, getTerm());
    return becomeFollower(leaderId);
  }

  /** Begins a poll: advances the clock of the timeouts and, on the leader, the commit position. */
  void beginPoll() {
    activeClock.advanceTime();
    if (role.getLeaderId() != NO_NODE) {
      leaderKnownTimeMs = getTimeMs();
    }
    if (role instanceof Leader leader) {
      leader.advanceCommitPosition();
    }
    // The disk and the peers start their work before this thread applies and delivers.
    role.replicateLog();
    log.poll();
  }

  /** Ends a poll: handles timeouts, and submits the messages and log writes of the whole poll. */
  void endPoll() {
    restoreDetector.poll();
    witnessedCommits.verifyReports();
    voteHandler.poll();
    role.poll();
    log.poll();
  }

  /** Sends {@code message}; the entries of an {@link AppendRequest} move to the transport. */
  void sendMessage(int nodeId, PeerMessage message) {
    sendMessage(nodeId, message, persistentState.getRestoreId());
  }

  void sendMessage(int nodeId, PeerMessage message, long restoreId) {
    ByteBuf buffer = environment.allocator().buffer();
    new MessageHeader(
            message.getType(),
            identity.clusterId(),
            identity.nodeId(),
            identity.directoryId(),
            restoreId,
            getTerm())
        .encode(buffer);
    message.encode(buffer);
    if (message instanceof AppendRequest request && request.entries().isReadable()) {
      buffer =
          environment.allocator().compositeBuffer().addComponents(true, buffer, request.entries());
    }
    environment.transport().send(nodeId, buffer);
  }

  Follower becomeFollower(int leaderId) {
    RandomGenerator random = environment.random();
    Follower follower =
        new Follower(
            this,
            leaderId,
            role instanceof Leader
                ? Timeouts.drawElectionMs(random)
                : Timeouts.drawRetryMs(random));
    changeRole(follower);
    return follower;
  }

  void startPreVote() {
    changeRole(new Candidate(this, /* isPreVote= */ true));
  }

  void startElection() {
    startElection(getTerm() + 1);
  }

  void startElection(long term) {
    persistentState.setVote(term, identity.nodeId());
    LOGGER.info("{} starts an election for term {}", name, getTerm());
    changeRole(new Candidate(this, /* isPreVote= */ false));
  }

  /** Takes the lead; {@code verifiedRestoreIds} are the restored voters of a unanimous election. */
  void becomeLeader(Set<Long> verifiedRestoreIds) {
    LOGGER.info("{} leads term {} from position {}", name, getTerm(), log.getEndPosition());
    persistentState.setRestored(false);
    changeRole(new Leader(this, verifiedRestoreIds));
  }

  private void changeRole(RoleState newRole) {
    RoleState oldRole = role;
    role = newRole;
    oldRole.close();
  }

  boolean canCampaign() {
    // A node whose removal is uncommitted can have the longest log, and then only it can win.
    boolean isRemoved =
        !membership.getNodeIds().contains(identity.nodeId()) && log.getLast().index() > 0;
    return (isVoter() || isRemoved)
        && restoreDetector.isStartupCheckDone()
        && !isRebuilding()
        && log.getLostPoint() == null
        && !isDiskStalled()
        && (!isBlockedByDamage
            || getTimeMs() - leaderKnownTimeMs >= Timeouts.DAMAGED_CANDIDATE_DELAY_MS);
  }

  /** Returns whether apply waits for a repair. */
  boolean isBlockedByDamage() {
    return isBlockedByDamage;
  }

  void setBlockedByDamage(boolean isBlockedByDamage) {
    this.isBlockedByDamage = isBlockedByDamage;
  }

  /**
   * Returns the point that a candidate's log must reach to get this node's vote. It covers every
   * entry that the node has acknowledged, including entries that it has since lost to corruption.
   */
  LogPoint getVotingPoint() {
    LogPoint last =
        Objects.requireNonNullElse(persistentState.getPointBeforeRebuild(), log.getLast());
    LogPoint lost = log.getLostPoint();
    return lost != null && lost.isNewerThan(last) ? lost : last;
  }

  /**
   * Records that the log starts after the newest checkpoint. The node then cannot lead, so the
   * entries that it receives count neither toward commits nor against candidates.
   */
  void beginRebuild() {
    persistentState.setPointBeforeRebuild(getVotingPoint());
  }

  void endRebuild() {
    persistentState.setPointBeforeRebuild(null);
  }

  boolean isRebuilding() {
    return persistentState.getPointBeforeRebuild() != null;
  }

  long getBacklogDelayMs() {
    return backlogDelayMs;
  }

  /** Sets the value that a follower reports to its leader. */
  void setBacklogDelayMs(long backlogDelayMs) {
    this.backlogDelayMs = backlogDelayMs;
  }

  long getMaxReportedPosition() {
    return maxReportedPosition;
  }

  /** Limits the durable position that a follower reports, and so the log that its leader sends. */
  void setMaxReportedPosition(long position) {
    maxReportedPosition = position;
  }

  void recordLeaderContact(AppendRequest request) {
    leaderContactDeadlineNanos =
        environment.clock().getMonotonicNanos() + TimeUnit.SECONDS.toNanos(1);
    leaderCommitPosition = Math.max(leaderCommitPosition, request.commitPosition());
    leaderStartPosition = request.startPosition();
    catchUpPosition = request.catchUpPosition();
  }

  /** Returns whether the node is in contact with its group, and its data is complete. */
  boolean canServeReads() {
    return role instanceof Leader
        || (leaderContactDeadlineNanos - environment.clock().getMonotonicNanos() > 0
            && !isLearner()
            && log.getLostPoint() == null);
  }

  /**
   * Returns the role to report until the node has won an election and applied all earlier terms.
   */
  Role getRoleBeforeLeadership() {
    if (isLearner()) {
      return Role.LEARNER;
    }
    return role instanceof Follower ? Role.FOLLOWER : Role.CANDIDATE;
  }

  boolean isLearner() {
    return !isVoter() || isRebuilding() || persistentState.isRestored();
  }

  boolean isVoter() {
    return membership.voters().contains(identity.toVoter());
  }

  boolean isDiskStalled() {
    return TimeUnit.NANOSECONDS.toMillis(log.getWriteStallNanos()) >= Timeouts.DISK_STALL_MS;
  }

  boolean isDiskFull() {
    return log.isDiskFull() || log.getUsableDiskBytes() < options.minFreeDiskBytes();
  }

  /** Returns the other nodes of the membership. */
  List<Integer> getPeerIds() {
    return membership.getNodeIds().stream().filter(nodeId -> nodeId != identity.nodeId()).toList();
  }

  RoleState getRoleState() {
    return role;
  }

  long getTerm() {
    return persistentState.getTerm();
  }

  /** Returns the first term of the next restore generation. */
  long computeRestoreTerm() {
    return RestoreGeneration.computeNextValue(getTerm(), environment.clock().getWallTimeMs());
  }

  long getTimeMs() {
    return activeClock.getTimeMs();
  }

  Membership getMembership() {
    return membership;
  }

  void setMembership(Membership membership) {
    this.membership = membership;
  }

  /** Returns the group's version as of the last applied command. */
  int getFormatVersion() {
    return formatVersion;
  }

  void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  /** Returns the end of the local entries that are known to be committed. */
  long getCommitPosition() {
    return commitPosition;
  }

  /** Returns the end of the entries that are both committed and locally durable. */
  long getDurableCommitPosition() {
    return Math.min(commitPosition, log.getDurable().endPosition());
  }

  /**
   * Returns the end of the entries that may be applied. The leader does not wait for its own disk
   * if a majority of others has an entry, which stays in the tail cache until it is durable. A
   * checkpoint waits for that, and may be needed to free space, so the entry must need none.
   */
  long getApplicablePosition() {
    long maxPosition =
        Math.min(
            log.getPreparedPosition(),
            log.getDurable().endPosition() + options.log().tailCacheBytes() / 2);
    return role instanceof Leader && commitPosition <= maxPosition
        ? commitPosition
        : getDurableCommitPosition();
  }

  /** Returns when this node may next give up leadership because its disk is slow. */
  long getNextHandoverTimeMs() {
    return nextHandoverTimeMs;
  }

  void setNextHandoverTimeMs(long timeMs) {
    nextHandoverTimeMs = timeMs;
  }

  long getLeaderStartPosition() {
    return leaderStartPosition;
  }

  void raiseCommitPosition(long position) {
    commitPosition = Math.max(commitPosition, position);
  }

  /** Returns the group's commit position, which on a lagging follower is beyond the local log. */
  long getGroupCommitPosition() {
    return Math.max(commitPosition, leaderCommitPosition);
  }

  /** Returns the lowest position that a lagging follower needs; any replica may have to send it. */
  long getCatchUpPosition() {
    return catchUpPosition;
  }

  void setCatchUpPosition(long catchUpPosition) {
    this.catchUpPosition = catchUpPosition;
  }
}
