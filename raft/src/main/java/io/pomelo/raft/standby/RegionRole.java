package io.pomelo.raft.standby;

import io.netty.buffer.ByteBuf;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.HistoryUpdate.TermBoundary;
import io.pomelo.raft.message.LeaseAge;
import io.pomelo.raft.message.LogMark;
import io.pomelo.raft.message.RegionEpoch;
import io.pomelo.raft.message.StreamMessage;
import io.pomelo.raft.message.StreamMessage.Function;
import io.pomelo.raft.message.StreamMessage.Status;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.RoleTransitions;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogPoint;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's part in a group that has two regions. It is <i>active</i> and takes part in Raft, or
 * it copies the applied log of another replica. Only one region has active replicas that can apply
 * a new entry, unless an operator has ordered a failover. See journal/standby.md.
 */
public final class RegionRole {
  /** The parts of a replica that a snapshot replaces. */
  public interface AppliedLog {
    LogPoint getAppliedPoint();

    /** Forgets the entries that were read for apply, and returns where apply will stop. */
    long discardUnappliedEntries();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(RegionRole.class);

  /** The old region may hold elections until it has applied the handover. They stay below this. */
  private static final long HANDOVER_TERM_COUNT = 256;

  private static final long PROBE_INTERVAL_MS = 150;
  private static final long REPORT_INTERVAL_MS = 10;

  /** How long a replica waits for the logs of its whole region after a failover. */
  private static final long SURVEY_TIMEOUT_MS = 500;

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final RoleTransitions roles;
  private final EpochStore store;
  private final AppliedLog appliedLog;
  private final PeerTable peers;
  private final StreamSender sender;
  private final StreamReceiver receiver;

  private int sourceId = GroupView.NO_NODE;
  private long epochStartTimeMs;
  private long nextProbeTimeMs;
  private long nextReportTimeMs;
  private @Nullable Status reportedStatus;
  private LogMark standbyMark = LogMark.NONE;
  private boolean isFenced;

  /** The wall time since which the group has a standby, or 0. */
  private long standbyExpectedTimeMs;

  public RegionRole(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      LogPositions positions,
      LocalHealth health,
      PeerMessenger messenger,
      RoleTransitions roles,
      EpochStore store,
      AppliedLog appliedLog) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.positions = positions;
    this.health = health;
    this.messenger = messenger;
    this.roles = roles;
    this.store = store;
    this.appliedLog = appliedLog;
    peers = new PeerTable(context);
    sender = new StreamSender(context, log, messenger);
    receiver = new StreamReceiver(context, log, persistentState, group, positions);
    if (store.getState().isActive()) {
      raiseTerm();
    } else {
      group.setStandbyPeerIds(List.of());
    }
    positions.raiseCommitPosition(
        Math.min(store.getState().handoverPosition(), log.getEndPosition()));
  }

  public RegionEpoch getEpoch() {
    return store.getEpoch();
  }

  /** Returns whether the replica takes part in Raft. */
  public boolean isActive() {
    return !group.isStandby();
  }

  /** Returns whether the log has entries that its source lacks, so that it copies nothing. */
  public boolean isDiverged() {
    return !isActive() && receiver.isDiverged();
  }

  /** Returns whether the replica is a standby with a complete state and news of the primary. */
  public boolean isFollowingPrimary() {
    return !isActive() && group.hasRecentLeaderContact() && hasCompleteState();
  }

  public boolean hasCompleteState() {
    return getServedPosition() > 0;
  }

  /** Returns, unless the replica is active, what it has stored. */
  public LogMark getStoredMark() {
    return isActive() ? LogMark.NONE : receiver.computeStoredMark();
  }

  /** Sets whether the other region is expected to copy the log. */
  public void setStandbyExpected(boolean isExpected) {
    if (!isExpected) {
      standbyExpectedTimeMs = 0;
      standbyMark = LogMark.NONE;
    } else if (standbyExpectedTimeMs == 0) {
      standbyExpectedTimeMs = context.environment().clock().getWallTimeMs();
    }
  }

  /** See {@link io.pomelo.raft.machine.ReplicatedLog#getStandbyPosition}. */
  public long getStandbyPosition() {
    if (isFenced) {
      // The other region has continued from an unknown position.
      return 0;
    }
    return standbyExpectedTimeMs == 0 ? Long.MAX_VALUE : standbyMark.position();
  }

