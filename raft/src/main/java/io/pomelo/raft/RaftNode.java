package io.pomelo.raft;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.election.Candidate;
import io.pomelo.raft.election.ElectionBackoff;
import io.pomelo.raft.election.GroupContact;
import io.pomelo.raft.election.VoteHandler;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.Notification;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.replication.Follower;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.replication.SlowLinkDetector;
import io.pomelo.raft.rollback.DivergenceDetector;
import io.pomelo.raft.rollback.LogComparison;
import io.pomelo.raft.rollback.RestoreDetector;
import io.pomelo.raft.rollback.SupersededNodeDetector;
import io.pomelo.raft.rollback.WitnessedCommits;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleState;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogPoint;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the transitions between roles, and routes messages to them. It decides what is committed
 * and knows nothing of the state machine.
 */
final class RaftNode implements RoleTransitions {

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftNode.class);

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final WitnessedCommits witnessedCommits;
  private final DivergenceDetector divergenceDetector;
  private final VoteHandler voteHandler;
  private final RestoreDetector restoreDetector;
  private final LogComparison logComparison;
  private final SupersededNodeDetector supersededNodes;
  private final GroupContact contact;
  private final ElectionBackoff electionBackoff = new ElectionBackoff();
  private final SlowLinkDetector slowLinkDetector = new SlowLinkDetector();
  private RoleState role;

  /** The latest time at which the node knew a leader. */
  private long leaderKnownTimeMs;

  private boolean wasDiskStalled;

  RaftNode(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      PeerMessenger messenger) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.messenger = messenger;
    contact = new GroupContact(context, group);
    witnessedCommits = new WitnessedCommits(context, log, persistentState, group, positions, this);
    restoreDetector =
        new RestoreDetector(
            context, log, persistentState, group, positions, messenger, this, witnessedCommits);
    logComparison =
        new LogComparison(context, log, persistentState, group, witnessedCommits, restoreDetector);
    divergenceDetector =
        new DivergenceDetector(
            context, log, persistentState, group, witnessedCommits, logComparison);
    supersededNodes = new SupersededNodeDetector(context, persistentState, group);
    voteHandler =
        new VoteHandler(
            context,
            log,
            persistentState,
            group,
            messenger,
            this,
            witnessedCommits,
            divergenceDetector);
    role =
        new Follower(
            context,
            log,
            persistentState,
            group,
            positions,
            health,
            messenger,
            this,
            slowLinkDetector,
            GroupView.NO_NODE,
            RaftTimeouts.drawRetryMs(context.environment().random()));
    // Entries and the term are written in parallel, so the log can be ahead after a crash.
    long logTerm = Math.max(log.getLast().term(), persistentState.getVotingPoint(log).term());
    if (logTerm > persistentState.getTerm()) {
      persistentState.setVote(logTerm, GroupView.NO_NODE);
    }
    restoreDetector.recordStoredPrefixes();
  }

  void handleMessage(MessageHeader sender, PeerMessage message) {
    if (message instanceof HistoryUpdate update) {
      restoreDetector.handleUpdate(sender, update);
      logComparison.recordHistory(sender, update);
    } else if (restoreDetector.isStartupCheckDone() && !group.isStandby()) {
      if (message instanceof VoteRequest request
          && supersededNodes.checkCandidate(sender, request)) {
        // Its node id may be the leader's, and the request would then end that leadership.
        return;
      }
      if (sender.term() > persistentState.getTerm()) {
        persistentState.setVote(sender.term(), GroupView.NO_NODE);
        becomeFollower(GroupView.NO_NODE);
      }
      if (sender.term() == persistentState.getTerm()) {
        handleCurrentTermMessage(sender, message);
      } else if (message instanceof AppendRequest || message instanceof VoteRequest) {
        messenger.sendMessage(sender.nodeId(), Notification.STALE_TERM);
      }
    } else if (message instanceof VoteRequest && !group.isStandby()) {
      restoreDetector.queryUnknownCandidate(sender.nodeId());
    }
  }

  private void handleCurrentTermMessage(MessageHeader sender, PeerMessage message) {
    if (message instanceof AppendRequest request) {
      dropImportedEntry(request);
      if (divergenceDetector.checkRequest(sender.nodeId(), request)) {
        contact.recordLeaderContact(context.getTimeMs());
        followLeader(sender.nodeId()).handleAppend(request);
      }
    } else if (message instanceof AppendResponse response && role instanceof Leader leader) {
      divergenceDetector.forwardResponse(
          leader, sender, response, () -> handleMessage(sender, response));
    } else if (message instanceof VoteRequest request) {
      if (request.isPreVote() && role.getLeaderId() == sender.nodeId()) {
        // It has stepped down, and the frames of its other replica must not count as heartbeats.
        becomeFollower(GroupView.NO_NODE);
      }
      contact.recordElectionContact(sender.nodeId());
      // The candidate repeats its request.
      if (restoreDetector.checkCandidate(sender.nodeId())) {
        voteHandler.handleRequest(sender.nodeId(), request);
      }
    } else if (message instanceof VoteResponse response && role instanceof Candidate candidate) {
      if (response.isGranted()) {
        contact.recordElectionContact(sender.nodeId());
      }
      candidate.handleResponse(sender, response);
    } else if (message == Notification.TIMEOUT_NOW && canCampaign()) {
      startElection(persistentState.getTerm() + 1);
    } else if (message == Notification.STEPPED_DOWN && role.getLeaderId() == sender.nodeId()) {
      becomeFollower(GroupView.NO_NODE);
    }
  }

  /** A leader that was restored from the same backup sends the entry again. */
  private void dropImportedEntry(AppendRequest request) {
    LogPoint replicated = persistentState.getLastReplicatedPoint(log);
    if (replicated.index() < log.getLast().index()
        && !request.previous().equals(log.getLast())
        && positions.getCommitPosition() <= replicated.endPosition()) {
      log.truncateAfter(replicated);
    }
  }

  private Follower followLeader(int leaderId) {
    if (role instanceof Follower follower && follower.getLeaderId() == leaderId) {
      return follower;
    }

    LOGGER.info(
        "{} follows node {} in term {}", context.name(), leaderId, persistentState.getTerm());
    return startFollowing(leaderId);
  }

  /** Begins a poll: advances the clock of the timeouts and, on the leader, the commit position. */
  void beginPoll() {
    context.activeClock().advanceTime();
    if (role.getLeaderId() != GroupView.NO_NODE) {
      leaderKnownTimeMs = context.getTimeMs();
      electionBackoff.resetTimeouts();
    }
    if (role instanceof Leader leader) {
      leader.advanceCommitPosition();
      contact.recordLeaderContact(leader.getQuorum().getContactTimeMs());
    }
    // The disk and the peers start their work before this thread applies and delivers.
    role.replicateLog();
    log.poll();
  }

  /** Ends a poll: handles timeouts, and submits the messages and log writes of the whole poll. */
  void endPoll() {
    restoreDetector.poll();
    witnessedCommits.verifyReports();
    if (!group.isStandby()) {
      voteHandler.poll();
      role.poll();
    }
    log.poll();
    logDiskStall();
  }

  /** If all disks stall, no role changes, so nothing else explains the delay afterward. */
  private void logDiskStall() {
    boolean isStalled = health.isDiskStalled() && !log.isDiskFull();
    if (isStalled && !wasDiskStalled) {
      LOGGER.warn(
          "{} has a stalled disk: no log write has completed for {} ms",
          context.name(),
          RaftTimeouts.DISK_STALL_MS);
    }
    wasDiskStalled = isStalled;
  }

  @Override
  public void becomeFollower(int leaderId) {
    startFollowing(leaderId);
  }

  private Follower startFollowing(int leaderId) {
    RandomGenerator random = context.environment().random();
    Follower follower =
        new Follower(
            context,
            log,
            persistentState,
            group,
            positions,
            health,
            messenger,
            this,
            slowLinkDetector,
            leaderId,
            role instanceof Leader
                ? RaftTimeouts.drawElectionMs(random)
                : RaftTimeouts.drawRetryMs(random));
    changeRole(follower);
    return follower;
  }

  @Override
  public void startPreVote() {
    changeRole(
        new Candidate(
            context,
            log,
            persistentState,
            group,
            messenger,
            this,
            witnessedCommits,
            electionBackoff,
            /* isPreVote= */ true));
  }

  @Override
  public void startElection(long term) {
    persistentState.setVote(term, context.identity().nodeId());
    LOGGER.info(
        RecoveryEvent.ELECTION_STARTED.getMarker(),
        "{} starts an election for term {}",
        context.name(),
        persistentState.getTerm());
    changeRole(
        new Candidate(
            context,
            log,
            persistentState,
            group,
            messenger,
            this,
            witnessedCommits,
            electionBackoff,
            /* isPreVote= */ false));
  }

  @Override
  public void becomeLeader(Set<Long> verifiedRestoreIds) {
    LOGGER.info(
        RecoveryEvent.ELECTION_WON.getMarker(),
        "{} leads term {} from position {}",
        context.name(),
        persistentState.getTerm(),
        log.getEndPosition());
    persistentState.setRestored(false);
    changeRole(
        new Leader(
            context,
            log,
            persistentState,
            group,
            positions,
            health,
            messenger,
            this,
            verifiedRestoreIds));
  }

  private void changeRole(RoleState newRole) {
    RoleState oldRole = role;
    role = newRole;
    group.setLeaderId(newRole.getLeaderId());
    oldRole.close();
  }

  @Override
  public boolean canCampaign() {
    // A node whose removal is uncommitted can have the longest log, and then only it can win.
    boolean isRemoved =
        !group.getMembership().getNodeIds().contains(context.identity().nodeId())
            && log.getLast().index() > 0;
    return (group.isVoter() || isRemoved)
        && restoreDetector.isStartupCheckDone()
        && !persistentState.isRebuilding()
        && log.getLostPoint() == null
        && !health.isDiskStalled()
        && (!health.isBlockedByDamage()
            || context.getTimeMs() - leaderKnownTimeMs >= RaftTimeouts.DAMAGED_CANDIDATE_DELAY_MS);
  }

  /** Returns whether the node is in contact with its group, and its data is complete. */
  boolean canServeReads() {
    return role instanceof Leader
        || (group.hasRecentLeaderContact() && !isLearner() && log.getLostPoint() == null);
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

  boolean isCutOff() {
    return contact.isCutOff();
  }

  boolean isLearner() {
    return !group.isVoter()
        || group.isStandby()
        || persistentState.isRebuilding()
        || persistentState.isRestored();
  }

  @Override
  public RoleState getRoleState() {
    return role;
  }

  WitnessedCommits getWitnessedCommits() {
    return witnessedCommits;
  }

  LogComparison getLogComparison() {
    return logComparison;
  }

  SupersededNodeDetector getSupersededNodes() {
    return supersededNodes;
  }

  DivergenceDetector getDivergenceDetector() {
    return divergenceDetector;
  }
}
