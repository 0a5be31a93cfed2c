package io.pomelo.broker;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.archive.ArchiveService;
import io.pomelo.broker.archive.UploadPolicy;
import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.membership.NewConsumerMarks;
import io.pomelo.broker.core.AgeCorrection;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.BrokerEnvironment;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.GroupRequests;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.growth.AncestryMover;
import io.pomelo.broker.growth.SubscriptionMover;
import io.pomelo.broker.history.HistoryClient;
import io.pomelo.broker.history.HistoryService;
import io.pomelo.broker.inspection.InspectionService;
import io.pomelo.broker.inspection.KeyIndexService;
import io.pomelo.broker.inspection.KeyUsageTracker;
import io.pomelo.broker.inspection.LoadService;
import io.pomelo.broker.inspection.TimeSkewTracker;
import io.pomelo.broker.memory.MemoryBudgets;
import io.pomelo.broker.migration.SealMigration;
import io.pomelo.broker.move.ImportThrottle;
import io.pomelo.broker.move.MoveService;
import io.pomelo.broker.producer.ProducerService;
import io.pomelo.broker.producer.SessionTable;
import io.pomelo.broker.producer.attempt.AttemptHistory;
import io.pomelo.broker.queue.GroupExclusion;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.queue.RelocatedRecords;
import io.pomelo.broker.queue.UnrecordedRestore;
import io.pomelo.broker.retention.compaction.CompactionService;
import io.pomelo.broker.retention.expiry.RetentionService;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.space.BacklogQuotas;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.move.MoveReport;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.machine.DiskStatus;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.CompactedStore;
import io.pomelo.storage.log.LogRetention;
import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.staging.TimerBodyStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** One replica's broker: it assembles the components and passes the replica's events to them. */
public final class Broker implements StateMachine, RequestHandler {
  /**
   * The copy of history and the backfill of the key index yield while apply or delivery is further
   * behind.
   */
  private static final long MAX_HISTORY_COPY_DELAY_MS = 100;

  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Dispatcher dispatcher;
  private final RecordIds recordIds;
  private final GroupRequests peers;
  private final MemoryAccounting memory;
  private final MemoryBudgets budgets;
  private final RecordReader liveRecordReader;
  private final QueueTable queues;
  private final TimerService timers;
  private final TransactionService transactions;
  private final ReplicaBacklog backlog;
  private final ConsumerService consumers;
  private final SealMigration migration;
  private final MoveService moves;
  private final SessionTable sessions;
  private final CompactedStore compacted;
  private final TimerBodyStore timerBodies;
  private final LiveRecords liveRecords;
  private final DiskUsage diskUsage;
  private final CompactionService compaction;
  private final HistoryService history;
  private final ArchiveService archive;
  private final List<BrokerComponent> components;
  private final List<RepairableStore> stores;