  /** See {@link io.pomelo.raft.machine.ReplicatedLog#getStandbyLagMs}. */
  public long getStandbyLagMs() {
    if (!isActive()
        || isFenced
        || getStandbyPosition() >= appliedLog.getAppliedPoint().endPosition()) {
      return 0;
    }
    long storedTimeMs = standbyMark.timeMs() > 0 ? standbyMark.timeMs() : standbyExpectedTimeMs;
    return Math.max(0, context.environment().clock().getWallTimeMs() - storedTimeMs);
  }

  public boolean isFenced() {
    return isFenced;
  }

  /** Returns the end of the last entry below {@code term}, or -1 if that is unknown. */
  public long findEndBeforeTerm(long term) {
    LogPoint end = log.findTermEnd(term - 1);
    return end != null
        ? end.endPosition()
        : persistentState.getTermBoundaries().stream()
            .filter(boundary -> boundary.previousTerm() < term && term <= boundary.nextTerm())
            .mapToLong(TermBoundary::position)
            .findFirst()
            .orElse(-1);
  }

  /** Returns a time at which the group had acknowledged nothing that this log lacks, or 0. */
  public long getDataTimeMs() {
    return Math.max(getStoredMark().timeMs(), group.getLogClock().getLastTimestampMs());
  }

  /** A checkpoint beyond a handover would hide it from a replica that has not stored its role. */
  public boolean mayApply() {
    return isActive() || store.isDurable();
  }

  /** A replica in Raft would skip the handover if it installed a later checkpoint. */
  public boolean mayServeSnapshot(int peerId) {
    return sender.isSubscriber(peerId) || (isActive() && !RemoteNodeIds.isRemote(peerId));
  }

  /** Sets the nodes that have a replica of the group, by their ids within each region. */
  public void setRegionNodeIds(List<Integer> localNodeIds, List<Integer> remoteNodeIds) {
    peers.setPeerIds(
        localNodeIds.stream().filter(nodeId -> nodeId != context.identity().nodeId()).toList(),
        remoteNodeIds.stream().map(RemoteNodeIds::toRemoteId).toList());
    if (!isActive()) {
      group.setStandbyPeerIds(peers.getLocalIds());
    }
  }

  /** Makes a replica without a log a standby, even a founding voter. Any other is unaffected. */
  public void joinStandby() {
    if (isActive() && log.getLast().index() == 0 && getEpoch().number() == 0) {
      beginEpoch(RegionEpoch.INITIAL.invertRole(), 0);
    }
  }

  /** Returns the body of a command that hands the group over to {@code voters}. */
  public RegionEpoch createHandover(long epochNumber, long failoverTerm, List<Voter> voters) {
    return new RegionEpoch(
        epochNumber,
        /* isPrimary= */ false,
        persistentState.getTerm() + HANDOVER_TERM_COUNT,
        failoverTerm,
        0,
        voters);
  }

  /**
   * Handles the end of an entry with a handover, and returns whether apply must stop there. A
   * replica that replays the entry in a later epoch, or after a restore, has a later term.
   */
  public boolean applyHandover(ByteBuf command, long endPosition) {
    RegionEpoch next = RegionEpoch.decode(command).withStartPosition(endPosition);
    if (!isActive() || persistentState.getTerm() >= next.firstTerm()) {
      return false;
    }
    beginEpoch(next, endPosition);
    return true;
  }

  /** Continues from the newest log of this region, without the other one. */
  public void failOver(long epochNumber, long firstTerm, List<Voter> voters) {
    if (epochNumber > getEpoch().number()) {
      isFenced = false;
      beginEpoch(new RegionEpoch(epochNumber, true, firstTerm, firstTerm, 0, voters), 0);
    }
  }

  /**
   * Isolates a replica of the region that a failover has left, until the process ends. Its voters
   * stay in Raft, or return to it, so that a leader can answer for the entries that were not
   * shipped.
   */
  public void fenceReplica() {
    isFenced = true;
    sender.closeStreams();
    if (!isActive() && group.isVoter()) {
      joinRaft(/* hasNewestLog= */ true);
    }
  }

