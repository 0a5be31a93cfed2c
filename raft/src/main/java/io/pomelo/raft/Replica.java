package io.pomelo.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.apply.CatchUpThrottle;
import io.pomelo.raft.apply.StateLoader;
import io.pomelo.raft.apply.StoredState;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.config.ReplicaIdentity;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.election.LeadershipTransfer;
import io.pomelo.raft.export.ApplyPause;
import io.pomelo.raft.export.LogDescription;
import io.pomelo.raft.export.ReplicaExport;
import io.pomelo.raft.machine.DiskStatus;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.raft.machine.StateMachineFactory;
import io.pomelo.raft.message.LeaseAge;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.RepairMessage;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.raft.message.StreamMessage;
import io.pomelo.raft.repair.Repairer;
import io.pomelo.raft.repair.Scrubber;
import io.pomelo.raft.replication.Leader;
import io.pomelo.raft.rollback.LogComparison;
import io.pomelo.raft.snapshot.SnapshotReceiver;
import io.pomelo.raft.standby.EpochStore;
import io.pomelo.raft.standby.RegionRole;
import io.pomelo.raft.state.ActiveClock;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.PeerMessenger;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.RebuildRate;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.raft.state.StoredLog;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.DiskReserve;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a Raft group: its log, its consensus state and its state machine. Every method is
 * called on the replica thread. The owner calls {@link #poll} after each batch of events, executor
 * completions included, and after {@link #getMaxPollDelayMs} at the latest.
 */
public final class Replica<M extends StateMachine> implements AutoCloseable {
  /** The longest time between two polls of a replica that is not idle. */
  public static final long POLL_INTERVAL_MS = 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final class CurrentAppliedLog implements RegionRole.AppliedLog {
    @Override
    public LogPoint getAppliedPoint() {
      return generation.applier().getAppliedPoint();
    }

    @Override
    public long discardUnappliedEntries() {
      return generation.applier().discardUnappliedEntries();
    }
  }

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final LogPositions positions;
  private final LocalHealth health;
  private final PeerMessenger messenger;
  private final RaftNode node;
  private final Leadership leadership;
  private final RecoveryProgress recovery;
  private final ReplicaLog replicatedLog;
  private final GenerationLoader<M> generationLoader;
  private final SnapshotReceiver snapshotReceiver;
  private final LeadershipTransfer leadershipTransfer;
  private final CatchUpThrottle catchUpThrottle;
  private final Repairer repairer;
  private final Scrubber scrubber;
  private final PollSchedule pollSchedule;
  private final ApplyPause applyPause;
  private final RegionRole region;
  private final MembershipReconciler membershipReconciler;
  private Generation<M> generation;

  private boolean isClosed;

  private Replica(
      Path directory,
      ReplicaContext context,
      StoredLog storedLog,
      PersistentState persistentState,
      StateLoader<M> stateLoader,
      StoredState state)
      throws IOException {
    this.context = context;
    this.persistentState = persistentState;
    log = storedLog.log();
    group =
        new GroupView(context.identity(), context.environment().clock(), storedLog.membership());
    group.getLogClock().recordTimestamp(storedLog.timestampMs());
    EpochStore epochStore = new EpochStore(directory, context.environment());
    group.setEpochFirstTerm(epochStore.getEpoch().firstTerm());
    positions = new LogPositions(log, context.options(), group);
    health = new LocalHealth(log, context.options());
    messenger = new PeerMessenger(context, persistentState);
    node = new RaftNode(context, log, persistentState, group, positions, health, messenger);
    region =
        new RegionRole(
            context,
            log,
            persistentState,
            group,
            positions,
            health,
            messenger,
            node,
            epochStore,
            new CurrentAppliedLog());
    snapshotReceiver =
        new SnapshotReceiver(
            context,
            log,
            persistentState,
            group,
            positions,
            messenger,
            stateLoader.getDirectories(),
            this::installSnapshot);
    leadershipTransfer = new LeadershipTransfer(context, group, node);
    catchUpThrottle = new CatchUpThrottle(context, log, positions);
    repairer = new Repairer(context, log, persistentState, group, positions, health, messenger);
    membershipReconciler = new MembershipReconciler(this, context.identity().nodeId());
    pollSchedule = new PollSchedule(context, log, node);
    leadership = new Leadership(node, group, health, this::getGeneration);
    recovery =
        new RecoveryProgress(context, log, group, positions, node, region, repairer, leadership);
    replicatedLog =
        new ReplicaLog(
            context,
            persistentState,
            group,
            positions,
            health,
            node,
            region,
            leadership,
            recovery,
            this::getGeneration);
    applyPause = new ApplyPause(replicatedLog, persistentState, context.environment().clock());
    scrubber = new Scrubber(context, log, persistentState, directory);
    scrubber.addMetadataTask(stateLoader.getDirectories()::repairPointer);
    generationLoader =
        new GenerationLoader<>(
            context,
            log,
            persistentState,
            group,
            positions,
            messenger,
            region,
            stateLoader,
            repairer,
            scrubber,
            replicatedLog);
    generation = generationLoader.loadGeneration(state);
    scrubber.resumeVerification(generation.directory(), generation.machine().listStores());
    if (log.getEndPosition() > 0) {
      LOGGER.info(
          "{} has applied its log up to position {} of {}",
          context.name(),
          getAppliedPosition(),
          log.getEndPosition());
    }
    recovery.updateRecoveryEnd();
  }

  /**
   * Recovers the replica in {@code directory}, or creates it. Blocks.
   *
   * @param initialMembership the membership that the group was created with, identical on all of
   *     its nodes. It applies only while the log is empty. A replica that is not among its voters
   *     starts as a learner.
   */
  public static <M extends StateMachine> Replica<M> open(
      Path directory,
      ReplicaIdentity identity,
      Membership initialMembership,
      ReplicaOptions options,
      ReplicaEnvironment environment,
      StateMachineFactory<M> factory)
      throws IOException {
    environment.fileSystem().createDirectories(directory);
    Path logDirectory = StoredLog.resolveDirectory(directory);
    PersistentState persistentState =
        DiskReserve.runRecoveryStep(
            environment.fileSystem(),
            logDirectory,
            () -> PersistentState.open(directory, environment));
    boolean hasPeers = !initialMembership.getNodeIds().equals(List.of(identity.nodeId()));
    StateLoader<M> stateLoader = new StateLoader<>(directory, environment, factory, hasPeers);
    StoredState state =
        DiskReserve.runRecoveryStep(
            environment.fileSystem(), logDirectory, stateLoader::recoverState);
    LogPoint checkpointPoint = state.getPositions().applied();
    StoredLog storedLog =
        StoredLog.open(
            logDirectory, options.log(), checkpointPoint, initialMembership, environment);
    CommitLog log = storedLog.log();
    try {
      boolean isShortened = checkpointPoint.index() > log.getLast().index();
      if (isShortened && log.getLostPoint() == null) {
        // The log was deleted or rolled back together with its sync marker.

        persistentState.setRestored(true);
      }
      if (!hasPeers && (log.getLostPoint() != null || isShortened)) {
        throw log.newCorruptionException(
            log.getEndPosition(),
            "the log is damaged at position "
                + log.getEndPosition()
                + ", and the group has no other replica to repair it from; restore the data directory from a backup");
      }
      String name = "Replica " + directory.getFileName() + " of node " + identity.nodeId();
      ReplicaContext context =
          new ReplicaContext(
              name,
              identity,
              options,
              environment,
              new ActiveClock(environment.clock()),
              new RebuildRate(options.rebuildBytesPerSecond()));
      return new Replica<>(directory, context, storedLog, persistentState, stateLoader, state);
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private Generation<M> getGeneration() {
    return generation;
  }

  private void replaceGeneration(Path directory) {
    generation.close();
    // The checkpoint may cover commands that renewed leases.
    replicatedLog.recordAppliedRenewal(LeaseAge.ANY_LEASE);
    try {
      generation =
          generationLoader.loadGeneration(StoredState.open(directory, context.environment()));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private void installSnapshot(Path directory) {
    if (isClosed) {
      return;
    }
    Path oldDirectory = generation.directory();
    replaceGeneration(directory);
    scrubber.verifySnapshot(generation.directory(), generation.machine().listStores());
    LOGGER.info(
        RecoveryEvent.SNAPSHOT_INSTALLED.getMarker(),
        "{} installed the checkpoint at position {}",
        context.name(),
        getAppliedPosition());
    StorageExecutors executors = context.environment().executors();
    executors.executeIo(
        executors.background(),
        () -> context.environment().fileSystem().deleteRecursively(oldDirectory));
  }

  /** Returns the current state machine. Installing a snapshot replaces it, so do not keep it. */
  public M getStateMachine() {
    return generation.machine();
  }

  public ReplicatedLog getLog() {
    return replicatedLog;
  }

  public Leadership getLeadership() {
    return leadership;
  }

  /** See {@link ReplicatedLog#isLeader}. */
  public boolean isLeader() {
    return leadership.isLeader();
  }

  /** See {@link ReplicatedLog#getFormatVersion}. */
  public int getFormatVersion() {
    return group.getFormatVersion();
  }

  /** See {@link ReplicatedLog#getAppliedPosition}. */
  public long getAppliedPosition() {
    return generation.applier().getAppliedPosition();
  }

  /** Handles a message, which is borrowed. One that is malformed or misdirected is dropped. */
  public void handlePeerMessage(int fromNodeId, ByteBuf message) {
    MessageHeader sender;
    PeerMessage body;
    try {
      sender = MessageHeader.decode(message);
      body = sender.type().decodeBody(message);
    } catch (PomeloException | IndexOutOfBoundsException e) {
      LOGGER.warn(
          "{} drops a message from node {}: {}", context.name(), fromNodeId, e.getMessage());
      return;
    }
    if (!sender.clusterId().equals(context.identity().clusterId())
        || sender.nodeId() != RemoteNodeIds.toLocalId(fromNodeId)) {
      LOGGER.warn(
          "{} drops a message from node {} of cluster {}: expected node {} of cluster {}",
          context.name(),
          sender.nodeId(),
          sender.clusterId(),
          fromNodeId,
          context.identity().clusterId());
      return;
    }
    switch (body) {
      case StreamMessage streamMessage -> region.handleMessage(fromNodeId, streamMessage);
      case SnapshotMessage.ManifestRequest _ when !region.mayServeSnapshot(fromNodeId) -> {}
      case RepairMessage repairMessage -> repairer.handleMessage(fromNodeId, repairMessage);
      case SnapshotMessage.ManifestRequest request -> {
        // A damaged file would fail each transfer until the next pass.
        scrubber.startPasses();
        generation.snapshotSender().handleManifestRequest(fromNodeId, request);
      }
      case SnapshotMessage.ChunkRequest request ->
          generation.snapshotSender().handleChunkRequest(fromNodeId, request);
      case SnapshotMessage.Manifest manifest ->
          snapshotReceiver.handleManifest(fromNodeId, manifest);
      case SnapshotMessage.ManifestPart part ->
          snapshotReceiver.handleManifestPart(fromNodeId, part);
      case SnapshotMessage.Chunk chunk -> snapshotReceiver.handleChunk(chunk);
      case SnapshotMessage.Expired expired -> snapshotReceiver.handleExpiry(expired.snapshotId());
      default -> {
        if (!RemoteNodeIds.isRemote(fromNodeId)) {
          node.handleMessage(sender, body);
        }
      }
    }
    leadership.announceLeadership();
  }

  /**
   * Runs {@code task} on the background executor once in each scrub interval, to repair files of
   * the owner.
   */
  public void addScrubTask(StorageExecutors.IoTask task) {
    scrubber.addMetadataTask(task);
  }

  /** Returns a commit for witnesses to remember, or NONE. This replica's disk contains it. */
  public CommitPoint getStoredCommit() {
    return node.getWitnessedCommits().getStoredCommit();
  }

  /** Reports a result of {@link #getStoredCommit} on any replica of the group. */
  public void recordWitnessedCommit(CommitPoint point, String witnessName) {
    node.getWitnessedCommits().recordCommit(point, witnessName);
    leadership.announceLeadership();
  }

  /** Reports a witnessed commit whose entries differ from those at the same positions here. */
  public void recordLostCommit(CommitPoint point, String witnessName) {
    node.getWitnessedCommits().recordLoss(point, witnessName);
    leadership.announceLeadership();
  }

  /** Reports a result of {@link #getStoredCommit} in this data directory, before the first poll. */
  public void checkStoredCommit(CommitPoint point, String witnessName) {
    node.getWitnessedCommits().recordStoredCommit(point, witnessName);
  }

  /**
   * Creates a replica without a log in {@code directory}, for a voter that has discarded its own.
   * It votes only in unanimous elections until it has caught up. Blocks.
   */
  public static void createEmptyVoter(Path directory, FileSystem fileSystem) throws IOException {
    fileSystem.createDirectories(directory);
    PersistentState.replaceLostVote(directory, fileSystem);
  }

  /** Returns whether the replica's files may be an old copy that no leader has verified yet. */
  public boolean isRestored() {
    return persistentState.isRestored();
  }

  public LogDescription describeLog() {
    LogPoint last = log.getLast();
    LogPoint replicated = persistentState.getLastReplicatedPoint(log);
    return new LogDescription(
        log.getStart(),
        log.findPoint(last.index() - 1),
        last,
        positions.getDurableCommitPosition(),
        !persistentState.isRebuilding()
            && log.getLostPoint() == null
            && !health.isBlockedByDamage(),
        node.getWitnessedCommits().isMissingFrom(replicated)
            ? node.getWitnessedCommits().describeMissingCommit()
            : "",
        !replicated.equals(last),
        getFormatVersion());
  }

  public LogComparison getLogComparison() {
    return node.getLogComparison();
  }

  public RegionRole getRegion() {
    return region;
  }

  /**
   * Proposes that {@code voters}, of the other region, continue the log, and stops leading. Returns
   * false unless this replica leads. The next leader serves again if the proposal is lost.
   */
  public boolean handOver(long epochNumber, long failoverTerm, List<Voter> voters) {
    Leader leader = leadership.findLeader();
    if (leader == null) {
      return false;
    }
    ByteBuf command = Unpooled.buffer();
    region.createHandover(epochNumber, failoverTerm, voters).encode(command);
    leader.proposeCommand(EntryPayload.HAND_OVER, command);
    leadership.retireLeader();
    return true;
  }

  public ApplyPause getApplyPause() {
    return applyPause;
  }

  /** The result must not be kept, since installing a snapshot replaces it. */
  public ReplicaExport getExport() {
    return generation.export();
  }

  /**
   * Gives up the entries that this replica lacks, and campaigns among the voters of {@code
   * membership} in a new restore generation. Commits still need a majority of those. Returns false,
   * and changes nothing, if the replica knows a leader or is not one of them.
   */
  public boolean forceMembership(Membership membership) {
    if (recovery.isLeaderKnown()
        || group.isStandby()
        || !membership.voters().contains(context.identity().toVoter())
        || !describeLog().isIntact()) {
      return false;
    }
    LOGGER.warn(
        RecoveryEvent.MEMBERSHIP_CHANGED.getMarker(),
        "{} is promoted by an operator, and changes the group to {}",
        context.name(),
        membership);
    group.setMembership(membership);
    node.startElection(persistentState.computeRestoreTerm(context.environment().clock()));
    return true;
  }

  /** Reports that more bytes of a long frame from {@code nodeId} have arrived, for any replica. */
  public void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
    node.getRoleState().onPeerTransferProgress(nodeId, bytesPerSecond);
    region.onPeerTransferProgress(nodeId);
  }

  /** Reports that an established connection to {@code nodeId} has closed. */
  public void onPeerDisconnected(int nodeId) {
    node.getRoleState().onPeerDisconnected(nodeId);
    region.onPeerDisconnected(nodeId);
  }

  /** Commits, applies, handles timeouts, and starts the writes and sends for everything pending. */
  public void poll() {
    if (getFormatVersion() >= FormatVersion.V4) {
      // The entry that has raised the version may be partly applied.
      log.setVerifiedPosition(Math.max(getAppliedPosition(), positions.getCommitPosition()));
    }
    node.beginPoll();
    health
        .getReplicationWait()
        .recordPositions(
            log.getDurable().endPosition(),
            positions.getCommitPosition(),
            context.environment().clock().getMonotonicNanos());
    if (persistentState.isRebuilding()) {
      log.setRecyclableBytes(0, /* isReuseExpected= */ false);
      snapshotReceiver.poll(
          generation.machine().getDiskStatus().headroomBytes(),
          /* hasOldState= */ getAppliedPosition() > 0);
    } else if (repairer.isRecovered()) {
      if (!applyPause.isActive() && region.mayApply()) {
        generation.applier().applyEntries();
      }
      generation.checkpointer().poll();
      catchUpThrottle.poll(generation.machine().getDiskStatus(), generation.checkpointer());
    } else if (repairer.canRepeatRecovery()) {
      LOGGER.info(
          RecoveryEvent.DAMAGED_JOURNAL_RECOVERED.getMarker(),
          "{} repeats the recovery of its repaired state",
          context.name());
      replaceGeneration(generation.directory());
    }
    region.poll();
    positions.setStandbyPosition(region.getStandbyPosition());
    recovery.updateRecoveryEnd();
    if (node.getRoleState() instanceof Leader leader) {
      leader.recordAppliedPosition(getAppliedPosition());
    }
    leadership.announceLeadership();
    repairer.poll(
        getAppliedPosition(),
        repairer.isRecovered() && generation.machine().isWaitingForCorruptRecord());
    if (repairer.isRecovered()) {
      generation.machine().poll();
      scrubber.poll();
    }
    health.setBacklogDelayMs(generation.machine().getBacklogDelayMs());
    group.setLeaderNeededUrgently(generation.machine().needsLeaderUrgently());
    DiskStatus disk = generation.machine().getDiskStatus();
    health.setAtDiskBudget(
        !persistentState.isRebuilding() && catchUpThrottle.needsSendRefusal(disk));
    health.setDiskCapacityBytes(disk.capacityBytes());
    Leader servingLeader = leadership.findLeader();
    if (servingLeader != null) {
      membershipReconciler.poll(servingLeader, group.getMembership());
    }
    node.endPoll();
    leadershipTransfer.poll();
    leadership.announceLeadership();
    pollSchedule.recordPoll(getAppliedPosition());
  }

  /** Returns how long the next poll may be delayed if no event arrives. */
  public long getMaxPollDelayMs() {
    return pollSchedule.getMaxDelayMs();
  }

  /**
   * Returns how long log entries have waited without any becoming durable. It is 0 on a full disk,
   * where they wait for the space that other I/O frees.
   */
  public long getDiskWaitNanos() {
    return log.isDiskFull() ? 0 : log.getWriteStallNanos();
  }

  private Role getRole() {
    if (isLeader()) {
      return Role.LEADER;
    }
    // An operator who sees a follower may erase the next disk, which can hold the only intact copy.
    return repairer.isRecovered() && !scrubber.isVerifyingSnapshot()
        ? node.getRoleBeforeLeadership()
        : Role.LEARNER;
  }

  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        getRole(),
        persistentState.getTerm(),
        replicatedLog.getLeaderId(),
        log.getStartPosition(),
        getAppliedPosition(),
        positions.getCommitPosition(),
        log.getDurable().endPosition(),
        log.getEndPosition(),
        group.getMembership());
  }

  public void collectMetrics(List<MetricSample> samples) {
    ReplicaMetrics.collectMetrics(
        log,
        persistentState,
        group,
        leadership.findLeader(),
        replicatedLog.getApplyLagBytes(),
        samples);
  }

  /** Returns whether the replica ignores a leader whose log diverges from its own. */
  public boolean isDivergedFromLeader() {
    return !isLeader() && !node.getDivergenceDetector().describeDivergences().isEmpty();
  }

  /** Adds the replica's current problems to {@code issues}. */
  public void collectHealthIssues(List<HealthIssue> issues) {
    new ReplicaDiagnosis(
            context,
            log,
            group,
            positions,
            health,
            node,
            node.getWitnessedCommits(),
            node.getDivergenceDetector(),
            node.getLogComparison(),
            node.getSupersededNodes(),
            issues)
        .collectIssues(
            getStatus(),
            replicatedLog.isRecovering(),
            scrubber.isVerifyingSnapshot(),
            repairer.hasDamage());
  }

  /** Returns whether the replica has heard neither a leader nor a majority without one of late. */
  public boolean isCutOff() {
    return node.isCutOff();
  }

  /** See {@link LocalHealth#getStolenPercent}. */
  public void setStolenPercent(int percent) {
    health.setStolenPercent(percent);
  }

  /**
   * Hands leadership to {@code targetNodeId}, or to any voter if that is -1. The callback runs at a
   * later poll, within about a second, and reports whether that node leads. A leader whose target
   * is not caught up keeps leading throughout.
   */
  public void transferLeadership(int targetNodeId, ReplicatedLog.ConfirmationCallback callback) {
    leadershipTransfer.start(targetNodeId, callback);
  }

  /**
   * Adds {@code nodeId} as a learner, which becomes a voter once it has caught up. Returns false if
   * this replica does not lead or another change is uncommitted; {@link #getStatus} shows the
   * result.
   */
  boolean addNode(int nodeId) {
    Membership membership = group.getMembership();
    if (membership.getNodeIds().contains(nodeId)) {
      throw new IllegalArgumentException("node " + nodeId + " is already in the group");
    }
    Leader leader = leadership.findLeader();
    return leader != null && leader.changeMembership(membership.putLearner(nodeId));
  }

  /**
   * Makes the voters become {@code nodeIds} while this replica leads, in this term and later ones.
   * An empty list leaves the membership as it is.
   */
  public void setTargetNodeIds(List<Integer> nodeIds) {
    membershipReconciler.setTargetIds(nodeIds);
  }

  /** Keeps this replica from raising the group above {@code version}, or the lowest that serves. */
  public void setFormatVersionLimit(int version) {
    group.setFormatVersionLimit(version);
  }

  /** Overrides {@link ReplicaOptions#rebuildBytesPerSecond}, or restores it if empty. */
  public void setRebuildBytesPerSecond(Optional<Long> bytesPerSecond) {
    context
        .rebuildRate()
        .setBytesPerSecond(bytesPerSecond.orElse(context.options().rebuildBytesPerSecond()));
  }

  /** Removes {@code nodeId}, which may be the leader. The result is as for {@link #addNode}. */
  boolean removeNode(int nodeId) {
    Leader leader = leadership.findLeader();
    return leader != null && leader.changeMembership(group.getMembership().removeNode(nodeId));
  }

  /**
   * Sets the least {@link ReplicatedLog#getPacingShare}, which the node derives from the load of
   * its threads.
   */
  public void setCpuPacingShare(double share) {
    health.setCpuPacingShare(share);
  }

  /** Releases all resources. Nothing is flushed: whatever was acknowledged is already durable. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      node.becomeFollower(GroupView.NO_NODE);
      leadership.announceLeadership();
      generation.close();
      log.close();
    }
  }
}