  /** Restores the broker from {@code checkpoint}, with its files under {@code directory}. */
  public Broker(
      BrokerEnvironment environment,
      Path directory,
      ReplicatedLog log,
      Checkpoint checkpoint,
      RecordReader recordReader,
      LogRetention logRetention)
      throws IOException {
    this.log = log;
    memory = new MemoryAccounting(environment.groupId());
    proposer = new Proposer(log);
    dispatcher = new Dispatcher(log, proposer);
    peers = new GroupRequests(environment.clock(), this::listNodes);
    compacted =
        new CompactedStore(
            directory,
            checkpoint,
            recordReader,
            environment.fileSystem(),
            environment.executors(),
            environment.allocator());
    timerBodies =
        new TimerBodyStore(
            new QueueStoreContext(environment.fileSystem(), environment.executors(), directory),
            environment.options().getStagingLimits(),
            environment.allocator(),
            compacted.getRecordReader());
    recordIds = new RecordIds(checkpoint, log, proposer, dispatcher, environment);
    RelocatedRecords relocations = new RelocatedRecords(checkpoint);
    liveRecordReader = relocations.wrapReader(timerBodies.getRecordReader());
    BrokerContext context =
        new BrokerContext(
            environment.groupId(),
            environment.options(),
            environment.clock(),
            environment.random(),
            environment.allocator(),
            environment.fileSystem(),
            environment.executors(),
            directory,
            log,
            liveRecordReader,
            logRetention,
            memory,
            proposer,
            recordIds,
            dispatcher,
            peers);
    budgets = new MemoryBudgets(context, checkpoint);
    queues =
        new QueueTable(
            context,
            checkpoint,
            environment.initialMetadata(),
            relocations,
            new HistoryClient(context, this::getMetadata));
    ShardOwnership ownership = new ShardOwnership(checkpoint);
    OwnerSearches ownerSearches = new OwnerSearches(context, ownership, this::getMetadata);
    timers =
        new TimerService(
            context, checkpoint, queues, timerBodies, this::findRollback, ownerSearches);
    AgeCorrection ageCorrection = new AgeCorrection(context, checkpoint);
    transactions =
        new TransactionService(context, checkpoint, queues, timers, ageCorrection, ownerSearches);
    backlog = new ReplicaBacklog(context, timers::getFiringLagMs);
    consumers = new ConsumerService(context, checkpoint, queues, backlog);
    new NewConsumerMarks().registerHandlers(dispatcher);
    SubscriptionMover subscriptionMover = new SubscriptionMover(context, consumers);

    sessions = new SessionTable(context, checkpoint, transactions);

    liveRecords = new LiveRecords(dispatcher, transactions, timers, queues, compacted);
    diskUsage = new DiskUsage(context, queues, timers, liveRecords);
    archive =
        new ArchiveService(
            context, checkpoint, queues, environment.objectStore(), this::sampleDisk);
    diskUsage.setUploadFailureSource(archive::findUploadFailure);
    HistoryMeter historyMeter = new HistoryMeter(context, queues, diskUsage.getMeter());
    compaction = new CompactionService(context, checkpoint, compacted, liveRecords, diskUsage);
    history =
        new HistoryService(
            context,
            queues,
            diskUsage::isShortOfSpace,
            () -> backlog.computeGroupDelayMs() > MAX_HISTORY_COPY_DELAY_MS,
            archive::isInUse,
            () ->
                Math.min(timers.getLowestPendingPosition(), transactions.getLowestHeldPosition()));
    migration =
        new SealMigration(
            context,
            checkpoint,
            queues,
            transactions,
            consumers,
            history.getReader(),
            new ImportThrottle(diskUsage, backlog));
    AttemptHistory attempts =
        new AttemptHistory(context, checkpoint, queues, transactions, ownerSearches);
    KeyUsageTracker keyUsage = new KeyUsageTracker(context, checkpoint, queues);
    KeyIndexService keyIndex =
        new KeyIndexService(
            context,
            queues,
            keyUsage,
            () -> backlog.computeGroupDelayMs() > MAX_HISTORY_COPY_DELAY_MS);
    diskUsage.getMeter().setKeyIndexSize(keyIndex::getDiskBytes);
    SequencedMap<String, MoveParticipant> participants = new LinkedHashMap<>();
    participants.put("transactions", transactions.getMoves());
    participants.put("subscriptions", subscriptionMover);
    participants.put("ancestries", new AncestryMover(queues));
    participants.put("attempts", attempts.getMoves());
    participants.put("key-usage", keyUsage);
    TimeSkewTracker timeSkews = new TimeSkewTracker(context, checkpoint, queues);
    participants.put("time-skew", timeSkews);
    moves =
        new MoveService(
            context,
            checkpoint,
            queues,
            history,
            timers.getMoves(),
            transactions.getMoves(),
            ownership,
            participants,
            diskUsage,
            backlog);
    BacklogQuotas quotas = new BacklogQuotas(context, checkpoint);
    stores =
        List.of(
            queues.getIndexStore().getRepairableStore(),
            timers.getRepairableStore(),
            compacted.getRepairableStore(),
            queues.getIndexStore().getImportedStore());
    components =
        List.of(
            // First, so that its command precedes all others of a term.
            recordIds,
            peers,
            ageCorrection,
            budgets,
            queues,
            relocations,
            queues.getExclusion(),
            queues.getConfirmation(),
            new UnrecordedRestore(context, queues),
            timers,
            transactions,
            sessions,
            attempts,
            backlog,
            new ProducerService(
                context,
                sessions,
                attempts,
                queues,
                timers,
                transactions,
                diskUsage,
                quotas,
                backlog,
                keyUsage,
                timeSkews),
            keyUsage,
            timeSkews,
            keyIndex,
            new LoadService(context, queues, diskUsage, historyMeter),
            consumers,
            new InspectionService(
                context, queues, timers, transactions, consumers, ownership, timeSkews),
            subscriptionMover,
            migration,
            history,
            archive,
            ownership,
            ownerSearches,
            moves,
            new RetentionService(
                context,
                queues,
                timers,
                transactions,
                consumers,
                diskUsage,
                historyMeter,
                liveRecords,
                quotas,
                ageCorrection,
                archive),
            quotas,
            // Last, so that a snapshot sends its large, long-lived files after the others.
            compaction);
  }

