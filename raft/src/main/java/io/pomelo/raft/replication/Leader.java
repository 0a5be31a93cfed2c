package io.pomelo.raft.replication;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.Notification;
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
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leads one term: forms entries, commits them, changes the membership and steps down. */
public final class Leader implements RoleState {
  private static final Logger LOGGER = LoggerFactory.getLogger(Leader.class);

  /** The longest time without an entry while a clock is skewed. */
  private static final long SKEWED_ENTRY_INTERVAL_MS = 5000;

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final Quorum quorum;
  private final ClockSkewMonitor clockSkewMonitor;
  private final DiskTransferPolicy diskTransfer;
  private final CommitPacer pacer;
  private final PacingInterval pacingInterval = new PacingInterval();
  private final CommitStages stages = new CommitStages();
  private final VersionNegotiation versionNegotiation;

  /** The end of this term's first entry. Earlier entries commit only together with it. */
  private final long firstEntryEndPosition;

  /**
   * Distinguishes this leader's entries from those of another leader of the same term, which a
   * rollback allows. Their first entries can otherwise be equal, including the timestamp.
   */
  private final int entryNonce;

  /** The entry that collects proposals; empty while there are none. */
  private final ByteBuf openEntry;

  /** The end of this term's first entry with the current membership. */
  private long membershipEndPosition;

  private long nextMaintenanceTimeMs;
  private long lastEntryTimeMs;