  public void handleMessage(int peerId, StreamMessage message) {
    if (isFenced || !peers.isPeer(peerId)) {
      return;
    }
    RegionEpoch epoch =
        RemoteNodeIds.isRemote(peerId) ? message.epoch().invertRole() : message.epoch();
    if (epoch.number() > getEpoch().number()) {
      learnEpoch(epoch);
    }
    boolean isSameEpoch =
        epoch.number() == getEpoch().number() && epoch.isPrimary() == getEpoch().isPrimary();
    switch (message) {
      case Status status -> {
        if (isSameEpoch) {
          handleStatus(peerId, status);
        }
        if (status.isResponseRequired() && (isActive() || RemoteNodeIds.isRemote(peerId))) {
          sendStatus(peerId, createStatus(), /* isResponseRequired= */ false);
        }
      }
      case StreamMessage.Batch batch -> {
        if (isSameEpoch && peerId == sourceId && !isActive() && store.isDurable()) {
          peers.recordContact(peerId);
          // Others wait for the relay and for a replica without a state, so those must not wait.
          receiver.handleBatch(
              batch,
              () ->
                  !RemoteNodeIds.isRemote(peerId)
                      && hasCompleteState()
                      && peers.hasPrecedingRebuild(batch.startPosition()));
        }
      }
    }
  }

  private void handleStatus(int peerId, Status status) {
    peers.recordStatus(peerId, status);
    if (getServedPosition() > 0) {
      sender.handleStatus(peerId, status, appliedLog.getAppliedPoint());
    }
    if (RemoteNodeIds.isRemote(peerId) && status.majorityStored().timeMs() > 0) {
      standbyMark = status.majorityStored();
    }
  }

  public void onPeerDisconnected(int peerId) {
    peers.removePeer(peerId);
  }

  public void onPeerTransferProgress(int peerId) {
    peers.recordContact(peerId);
  }

  private void learnEpoch(RegionEpoch epoch) {
    long term = Math.max(persistentState.getTerm(), log.getLast().term());
    if (epoch.isPrimary() && isActive() && term >= epoch.firstTerm()) {
      // The replica was created in that epoch, or restored from a backup.
      store.setState(new EpochStore.State(epoch, /* isActive= */ true, 0));
      group.setEpochFirstTerm(epoch.firstTerm());
    } else if (epoch.isPrimary()
        || log.getLast().index() == 0
        || Math.max(term, getEpoch().failoverTerm()) >= epoch.failoverTerm()) {
      // Otherwise a failover has left this region, whose log may have the only copy of entries.
      beginEpoch(epoch, 0);
    }
  }

  private void beginEpoch(RegionEpoch epoch, long handoverPosition) {
    LOGGER.info(
        "{} belongs to the {} region in epoch {}",
        context.name(),
        epoch.isPrimary() ? "primary" : "standby",
        epoch.number());
    if (isActive()) {
      roles.becomeFollower(GroupView.NO_NODE);
      group.setStandbyPeerIds(peers.getLocalIds());
      // Raft may have committed entries after the handover, which the next epoch replaces.
      positions.resetCommitPosition(appliedLog.discardUnappliedEntries());
    }
    store.setState(new EpochStore.State(epoch, /* isActive= */ false, handoverPosition));
    group.setEpochFirstTerm(epoch.firstTerm());
    epochStartTimeMs = context.getTimeMs();
    nextProbeTimeMs = 0;
    setStandbyExpected(false);
    sourceId = GroupView.NO_NODE;
    peers.clear();
    sender.closeStreams();
  }

  /** Called after apply. */
  public void poll() {
    if (isActive()) {
      installFirstVoters();
    }
    if (!store.isDurable()) {
      store.saveChange(log.getDurable().endPosition());
    } else if (!isActive() && !isFenced) {
      pollStandby();
    }
    if (sender.hasSubscribers() && store.isDurable()) {
      if (getServedPosition() > 0) {
        sender.sendBatches(getEpoch(), appliedLog.getAppliedPoint(), getNewestMark());
      } else {
        sender.closeStreams();
      }
    }
  }

  /** Until the epoch has an entry, the log names the other region. An empty log must not lead. */
  private void installFirstVoters() {
    RegionEpoch epoch = getEpoch();
    if (log.getLast().term() < epoch.firstTerm()
        && epoch.isPrimary()
        && log.getLast().index() > 0
        && !group.getMembership().voters().equals(epoch.voters())) {
      group.setMembership(new Membership(epoch.voters()));
    }
  }

  private void pollStandby() {
    if (store.getState().isActive()) {
      joinRaft(
          peers.listLocalStatuses().stream()
              .noneMatch(status -> status.last().isNewerThan(log.getLast())));
    } else if (getEpoch().isPrimary() && canJoinRaft()) {
      store.setState(
          new EpochStore.State(getEpoch(), /* isActive= */ true, getEpoch().startPosition()));
      store.saveChange(log.getDurable().endPosition());
    } else if (context.getTimeMs() >= nextReportTimeMs) {
      nextReportTimeMs = context.getTimeMs() + REPORT_INTERVAL_MS;
      selectSource();
      sendStatuses();
    }
    if (!isActive()) {
      // Snapshots are requested from this node.
      group.setLeaderId(sourceId);
    }
  }