  public SealMigration getMigration() {
    return migration;
  }

  public ClusterMetadata getMetadata() {
    return queues.getMetadata();
  }

  /** Replicates an update from the controller, if this replica leads. */
  public void proposeMetadataUpdate(MetadataUpdate update) {
    if (log.isLeader() && migration.admitUpdate(update)) {
      if (queues.getConfirmation().isPending() || moves.publishesLostHandover(update)) {
        history.getRecovery().proposeUpdate(update);
      } else {
        queues.proposeMetadataUpdate(update);
      }
    }
  }

  /** Returns a reader of all live records, compacted or not. */
  public RecordReader getRecordReader() {
    return liveRecordReader;
  }

  /** Returns what the leader tells the controller about sealed queues. */
  public GroupReport createReport() {
    GroupReport report =
        migration.createReport().withMoves(moves.listReports(), transactions.describeCheckRelays());
    return queues.getGroupStatus() != GroupStatus.ACTIVE && archive.hasUndeletedObjects()
        ? report.withUndeletedObjects()
        : report;
  }

  public List<MoveReport> listMoveReports() {
    return moves.listReports();
  }

  public List<HealthIssue> listHealthIssues() {
    List<HealthIssue> issues = new ArrayList<>();
    components.forEach(component -> component.collectHealthIssues(issues));
    return issues;
  }

  public void collectMetrics(List<MetricSample> samples) {
    diskUsage.collectMetrics(samples);
    components.forEach(component -> component.collectMetrics(samples));
  }

  public MemoryAccounting getMemory() {
    return memory;
  }

  public GroupRequests getPeers() {
    return peers;
  }

  public MemoryBudgets getBudgets() {
    return budgets;
  }

  public LiveRecords getLiveRecords() {
    return liveRecords;
  }

  public HistoryService getHistory() {
    return history;
  }

  public ArchiveService getArchive() {
    return archive;
  }

  public QueueTable getQueues() {
    return queues;
  }

  /** Returns whether this replica is in contact with a leader, and has nearly caught up with it. */
  public boolean isCurrent() {
    return log.isLeader()
        || (log.hasRecentLeaderContact()
            && !log.isRecovering()
            && log.getApplyLagBytes() <= Limits.MAX_COMMAND_BYTES);
  }

  public RecordIds getRecordIds() {
    return recordIds;
  }

  public SessionTable getSessions() {
    return sessions;
  }

  public TimerService getTimers() {
    return timers;
  }

  public TransactionService getTransactions() {
    return transactions;
  }

  public ConsumerService getConsumers() {
    return consumers;
  }

