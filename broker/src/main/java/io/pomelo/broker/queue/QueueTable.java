package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.LayoutUsage;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.MetadataUpdateCache;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The group's copy of the cluster metadata, and the queues that it places here. A message becomes
 * visible to consumers through {@link #publishMessage} only. Its <em>visible position</em> is the
 * log position of the command that published it.
 */
public final class QueueTable implements BrokerComponent {
  /** Stands for the queue of a record whose topic is deleted, or whose key has moved away. */
  public static final int NO_QUEUE = -1;

  private static final String SECTION = "queues";

  // Discarding searches a queue's tail, which misses the processor's cache about ten times. Near
  // the disk budget, all queues expire several times a second, so one pass is spread over 5 s.
  private static final long DISCARD_INTERVAL_MS = 10;
  private static final int DISCARD_STEPS_PER_PASS = 500;
  private static final int MIN_DISCARDS_PER_STEP = 32;
  private static final int MAX_DISCARDS_PER_STEP = 256;

  private final BrokerContext context;
  private final MetadataUpdateCache metadataUpdates = new MetadataUpdateCache();
  private final Dispatcher dispatcher;
  private final LoadSampler sampler = new LoadSampler();
  private final QueueIndexStore indexStore;
  private final VisibilityTimeline timeline = new VisibilityTimeline();
  private final RelocatedRecords relocations;
  private final QueueSeals seals;
  private final GroupExclusion exclusion;
  private final MetadataConfirmation confirmation;
  private final OffsetEpochTable offsetEpochs;
  private final QueueAncestries ancestries;
  private final QueueLineages lineages;
  private final QueueMoves moves;
  private final QueueMerges merges;
  private final RemoteHistory remoteHistory;
  private final TimeSearch timeSearch;
  private final PrefixCutoffs prefixCutoffs;
  private final MessageCounter counter;
  private final QueueEpochs epochs;
  private final QueueResolver resolver;
  private final QueueInstaller installer;
  private final QueueListeners listeners = new QueueListeners();
  private final QueueRows rows = new QueueRows();
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  private long accountedLayoutBytes;
  private long nextDiscardMs = Long.MIN_VALUE;
  private long capturedMetadataVersion;
  private long lowestRecordPosition = Long.MAX_VALUE;
  private long lowestUnarchivedPosition = Long.MAX_VALUE;
  private long historyChangeCount;

  public QueueTable(
      BrokerContext context,
      Checkpoint checkpoint,
      ClusterMetadata initialMetadata,
      RelocatedRecords relocations,
      RemoteHistory remoteHistory)
      throws IOException {
    this.relocations = relocations;
    this.context = context;
    this.remoteHistory = remoteHistory;
    dispatcher = context.dispatcher();
    indexStore =
        QueueIndexStore.open(
            new QueueStoreContext(context.fileSystem(), context.executors(), context.directory()),
            context.options().getIndexMemoryBytes(),
            checkpoint,
            context.log()::getFormatVersion);
    indexStore.setPartSources(context.recordReader(), remoteHistory);
    lineages = new QueueLineages(checkpoint);
    moves = new QueueMoves(context, checkpoint, this, indexStore);
    merges = new QueueMerges(dispatcher, this, lineages);
    timeSearch = new TimeSearch(this, newLogTimeSearch(), remoteHistory);
    prefixCutoffs = new PrefixCutoffs(indexStore, timeSearch);
    counter = new MessageCounter(context.clock(), this, indexStore);
    offsetEpochs = new OffsetEpochTable(checkpoint);
    ancestries = new QueueAncestries(checkpoint);
    epochs = new QueueEpochs(context, dispatcher, this, rows, indexStore, offsetEpochs, ancestries);
    context.recordIds().addRestoreListener(epochs::beginOffsetEpoch);
    seals = new QueueSeals(indexStore);
    resolver = new QueueResolver(dispatcher, this, lineages, relocations);
    installer =
        new QueueInstaller(
            context,
            dispatcher,
            this,
            rows,
            indexStore,
            seals,
            moves,
            merges,
            lineages,
            epochs,
            offsetEpochs,
            ancestries,
            listeners);
    exclusion = new GroupExclusion(context, checkpoint, this::getMetadata);
    confirmation = new MetadataConfirmation(context, checkpoint, this::getMetadata);
    context
        .memory()
        .registerRecount(
            MemoryUse.QUEUES,
            () -> (streamQueueIds().count() + moves.getHiddenCount()) * MemoryUse.QUEUE_BYTES);
    context
        .memory()
        .registerRecount(
            MemoryUse.METADATA,
            () ->
                metadata.streamTopics().mapToLong(QueueInstaller::computeMetadataBytes).sum()
                    + metadata.getSubscriptions().getMemoryBytes()
                    + computeLayoutBytes());
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section == null) {
      installMetadata(initialMetadata, 0);
    } else {
      restoreState(section);
    }
    capturedMetadataVersion = metadata.getVersion();
    dispatcher.registerCommandHandler(CommandType.UPDATE_METADATA, this::applyMetadataUpdate);
    dispatcher.registerCommandHandler(
        CommandType.RESUME_MOVED_QUEUES,
        command -> {
          moves.resumeHistories(
              ResumedHistories.decode(command.body()), () -> applyMetadataUpdate(command));
          return true;
        });
    dispatcher.registerRequestHandler(
        FrameType.GET_METADATA, GetMetadataRequest::decode, this::handleGetMetadata);
  }

  /** A command without a body excludes the group. */
  private boolean applyMetadataUpdate(Command command) {
    if (!command.body().isReadable()) {
      exclusion.applyExclusion(true);
      return true;
    }
    MetadataUpdate update = MetadataUpdate.decode(command.body());
    ClusterMetadata next = metadata.applyUpdate(update);
    if (moves.announceOwnerChanges(next)) {
      next = metadata.applyUpdate(update);
    }
    installMetadata(
        next, context.log().getFormatVersion() < FormatVersion.V2 ? 0 : command.position());
    listeners.notifyMetadataUpdated();
    if (update.version() == metadata.getVersion()) {
      exclusion.applyExclusion(false);
      if (update.baseVersion() == update.version()
          && context.log().getFormatVersion() < FormatVersion.V3) {
        confirmation.applyConfirmation();
      }
    }
    return true;
  }

  /**
   * Needs no leader, so that clients can start during an election or an outage of the controller.
   */
  private void handleGetMetadata(Request request, GetMetadataRequest query) {
    // An added group starts at version 1, which would tell a client that no topic exists.
    if (context.log().isRecovering()
        || metadata.getTopology().findGroup(context.groupId()) == null) {
      throw new PomeloException(
          ErrorCode.REPLICA_UNAVAILABLE,
          "the replica is catching up, and has no current metadata yet");
    }
    request.sendResponse(
        metadataUpdates.getUpdateFor(request.connection().getPrincipal(), metadata, query));
  }

  /** See {@link ClusterMetadata#isOfUnknownGeneration}; false below format version 3. */
  public boolean isOfUnknownGeneration(long layoutVersion) {
    return context.log().getFormatVersion() >= FormatVersion.V3
        && metadata.isOfUnknownGeneration(layoutVersion);
  }

  /** Returns the published metadata, with the moves that this group has decided since. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Returns whether the metadata has changed since the last checkpoint, which is all that a restart
   * without a leader can serve.
   */
  public boolean needsCheckpoint() {
    return capturedMetadataVersion != metadata.getVersion();
  }

  /** Replicates an update from the controller, if this replica leads. */
  public void proposeMetadataUpdate(MetadataUpdate update) {
    if (context.log().isLeader()) {
      context.proposer().proposeCommand(CommandType.UPDATE_METADATA, update);
    }
  }

  /**
   * Returns the memory accounting of the broker, in which the state that follows the queues is
   * accounted too.
   */
  public MemoryAccounting getMemory() {
    return context.memory();
  }

  public QueueListeners getListeners() {
    return listeners;
  }

  public QueueResolver getResolver() {
    return resolver;
  }

  public QueueEpochs getEpochs() {
    return epochs;
  }

  QueueInstaller getInstaller() {
    return installer;
  }

  public LoadSampler getSampler() {
    return sampler;
  }

  public GroupExclusion getExclusion() {
    return exclusion;
  }

  public MetadataConfirmation getConfirmation() {
    return confirmation;
  }

  public RelocatedRecords getRelocations() {
    return relocations;
  }

  public QueueMoves getMoves() {
    return moves;
  }

  public QueueMerges getMerges() {
    return merges;
  }

  /** Returns whether none of the topic's messages may expire now. */
  public boolean isExpiryPaused(int topicId) {
    return merges.isCopying(topicId) || seals.isInheriting(topicId);
  }

  public RemoteHistory getRemoteHistory() {
    return remoteHistory;
  }

  public LogTimeSearch newLogTimeSearch() {
    return new LogTimeSearch(
        timeline,
        context.recordReader(),
        indexStore.getArchivedRows()::getEndPosition,
        indexStore::getArchive);
  }

  public TimeSearch getTimeSearch() {
    return timeSearch;
  }

  public PrefixCutoffs getPrefixCutoffs() {
    return prefixCutoffs;
  }

  public MessageCounter getCounter() {
    return counter;
  }

  public QueueSeals getSeals() {
    return seals;
  }

  /** Returns ACTIVE too for an added group that has not received its first metadata. */
  public GroupStatus getGroupStatus() {
    GroupMetadata group = metadata.getTopology().findGroup(context.groupId());
    return group == null ? GroupStatus.ACTIVE : group.status();
  }

  /**
   * If the message that was just published is in a sealed queue, makes the successors wait for it.
   */
  public void extendHandover(int namedQueueId, long position, long keyHash) {
    int queueId =
        seals.hasSealedQueues() ? resolver.resolveQueue(namedQueueId, position, keyHash) : NO_QUEUE;
    if (queueId != NO_QUEUE && seals.isSealed(queueId)) {
      seals.setHandoverOffset(queueId, indexStore.getEndOffset(queueId));
    }
  }

  /** Returns the indexes, for reading. */
  public QueueIndexStore getIndexStore() {
    return indexStore;
  }

  /** Returns a number above the {@linkplain QueueIds row} of every existing queue. */
  public int getRowLimit() {
    return rows.getRowLimit();
  }

  /** Returns the id of the queue that {@code row} belongs to, which may be deleted. */
  public int getQueueId(int row) {
    return indexStore.getQueueId(row);
  }

  /** Returns the ids of the existing queues, by row. */
  public IntStream streamQueueIds() {
    return IntStream.range(0, rows.getRowLimit())
        .filter(row -> rows.findTopic(row) != null)
        .map(this::getQueueId);
  }

  /**
   * Returns whether the queue's row has been reused, so that the reason for its absence is unknown.
   */
  public boolean isSuperseded(int queueId) {
    int generation = QueueIds.getGeneration(queueId);
    int ownerId = getQueueId(QueueIds.getRow(queueId));
    // From format version 2 the generations wrap around, so a lower id can be the newer one.
    return queueId < ownerId
        || (queueId > ownerId
            && generation > 0
            && generation < QueueIds.GENERATION_COUNT
            && context.log().getFormatVersion() >= FormatVersion.V2);
  }

  /** Returns the topic of {@code queueId}, or null if the queue was deleted or never existed. */
  public @Nullable TopicMetadata findTopic(int queueId) {
    int row = QueueIds.getRow(queueId);
    return row < rows.getRowLimit() && indexStore.ownsRow(queueId) ? rows.findTopic(row) : null;
  }

  /**
   * Returns the topic of the record at {@code position} that names {@code queueId}. It is null once
   * neither that queue nor a descendant is in this group, even if a later queue has the id. A
   * hidden queue counts.
   */
  public @Nullable TopicMetadata findTopic(int queueId, long position) {
    long queuePosition = relocations.getQueuePosition(position);
    QueueLineages.Member member = lineages.findMember(queueId, queuePosition);
    if (member != null) {
      return member.findTopic(this);
    }
    TopicMetadata topic = findTopic(queueId);
    if (topic == null) {
      return moves.findHiddenTopic(queueId, queuePosition);
    }
    return queuePosition < rows.getOpenedPosition(queueId) ? null : topic;
  }

  /**
   * Forgets, during apply, the splits whose queues were all removed below {@code position}. No held
   * message may lie below it.
   */
  public void removeClosedLineages(long position) {
    lineages.removeClosedLineages(position, this);
    accountLayouts();
  }

  long getOpenedPosition(int queueId) {
    return rows.getOpenedPosition(queueId);
  }

  public @Nullable TopicMetadata findTopicById(int topicId) {
    return installer.findTopicById(topicId);
  }

  /** Returns false while a command that publishes messages must wait for index writes. */
  public boolean hasCapacity() {
    return indexStore.hasCapacity();
  }

  /**
   * Loads what {@link #publishMessage} needs for the first {@code count} queues, which need not
   * exist, into the processor's cache. Java has no prefetch instruction, so the caller must store
   * the result in a field.
   */
  public long prefetchQueues(int[] queueIds, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int row = QueueIds.getRow(queueIds[i]);
      if (row < rows.getRowLimit()) {
        sum += rows.prefetchRow(row);
        sum += indexStore.getEndOffset(queueIds[i]);
      }
    }
    sum += listeners.prefetchQueues(queueIds, count);
    for (int i = 0; i < count; i++) {
      TopicMetadata topic = rows.findTopic(QueueIds.getRow(queueIds[i]));
      sum += topic == null ? 0 : topic.layoutVersion();
    }
    return sum;
  }

  /**
   * Appends a message, during apply, to the queue that {@link QueueResolver#resolveQueue} returns.
   * If there is none, the message is dropped.
   */
  public void publishMessage(
      int namedQueueId, long position, int size, int checksum, int tagHash, long keyHash) {
    appendMessage(
        resolver.resolveQueue(namedQueueId, position, keyHash),
        position,
        size,
        checksum,
        tagHash,
        keyHash);
  }

  /** Like {@link #publishMessage}, with {@link QueueResolver#resolveTimerQueue}. */
  public void publishTimer(
      int namedQueueId, long position, int size, int checksum, int tagHash, long keyHash) {
    appendMessage(
        resolver.resolveTimerQueue(namedQueueId, position, keyHash),
        position,
        size,
        checksum,
        tagHash,
        keyHash);
  }

  private void appendMessage(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash) {
    if (queueId == NO_QUEUE) {
      return;
    }
    if (moves.isHidden(queueId)) {
      moves.appendHiddenMessage(queueId, position, size, checksum, tagHash, keyHash);
      return;
    }
    long visiblePosition = dispatcher.getCommandPosition();
    long offset =
        indexStore.append(queueId, position, size, checksum, tagHash, keyHash, visiblePosition);
    rows.recordMessage(queueId, visiblePosition, size);
    if (position < visiblePosition) {
      rows.addOriginBytes(
          queueId, indexStore.getLayout(queueId).getOriginBytes(position, size, visiblePosition));
    }
    if (sampler.countMessage()) {
      sampler.addSample(
          dispatcher.getCommandTimestampMs(), queueId, keyHash, position, size, checksum);
    }
    timeline.addMessage(visiblePosition, position, dispatcher.getCommandTimestampMs());
    lowestRecordPosition = Math.min(lowestRecordPosition, position);
    lowestUnarchivedPosition = Math.min(lowestUnarchivedPosition, position);
    listeners.notifyMessagePublished(queueId, offset, position, size, checksum, tagHash);
  }

  /** Returns the visible position below which the messages of {@code queueId} have expired. */
  public long getExpiredPosition(int queueId) {
    return rows.getExpiredPosition(queueId);
  }

  /** Returns the visible position of the newest message of a queue that has retained messages. */
  public long getLastVisiblePosition(int queueId) {
    return rows.getVisibleEndPosition(queueId) - 1;
  }

  /** Returns a local counter of the queue's record bytes. Only its differences have a meaning. */
  public long getPublishedBytes(int queueId) {
    return rows.getPublishedBytes(queueId);
  }

  /** Returns the part of {@link #getPublishedBytes} that moves have added to pending messages. */
  public long getPublishedOriginBytes(int queueId) {
    return rows.getPublishedOriginBytes(queueId);
  }

  /** Like {@link #getPublishedBytes}, for all queues together. */
  public long getTotalPublishedBytes() {
    return rows.getTotalPublishedBytes();
  }

  /** Returns the part of {@link #getTotalPublishedBytes} whose queues were deleted. */
  public long getTotalDeletedBytes() {
    return rows.getTotalDeletedBytes();
  }

  public boolean hasRetainedMessages(int queueId) {
    return rows.getVisibleEndPosition(queueId) > getExpiredPosition(queueId)
        && indexStore.ownsRow(queueId);
  }

  /** Raises the expired position of each queue to {@code positions[row]}, during apply. */
  public void expireMessages(long[] positions) {
    for (int row = 0; row < Math.min(positions.length, rows.getRowLimit()); row++) {
      TopicMetadata topic = rows.findTopic(row);
      if (topic != null
          && positions[row] > rows.getRowExpiredPosition(row)
          && !merges.isCopying(topic.topicId())) {
        rows.setExpiredPosition(row, positions[row]);
        indexStore.discardBefore(getQueueId(row), positions[row]);
      }
    }
    prefixCutoffs.removeObsoleteCutoffs();
    onHistoryChanged();
  }

  public VisibilityTimeline getTimeline() {
    return timeline;
  }

  /** Like {@link #getLowestRecordPosition}, for the messages that are not archived. */
  public long getLowestUnarchivedPosition() {
    return Math.min(lowestUnarchivedPosition, moves.getLowestHiddenPosition());
  }

  /** Releases, during apply, the messages that the archive has received. */
  public void archiveMessages(long endPosition, List<ArchivedRows.StreamRange> ranges) {
    indexStore.getStoredRows().updateArchivedRanges(endPosition, ranges);
    findLowestPositions();
  }

  /** Returns false if all messages below a visible position have expired, and none is imported. */
  public boolean mayHaveMessageBelow(long position) {
    return indexStore.getStoredRows().hasImportedRows()
        || (lowestRecordPosition != Long.MAX_VALUE && timeline.getStartPosition(0) < position);
  }

  /** Returns a local counter that rises whenever stored messages may have died. */
  public long getHistoryChangeCount() {
    return historyChangeCount;
  }

  /** Returns a lower bound of the unexpired messages' record positions, or Long.MAX_VALUE. */
  public long getLowestRecordPosition() {
    return Math.min(lowestRecordPosition, moves.getLowestHiddenPosition());
  }

  /**
   * Returns a scan that includes all unexpired messages whose records are below {@code
   * endPosition}.
   */
  public ReferenceScan scanReferences(long endPosition) {
    long visibleEndPosition = timeline.findPositionByRecord(endPosition);
    return indexStore
        .getStoredRows()
        .scanReferences(
            visibleEndPosition,
            row ->
                hasRetainedMessages(getQueueId(row))
                    && getExpiredPosition(getQueueId(row)) < visibleEndPosition);
  }

  @Override
  public void poll() {
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs >= nextDiscardMs) {
      nextDiscardMs = nowMs + DISCARD_INTERVAL_MS;
      indexStore.limitDiscards(
          Math.clamp(
              rows.getRowLimit() / DISCARD_STEPS_PER_PASS,
              MIN_DISCARDS_PER_STEP,
              MAX_DISCARDS_PER_STEP));
      prefixCutoffs.poll();
    }
    indexStore.poll();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    capturedMetadataVersion = metadata.getVersion();
    indexStore.captureCheckpoint(builder);
    offsetEpochs.captureCheckpoint(builder);
    ancestries.captureCheckpoint(builder);
    lineages.captureCheckpoint(builder);
    moves.captureCheckpoint(builder);
    builder.addSnapshotSection(SECTION, takeSnapshot());
  }

  @Override
  public void close() {
    indexStore.close();
  }

  private Encodable takeSnapshot() {
    ClusterMetadata metadataCopy = metadata;
    Encodable timelineCopy = timeline.takeSnapshot();
    ByteBuf encodedSeals = Unpooled.buffer();
    seals.encode(encodedSeals);
    Encodable rowsCopy = rows.takeSnapshot();
    return target -> {
      metadataCopy.encode(target);
      timelineCopy.encode(target);
      target.writeBytes(encodedSeals);
      rowsCopy.encode(target);
    };
  }

  private void restoreState(ByteBuf source) {
    installMetadata(ClusterMetadata.decode(source), 0);
    timeline.restore(source);
    seals.restore(source);
    expireMessages(rows.restore(source));
  }

  private void installMetadata(ClusterMetadata next, long openedPosition) {
    ClusterMetadata previous = metadata;
    metadata = next;
    MetadataUpdate changes = next.getUpdateSince(previous.getVersion());
    context
        .memory()
        .addBytes(
            MemoryUse.METADATA,
            next.getSubscriptions().getMemoryBytes()
                - previous.getSubscriptions().getMemoryBytes());
    // Only a leader uses subscriptions, so their changes need no checkpoint.
    if (capturedMetadataVersion == previous.getVersion() && changes.changesOnlySubscriptions()) {
      capturedMetadataVersion = next.getVersion();
    }
    installer.installQueueChanges(previous, next, changes, openedPosition);
    onHistoryChanged();
  }

  /** Applies the decision of a pending move, which the controller publishes later. */
  void applyMove(long moveId) {
    installMetadata(metadata.applyMove(moveId), dispatcher.getCommandPosition());
    listeners.notifyMetadataUpdated();
  }

  /** Follows each change of the layouts or the given-up queues. */
  void onHistoryChanged() {
    historyChangeCount++;
    accountLayouts();
    trimTimeline();
  }

  void accountLayouts() {
    context.memory().addBytes(MemoryUse.METADATA, computeLayoutBytes() - accountedLayoutBytes);
    accountedLayoutBytes = computeLayoutBytes();
  }

  /** See {@link LayoutUsage#usedBytes}. */
  public long computeLayoutBytes() {
    long partCount = indexStore.countLayoutParts();
    return LayoutUsage.computeBytes(
        indexStore.countLayoutElements()
            - partCount
            + lineages.getMemberCount()
            + ancestries.getCount()
            + moves.getGivenUpQueues().getCount(),
        partCount);
  }

  /** Visits each queue of {@code topicIds}. */
  public LayoutUsage describeLayouts(List<Integer> topicIds) {
    return new LayoutUsage(
        computeLayoutBytes(), topicIds.stream().map(installer::describeLayouts).toList());
  }

  private void trimTimeline() {
    long lowestVisiblePosition =
        Math.min(
            moves.getGivenUpQueues().findLowestVisiblePosition(), rows.findLowestVisiblePosition());
    timeline.discardBefore(lowestVisiblePosition);
    findLowestPositions();
  }

  /** The timeline lacks the imported records, but those below the archive's end are archived. */
  private void findLowestPositions() {
    long archivedPosition = indexStore.getArchivedRows().getEndPosition();
    lowestRecordPosition = timeline.findLowestRecordPosition(0);
    lowestUnarchivedPosition =
        Math.max(
            lowestRecordPosition,
            Math.min(archivedPosition, timeline.findLowestRecordPosition(archivedPosition)));
  }
}