  private boolean canJoinRaft() {
    if (getEpoch().isFailover()) {
      return nextProbeTimeMs > 0
          && (peers.listLocalStatuses().size() == peers.getLocalIds().size()
              || context.getTimeMs() - epochStartTimeMs >= SURVEY_TIMEOUT_MS);
    }
    return !persistentState.isRebuilding()
        && positions.getDurableCommitPosition() >= getEpoch().startPosition();
  }

  private void joinRaft(boolean hasNewestLog) {
    LOGGER.info("{} takes part in Raft from position {}", context.name(), log.getEndPosition());
    group.clearStandbyPeerIds();
    // This region has seen none of the renewals that were not commands.
    group.getLeaseRenewals().recordRenewal(LeaseAge.ANY_LEASE);
    sourceId = GroupView.NO_NODE;
    raiseTerm();
    installFirstVoters();
    roles.becomeFollower(GroupView.NO_NODE);
    if (!hasNewestLog && getEpoch().isFailover()) {
      // Two replicas that lag could elect each other, and lose more than the operator was told.
      roles.getRoleState().restartElectionTimer();
    }
  }

  private void raiseTerm() {
    long term = Math.max(getEpoch().firstTerm(), log.getLast().term());
    if (persistentState.getTerm() < term) {
      persistentState.setVote(term, GroupView.NO_NODE);
    }
  }

  private void selectSource() {
    boolean mayRelay = !health.isDiskStalled() && !health.isBlockedByDamage();
    int selectedId = peers.selectSource(sourceId, log.getEndPosition(), mayRelay);
    if (selectedId != sourceId) {
      int previousId = sourceId;
      sourceId = selectedId;
      receiver.restartStream();
      if (RemoteNodeIds.isRemote(previousId)) {
        sendStatus(previousId, createStatus(), /* isResponseRequired= */ false);
      }
    }
  }

  /** The source and the own region learn of each change, and the other region is only probed. */
  private void sendStatuses() {
    Status status = createStatus();
    boolean isProbe = context.getTimeMs() >= nextProbeTimeMs;
    if (isProbe) {
      nextProbeTimeMs = context.getTimeMs() + PROBE_INTERVAL_MS;
    } else if (status.equals(reportedStatus)) {
      return;
    }
    reportedStatus = status;
    peers.getLocalIds().forEach(peerId -> sendStatus(peerId, status, isProbe));
    for (int peerId : peers.getRemoteIds()) {
      if (isProbe || peerId == sourceId) {
        sendStatus(peerId, status, isProbe);
      }
    }
  }

  private Status createStatus() {
    LogMark stored = getStoredMark();
    return new Status(
        getEpoch(),
        getFunction(),
        /* isResponseRequired= */ false,
        persistentState.getVotingPoint(log),
        getServedPosition(),
        stored,
        isActive() ? LogMark.NONE : peers.computeMajorityMark(stored),
        receiver.getStreamId(),
        receiver.getStreamStart(),
        receiver.getWindowStartPosition());
  }

  private void sendStatus(int peerId, Status status, boolean isResponseRequired) {
    if (store.isDurable()) {
      messenger.sendMessage(peerId, status.addressTo(peerId == sourceId, isResponseRequired));
    }
  }

  private Function getFunction() {
    if (isActive()) {
      return group.isLocalLeader() ? Function.LEADER : Function.MEMBER;
    }
    return RemoteNodeIds.isRemote(sourceId) && !isDiverged() ? Function.RELAY : Function.RECEIVER;
  }

  private long getServedPosition() {
    LogPoint applied = appliedLog.getAppliedPoint();
    boolean isInLog = log.getTerm(applied.index()) == applied.term();
    return isInLog && !persistentState.isRebuilding() && !isDiverged() ? applied.endPosition() : 0;
  }

  /** Only a leader that has applied all earlier terms knows what the group has acknowledged. */
  private LogMark getNewestMark() {
    if (!isActive()) {
      return getEpoch().isPrimary() ? LogMark.NONE : receiver.getNewestMark();
    }
    LogPoint applied = appliedLog.getAppliedPoint();
    return group.isLocalLeader() && applied.term() == persistentState.getTerm()
        ? new LogMark(applied.endPosition(), context.environment().clock().getWallTimeMs())
        : LogMark.NONE;
  }
}