  /** Handles a request. Its body must have passed {@code ProduceBatch.validateFrame}. */
  @Override
  public void handleRequest(Request request, ByteBuf body) {
    if (queues.getExclusion().isExcluded() && GroupExclusion.isAdoptionRead(request.type())) {
      dispatcher.handleRequest(request, body);
      return;
    }
    queues.getExclusion().checkNotExcluded();
    // A restored controller may have to copy this group's metadata before it can confirm it, and
    // another restored group may wait for the outcome or the history of a move.
    if (request.type() != FrameType.GET_METADATA
        && request.type() != FrameType.DECIDE_MOVE
        && request.type() != FrameType.LIST_RETAINED_HISTORY) {
      queues.getConfirmation().checkConfirmed();
    }
    dispatcher.handleRequest(request, body);
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    dispatcher.onConnectionClosed(connection);
    components.forEach(component -> component.onConnectionClosed(connection));
  }

  @Override
  public boolean apply(int commandType, ByteBuf body, long position, long timestampMs) {
    return dispatcher.applyCommand(commandType, body, position, timestampMs);
  }

  @Override
  public void onFormatVersionRaised(int formatVersion) {
    components.forEach(component -> component.onFormatVersionRaised(formatVersion));
  }

  @Override
  public void poll() {
    diskUsage.sampleCapacity();
    dispatcher.resumeDeferredRequests();
    timerBodies.setFileEnabled(!diskUsage.isShortOfSpace());
    components.forEach(BrokerComponent::poll);
  }

  @Override
  public void onLeadershipGained() {
    components.forEach(BrokerComponent::onLeadershipGained);
  }

  @Override
  public void onLeadershipLost() {
    proposer.failPendingRequests();
    components.forEach(BrokerComponent::onLeadershipLost);
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    components.forEach(component -> component.captureCheckpoint(builder));
  }

  @Override
  public long getRetainedPosition() {
    return liveRecords.getRetainedPosition();
  }

  @Override
  public void requestRetainedPosition(long position) {
    compaction.requireBoundary(position);
  }

  @Override
  public boolean isWaitingForCorruptRecord() {
    return timers.isWaitingForCorruptRecord();
  }

  @Override
  public void onSnapshotRead() {
    compaction.postponeDeletions();
  }

  @Override
  public boolean needsCheckpoint() {
    for (RepairableStore store : stores) {
      if (store.needsCheckpoint()) {
        return true;
      }
    }
    return compaction.needsCheckpoint() || queues.needsCheckpoint() || diskUsage.needsCheckpoint();
  }

  @Override
  public boolean needsLeaderUrgently() {
    return consumers.isLeaseEnding();
  }

  @Override
  public long getBacklogDelayMs() {
    return backlog.getDelayMs();
  }

  @Override
  public List<RepairableStore> listStores() {
    return stores;
  }

  @Override
  public DiskStatus getDiskStatus() {
    return diskUsage.createStatus(compaction.isCompacting());
  }

  @Override
  public void close() {
    components.reversed().forEach(BrokerComponent::close);
  }

  private List<NodeMetadata> listNodes(int groupId) {
    ClusterMetadata metadata =
        Objects.requireNonNullElseGet(
            history.getRecovery().findWithheldMetadata(), this::getMetadata);
    return groupId == GroupRequests.CONTROLLER
        ? metadata.getControllerNodeIds().stream()
            .flatMap(nodeId -> Stream.ofNullable(metadata.findNode(nodeId)))
            .toList()
        : metadata.listGroupNodes(groupId);
  }

  private UploadPolicy.DiskSample sampleDisk() {
    return new UploadPolicy.DiskSample(
        diskUsage.getMeter().getCapacityBytes(),
        diskUsage.getMeter().getRetainedShare(),
        diskUsage.isShortOfSpace());
  }

  private long findRollback(long position) {
    return transactions.findRollback(position);
  }
}