  public Leader(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      PeerMessenger messenger,
      RoleTransitions roles,
      Set<Long> verifiedRestoreIds) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    positions.limitGroupCommitToLocalLog();
    this.health = health;
    this.messenger = messenger;
    this.roles = roles;
    quorum = new Quorum(context, log, group, positions, messenger, roles, verifiedRestoreIds);
    clockSkewMonitor = new ClockSkewMonitor(context);
    diskTransfer = new DiskTransferPolicy(context, log, positions, health, quorum);
    pacer = new CommitPacer(readMonotonicNanos());
    versionNegotiation = new VersionNegotiation(context, log, persistentState, group, this);
    entryNonce = Long.hashCode(readMonotonicNanos()) + context.identity().nodeId();
    openEntry = context.environment().allocator().buffer();
    appendMembershipEntry();
    firstEntryEndPosition = log.getEndPosition();
  }

  public long getFirstEntryEndPosition() {
    return firstEntryEndPosition;
  }

  /** Also negotiates the format version, once all earlier terms are applied. */
  public void recordAppliedPosition(long appliedPosition) {
    long nowNanos = readMonotonicNanos();
    pacingInterval.recordAppliedPosition(appliedPosition, nowNanos);
    stages.recordAppliedPosition(appliedPosition, nowNanos);
    if (appliedPosition >= firstEntryEndPosition) {
      versionNegotiation.poll();
    }
  }

  /** Returns whether the state machine may begin to serve requests as the leader. */
  public boolean isReady(long appliedPosition) {
    return appliedPosition >= firstEntryEndPosition
        && versionNegotiation.isSettled(appliedPosition);
  }

  public Quorum getQuorum() {
    return quorum;
  }

  /** Returns the end of everything proposed so far. */
  public long getProposedPosition() {
    return log.getEndPosition() + openEntry.readableBytes();
  }

  /** Adds a command to the open entry, and returns the log position of its body. */
  public long proposeCommand(int commandType, ByteBuf body) {
    if (openEntry.readableBytes() + body.readableBytes() > context.options().batchBytes()) {
      sealOpenEntry();
    }
    if (!openEntry.isReadable()) {
      EntryPayload.beginEntry(openEntry, group.getMembership());
    }
    return log.getEndPosition() + EntryPayload.writeCommand(openEntry, commandType, body);
  }

  private void appendMembershipEntry() {
    EntryPayload.beginEntry(openEntry, group.getMembership());
    sealOpenEntry();
    membershipEndPosition = log.getEndPosition();
  }

  private void sealOpenEntry() {
    if (openEntry.isReadable()) {
      long timestampMs = quorum.advanceLogClock();
      lastEntryTimeMs = context.getTimeMs();
      LogEntry.seal(
          openEntry,
          log.getLast(),
          EntryPayload.ENTRY_TYPE,
          persistentState.getTerm(),
          timestampMs,
          entryNonce);
      log.append(openEntry, 0);
      openEntry.clear();
      long nowNanos = readMonotonicNanos();
      stages.recordEntry(log.getEndPosition(), nowNanos);
      pacingInterval.recordReplicationWait(health.getReplicationWait().getMeanNanos());
      pacingInterval.recordEntry(log.getEndPosition(), nowNanos);
      pacer.recordEntry(
          nowNanos,
          pacingInterval.computeNanos(pacer.getMessagesPerSecond(), health.getCpuPacingShare()));
    }
  }

  /** Counts the application messages of the latest proposal. */
  public void recordMessages(int messageCount) {
    pacer.recordMessages(messageCount);
    stages.recordMessages(messageCount, readMonotonicNanos());
  }

  public CommitPacer getPacer() {
    return pacer;
  }

  public void collectMetrics(List<MetricSample> samples) {
    stages.collectMetrics(samples);
    samples.add(
        new MetricSample(
            Metric.COMMIT_INTERVAL_SECONDS, "", (double) pacer.getIntervalNanos() / 1e9));
  }

  /** Returns how long the open entry still waits for the pacer; 0 if it does not. */
  public long getPacingDelayNanos() {
    return openEntry.isReadable() ? Math.max(0, pacer.getRemainingNanos(readMonotonicNanos())) : 0;
  }

  private long readMonotonicNanos() {
    return context.environment().clock().getMonotonicNanos();
  }

  public void handleResponse(MessageHeader sender, AppendResponse response) {
    quorum.handleResponse(sender, response);
    clockSkewMonitor.recordReading(sender.nodeId(), response.wallTimeMs());
  }

  public boolean isClockSkewed(int followerId) {
    return clockSkewMonitor.isSkewed(followerId);
  }

  public void advanceCommitPosition() {
    long position = quorum.computeDurablePosition();
    if (position >= firstEntryEndPosition) {
      positions.raiseCommitPosition(position);
    }
    stages.recordCommit(
        log.getDurable().endPosition(), positions.getCommitPosition(), readMonotonicNanos());
  }

  @Override
  public void replicateLog() {
    boolean isPaced = getPacingDelayNanos() > 0;
    if (!isPaced && !isWaitingForPreviousEntry()) {
      sealOpenEntry();
    }
    for (Replicator replicator : quorum.getReplicators()) {
      replicator.sendRequests();
      // A paced entry follows soon, and carries the commit position.
      if (!isPaced) {
        replicator.announceCommit();
      }
    }
  }

  /**
   * Without an interval, proposals accumulate until the previous entry is written here, or is
   * committed without this disk. With one, a slow write here delays no entry for the followers.
   */
  private boolean isWaitingForPreviousEntry() {
    return pacer.getIntervalNanos() == 0
        && log.isWriting()
        && positions.getCommitPosition() < log.getEndPosition();
  }

  @Override
  public void poll() {
    quorum.completeConfirmations();
    if (group.getMembership().isJoint() && hasCommittedMembershipEntry()) {
      appendMembershipChange(group.getMembership().completeReplacement());
    }
    replicateLog();
    positions.setCatchUpPosition(quorum.computeCatchUpPosition());
    diskTransfer.measureDisks();
    if (context.getTimeMs() >= nextMaintenanceTimeMs) {
      nextMaintenanceTimeMs = context.getTimeMs() + RaftTimeouts.HEARTBEAT_INTERVAL_MS;
      maintainLogClock();
      promoteLearners();
      stepDownIfIneligible();
    }
  }

  /** A successor needs a recent timestamp in its log to tell which of two clocks is wrong. */
  private void maintainLogClock() {
    quorum.advanceLogClock();
    if (context.getTimeMs() - lastEntryTimeMs >= SKEWED_ENTRY_INTERVAL_MS
        && !openEntry.isReadable()
        && !health.isDiskFull()
        && group.getPeerIds().stream().anyMatch(this::isClockSkewed)) {
      EntryPayload.beginEntry(openEntry, group.getMembership());
      sealOpenEntry();
    }
  }

  private void stepDownIfIneligible() {
    if (!quorum.checkContact()) {
      // In a one-way partition, the followers have received every heartbeat until now.
      group
          .getPeerIds()
          .forEach(nodeId -> messenger.sendMessage(nodeId, Notification.STEPPED_DOWN));
      stepDown("a majority is unreachable");
    } else if (!group.isVoter() && isMembershipCommitted()) {
      String reason = "it was removed from the group";
      if (!transferLeadership(GroupView.NO_NODE, reason)) {
        stepDown(reason);
      }
    } else if (diskTransfer.isStallTransferDue()) {
      transferForDisk("its disk is stalled");
    } else if (quorum.getReplicators().stream().anyMatch(Replicator::hasReadFailure)) {
      String reason = "it cannot read entries that a follower needs";
      // If the damaged entry is uncommitted, the followers can elect a leader without it.
      if (diskTransfer.isReadTransferAllowed() && transferLeadership(GroupView.NO_NODE, reason)) {
        diskTransfer.recordReadTransfer();
      } else if (health.isBlockedByDamage()) {
        stepDown(reason);
      }
    } else if (health.isBlockedByDamage()) {
      transferLeadership(GroupView.NO_NODE, "it waits for a repair");
    } else if (health.isDiskFull()) {
      transferLeadership(GroupView.NO_NODE, "its disk is full");
    } else if (diskTransfer.isSlowDiskTransferDue()) {
      transferForDisk("its disk is much slower than its followers'");
    }
  }

  private void transferForDisk(String reason) {
    if (transferLeadership(GroupView.NO_NODE, reason)) {
      diskTransfer.recordTransfer();
    }
  }

  /**
   * Steps down in favor of {@code targetId}, or of any voter if that is NO_NODE. Returns false and
   * keeps leading unless the successor could serve at once.
   */
  public boolean transferLeadership(int targetId, String reason) {
    FollowerProgress successor = null;
    for (Replicator replicator : quorum.getReplicators()) {
      replicator.sendRequests();
      FollowerProgress progress = replicator.getProgress();
      if (progress != null
          && (targetId == GroupView.NO_NODE || targetId == progress.getVoter().nodeId())
          && replicator.hasSentWholeLog()
          && progress.isReadyToLead()
          && (successor == null || progress.getCaughtUpTimeMs() > successor.getCaughtUpTimeMs())) {
        successor = progress;
      }
    }
    if (successor == null) {
      return false;
    }
    messenger.sendMessage(successor.getVoter().nodeId(), Notification.TIMEOUT_NOW);
    stepDown(reason);
    return true;
  }

  private void stepDown(String reason) {
    LOGGER.info(
        RecoveryEvent.LEADER_STEPPED_DOWN.getMarker(),
        "{} steps down in term {}: {}",
        context.name(),
        persistentState.getTerm(),
        reason);
    roles.becomeFollower(GroupView.NO_NODE);
  }

  /** Returns whether {@code nodeId} is no voter, and could be one now. */
  public boolean isPromotable(int nodeId) {
    FollowerProgress progress = quorum.findProgress(nodeId);
    return progress != null
        && !progress.isVoter()
        && progress.isCaughtUp()
        && progress.getMaxFormatVersion() >= group.getFormatVersion();
  }

  /**
   * A replaced directory takes two changes: the old voter leaves, and then the new one joins. It
   * leaves only an odd number of voters, because the majority would otherwise shrink.
   */
  private void promoteLearners() {
    for (Replicator replicator : quorum.getReplicators()) {
      FollowerProgress progress = replicator.getProgress();
      if (progress != null && isPromotable(progress.getVoter().nodeId())) {
        Membership current = group.getMembership();
        int nodeId = progress.getVoter().nodeId();
        if (current.learnerIds().contains(nodeId)) {
          changeMembership(current.putVoter(progress.getVoter()));
          return;
        }
        if (current.voters().size() % 2 == 1) {
          changeMembership(current.putLearner(nodeId));
          return;
        }
      }
    }
  }

  /**
   * Appends {@code membership}, which differs from the current one by at most one voter, or begins
   * a replacement. Returns false while the previous change is uncommitted: two pending changes
   * could have disjoint majorities.
   */
  public boolean changeMembership(Membership membership) {
    if (!isMembershipCommitted()) {
      return false;
    }
    appendMembershipChange(membership);
    return true;
  }

  private void appendMembershipChange(Membership membership) {
    LOGGER.info(
        RecoveryEvent.MEMBERSHIP_CHANGED.getMarker(),
        "{} changes the group to {}",
        context.name(),
        membership);
    sealOpenEntry();
    group.setMembership(membership);
    quorum.updateReplicators();
    appendMembershipEntry();
  }

  /** Returns whether the last change is committed. A joint membership is only half of a change. */
  public boolean isMembershipCommitted() {
    return hasCommittedMembershipEntry() && !group.getMembership().isJoint();
  }

  private boolean hasCommittedMembershipEntry() {
    return positions.getCommitPosition() >= membershipEndPosition;
  }

  @Override
  public int getLeaderId() {
    return context.identity().nodeId();
  }

  @Override
  public boolean isRefusingPreVotes() {
    return true;
  }

  @Override
  public void onPeerDisconnected(int nodeId) {
    quorum.onPeerDisconnected(nodeId);
  }

  @Override
  public void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
    FollowerProgress progress = quorum.findProgress(nodeId);
    if (progress != null) {
      progress.recordContact();
    }
  }

  @Override
  public void close() {
    openEntry.release();
    quorum.failConfirmations();
  }
}
