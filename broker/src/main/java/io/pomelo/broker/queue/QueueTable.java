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
import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.MetadataUpdateCache;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.queue.QueueStoreContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The group's copy of the cluster metadata, and the queues that it places here. A message becomes
 * visible to consumers through {@link #publishMessage} only. Its <em>visible position</em> is the
 * log position of the command that published it.
 */
public final class QueueTable implements BrokerComponent {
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
  private final QueueIndexStore indexStore;
  private final VisibilityTimeline timeline = new VisibilityTimeline();
  private final RelocatedRecords relocations;
  private final QueueSeals seals;
  private final GroupExclusion exclusion;
  private final MetadataConfirmation confirmation;
  private final OffsetEpochTable offsetEpochs;
  private final List<QueueListener> listeners = new ArrayList<>();
  private final List<Consumer<TopicMetadata>> deletionListeners = new ArrayList<>();
  private final List<Runnable> updateListeners = new ArrayList<>();
  private final List<Runnable> rangeRemovalListeners = new ArrayList<>();
  private final Int2ObjectHashMap<TopicMetadata> topicsById = new Int2ObjectHashMap<>();
  private ClusterMetadata metadata = ClusterMetadata.EMPTY;

  // Indexed by row; see QueueIds.
  private @Nullable TopicMetadata[] topics = new TopicMetadata[0];
  private long[] expiredPositions = new long[0];
  private long[] visibleEndPositions = new long[0];

  /** The position of the command that opened the queue; 0 before format version 2. */
  private long[] openedPositions = new long[0];

  private long[] publishedBytes = new long[0];
  private int rowLimit;
  private long totalPublishedBytes;
  private long totalDeletedBytes;
  private long nextDiscardMs = Long.MIN_VALUE;
  private long capturedMetadataVersion;
  private long lowestRecordPosition = Long.MAX_VALUE;

  public QueueTable(
      BrokerContext context,
      Checkpoint checkpoint,
      ClusterMetadata initialMetadata,
      RelocatedRecords relocations)
      throws IOException {
    this.relocations = relocations;
    this.context = context;
    dispatcher = context.dispatcher();
    indexStore =
        QueueIndexStore.open(
            new QueueStoreContext(context.fileSystem(), context.executors(), context.directory()),
            context.options().getIndexMemoryBytes(),
            checkpoint,
            context.log()::getFormatVersion);
    offsetEpochs = new OffsetEpochTable(checkpoint);
    context.recordIds().addRestoreListener(this::beginOffsetEpoch);
    seals = new QueueSeals(indexStore);
    exclusion = new GroupExclusion(context, checkpoint);
    confirmation = new MetadataConfirmation(context, checkpoint, this::getMetadata);
    context
        .memory()
        .registerRecount(MemoryUse.QUEUES, () -> streamQueueIds().count() * MemoryUse.QUEUE_BYTES);
    context
        .memory()
        .registerRecount(
            MemoryUse.METADATA,
            () -> metadata.streamTopics().mapToLong(QueueTable::computeMetadataBytes).sum());
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section == null) {
      installMetadata(initialMetadata, 0);
    } else {
      restoreState(section);
    }
    capturedMetadataVersion = metadata.getVersion();
    dispatcher.registerCommandHandler(CommandType.UPDATE_METADATA, this::applyMetadataUpdate);
    dispatcher.registerRequestHandler(
        FrameType.GET_METADATA, GetMetadataRequest::decode, this::handleGetMetadata);
  }

  private void beginOffsetEpoch(long firstRecordId) {
    if (context.log().getFormatVersion() >= FormatVersion.V3) {
      long[] endOffsets = new long[rowLimit];
      streamQueueIds().forEach(id -> endOffsets[QueueIds.getRow(id)] = indexStore.getEndOffset(id));
      offsetEpochs.recordRestore(firstRecordId, dispatcher.getCommandPosition(), endOffsets);
    }
  }

  /** Returns the epochs of an existing queue, oldest first. */
  public List<OffsetEpoch> listOffsetEpochs(int queueId) {
    int row = QueueIds.getRow(queueId);
    return offsetEpochs.listEpochs(
        Objects.requireNonNull(topics[row]).name(), row, openedPositions[row]);
  }

  /** A command without a body excludes the group. */
  private boolean applyMetadataUpdate(Command command) {
    if (!command.body().isReadable()) {
      exclusion.applyExclusion(true);
      return true;
    }
    MetadataUpdate update = MetadataUpdate.decode(command.body());
    installMetadata(
        metadata.applyUpdate(update),
        context.log().getFormatVersion() < FormatVersion.V2 ? 0 : command.position());
    updateListeners.forEach(Runnable::run);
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
        metadataUpdates.getUpdateFor(
            request.connection().getPrincipal(),
            metadata,
            query.knownVersion(),
            query.selection()));
  }

  public void addListener(QueueListener listener) {
    listeners.add(listener);
  }

  /** Adds a listener that runs during the apply of each metadata update, after its installation. */
  public void addUpdateListener(Runnable listener) {
    updateListeners.add(listener);
  }

  /** Adds a listener that runs before a metadata update removes a range of a surviving topic. */
  public void addRangeRemovalListener(Runnable listener) {
    rangeRemovalListeners.add(listener);
  }

  /** Adds a listener for topic deletions only, which costs nothing per message. */
  public void addDeletionListener(Consumer<TopicMetadata> listener) {
    deletionListeners.add(listener);
  }

  /** See {@link ClusterMetadata#isOfUnknownGeneration}; false below format version 3. */
  public boolean isOfUnknownGeneration(long layoutVersion) {
    return context.log().getFormatVersion() >= FormatVersion.V3
        && metadata.isOfUnknownGeneration(layoutVersion);
  }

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

  public GroupExclusion getExclusion() {
    return exclusion;
  }

  public MetadataConfirmation getConfirmation() {
    return confirmation;
  }

  public RelocatedRecords getRelocations() {
    return relocations;
  }

  public QueueSeals getSeals() {
    return seals;
  }

  /** Returns ACTIVE too for an added group that has not received its first metadata. */
  public GroupStatus getGroupStatus() {
    GroupMetadata group = metadata.getTopology().findGroup(context.groupId());
    return group == null ? GroupStatus.ACTIVE : group.status();
  }

  /** If the queue is sealed, makes its successors wait for the message that was just published. */
  public void extendHandover(int queueId) {
    if (seals.isSealed(queueId) && findTopic(queueId) != null) {
      seals.setHandoverOffset(queueId, indexStore.getEndOffset(queueId));
    }
  }

  /** Returns the indexes, for reading. */
  public QueueIndexStore getIndexStore() {
    return indexStore;
  }

  /** Returns a number above the {@linkplain QueueIds row} of every existing queue. */
  public int getRowLimit() {
    return rowLimit;
  }

  /** Returns the id of the queue that {@code row} belongs to, which may be deleted. */
  public int getQueueId(int row) {
    return indexStore.getQueueId(row);
  }

  /** Returns the ids of the existing queues, by row. */
  public IntStream streamQueueIds() {
    return IntStream.range(0, rowLimit).filter(row -> topics[row] != null).map(this::getQueueId);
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
    return row < rowLimit && indexStore.ownsRow(queueId) ? topics[row] : null;
  }

  /**
   * Returns the topic of the record at {@code position}, or null if its queue was deleted, even if
   * a later queue has that id.
   */
  public @Nullable TopicMetadata findTopic(int queueId, long position) {
    return relocations.getQueuePosition(position) < getElement(openedPositions, queueId, 0)
        ? null
        : findTopic(queueId);
  }

  public @Nullable TopicMetadata findTopicById(int topicId) {
    return topicsById.get(topicId);
  }

  /** Returns false while a command that publishes messages must wait for index writes. */
  public boolean hasCapacity() {
    return indexStore.hasCapacity();
  }

  /**
   * Loads what {@link #publishMessage} needs into the processor's cache. {@code queueId} need not
   * exist. Java has no prefetch instruction, so the caller must store the result in a field.
   */
  public long prefetchQueue(int queueId) {
    int row = QueueIds.getRow(queueId);
    if (row >= rowLimit) {
      return 0;
    }
    long sum =
        (topics[row] == null ? 0 : 1)
            + visibleEndPositions[row]
            + publishedBytes[row]
            + indexStore.getEndOffset(queueId);
    for (int i = 0; i < listeners.size(); i++) {
      sum += listeners.get(i).prefetchQueue(queueId);
    }
    return sum;
  }

  /** Appends a message to its queue during apply. A message of a deleted topic is dropped. */
  public void publishMessage(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash) {
    long visiblePosition = dispatcher.getCommandPosition();
    // A record of the current command cannot precede its queue, which saves a cache miss.
    if ((position < visiblePosition ? findTopic(queueId, position) : findTopic(queueId)) == null) {
      return;
    }
    long offset =
        indexStore.append(queueId, position, size, checksum, tagHash, keyHash, visiblePosition);
    int row = QueueIds.getRow(queueId);
    visibleEndPositions[row] = visiblePosition + 1;
    publishedBytes[row] += size;
    totalPublishedBytes += size;
    timeline.addMessage(visiblePosition, position, dispatcher.getCommandTimestampMs());
    lowestRecordPosition = Math.min(lowestRecordPosition, position);
    for (int i = 0; i < listeners.size(); i++) {
      listeners.get(i).onMessagePublished(queueId, offset, position, size, checksum, tagHash);
    }
  }

  /** Returns the visible position below which the messages of {@code queueId} have expired. */
  public long getExpiredPosition(int queueId) {
    return getElement(expiredPositions, queueId, Long.MAX_VALUE);
  }

  /** Returns the visible position of the newest message of a queue that has retained messages. */
  public long getLastVisiblePosition(int queueId) {
    return getElement(visibleEndPositions, queueId, 0) - 1;
  }

  /** Returns a local counter of the queue's record bytes. Only its differences have a meaning. */
  public long getPublishedBytes(int queueId) {
    return getElement(publishedBytes, queueId, 0);
  }

  /** Like {@link #getPublishedBytes}, for all queues together. */
  public long getTotalPublishedBytes() {
    return totalPublishedBytes;
  }

  /** Returns the part of {@link #getTotalPublishedBytes} whose queues were deleted. */
  public long getTotalDeletedBytes() {
    return totalDeletedBytes;
  }

  public boolean hasRetainedMessages(int queueId) {
    return getElement(visibleEndPositions, queueId, 0) > getExpiredPosition(queueId)
        && indexStore.ownsRow(queueId);
  }

  /** Raises the expired position of each queue to {@code positions[row]}, during apply. */
  public void expireMessages(long[] positions) {
    for (int row = 0; row < Math.min(positions.length, rowLimit); row++) {
      if (topics[row] != null && positions[row] > expiredPositions[row]) {
        expiredPositions[row] = positions[row];
        indexStore.discardBefore(getQueueId(row), positions[row]);
      }
    }
    trimTimeline();
  }

  public VisibilityTimeline getTimeline() {
    return timeline;
  }

  /** Returns a lower bound of the unexpired messages' record positions, or Long.MAX_VALUE. */
  public long getLowestRecordPosition() {
    return lowestRecordPosition;
  }

  /**
   * Returns a scan that includes all unexpired messages whose records are below {@code
   * endPosition}.
   */
  public ReferenceScan scanReferences(long endPosition) {
    return new IndexScan(this, endPosition);
  }

  @Override
  public void poll() {
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs >= nextDiscardMs) {
      nextDiscardMs = nowMs + DISCARD_INTERVAL_MS;
      indexStore.limitDiscards(
          Math.clamp(
              rowLimit / DISCARD_STEPS_PER_PASS, MIN_DISCARDS_PER_STEP, MAX_DISCARDS_PER_STEP));
    }
    indexStore.poll();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    capturedMetadataVersion = metadata.getVersion();
    indexStore.captureCheckpoint(builder);
    offsetEpochs.captureCheckpoint(builder);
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
    @Nullable TopicMetadata[] topicsCopy = Arrays.copyOf(topics, rowLimit);
    long[] visibleEndsCopy = Arrays.copyOf(visibleEndPositions, rowLimit);
    long[] expiredCopy = Arrays.copyOf(expiredPositions, rowLimit);
    long[] openedCopy = Arrays.copyOf(openedPositions, rowLimit);
    return target -> {
      metadataCopy.encode(target);
      timelineCopy.encode(target);
      target.writeBytes(encodedSeals);
      for (int row = 0; row < topicsCopy.length; row++) {
        if (topicsCopy[row] != null) {
          target.writeLong(visibleEndsCopy[row]).writeLong(expiredCopy[row]);
        }
      }
      encodeRuns(target, openedCopy);
    };
  }

  /** Writes the runs of equal values other than 0, so nothing at format version 1. */
  private static void encodeRuns(ByteBuf target, long[] values) {
    int start = 0;
    for (int end = 1; end <= values.length; end++) {
      if (end == values.length || values[end] != values[start]) {
        if (values[start] != 0) {
          target.writeInt(start).writeInt(end).writeLong(values[start]);
        }
        start = end;
      }
    }
  }

  private void restoreState(ByteBuf source) {
    installMetadata(ClusterMetadata.decode(source), 0);
    timeline.restore(source);
    seals.restore(source);
    long[] positions = new long[rowLimit];
    for (int row = 0; row < rowLimit; row++) {
      if (topics[row] != null) {
        visibleEndPositions[row] = source.readLong();
        positions[row] = source.readLong();
      }
    }
    while (source.isReadable()) {
      Arrays.fill(openedPositions, source.readInt(), source.readInt(), source.readLong());
    }
    expireMessages(positions);
  }

  private void installMetadata(ClusterMetadata next, long openedPosition) {
    ClusterMetadata previous = metadata;
    metadata = next;
    MetadataUpdate changes = next.getUpdateSince(previous.getVersion());
    if (changes.isFullImage() || !changes.tombstones().isEmpty()) {
      for (TopicMetadata topic : previous.listTopics()) {
        TopicMetadata current = next.findTopic(topic.name());
        if (current == null || current.topicId() != topic.topicId()) {
          deleteQueues(topic);
        }
      }
      offsetEpochs.evictDeletedNames(next);
    }
    List<TopicMetadata> changedTopics = next.listTopicsChangedAfter(previous.getVersion());
    // The same update may give a removed queue's row to another topic.
    changedTopics.forEach(this::deleteRemovedRanges);
    changedTopics.forEach(topic -> installTopic(topic, openedPosition));
    if (context.log().getFormatVersion() >= FormatVersion.V3) {
      seals.cancelOrphanedInheritances(previous.getTopology(), next.getTopology());
    }
    releaseUnusedRows();
    trimTimeline();
  }

  private void deleteRemovedRanges(TopicMetadata topic) {
    TopicMetadata previous = topicsById.get(topic.topicId());
    List<QueueRange> ranges = topic.listRanges(context.groupId());
    boolean hasKeptRange = false;
    for (QueueRange old :
        previous == null ? List.<QueueRange>of() : previous.listRanges(context.groupId())) {
      if (ranges.stream().anyMatch(range -> isSameRange(range, old))) {
        hasKeptRange = true;
      } else {
        rangeRemovalListeners.forEach(Runnable::run);
        for (int queueId = old.firstQueueId(); queueId < old.getEndQueueId(); queueId++) {
          // A restored group may skip the versions in which the queue was sealed.
          if (context.log().getFormatVersion() >= FormatVersion.V3) {
            seals.sealRow(queueId);
          }
          deleteQueue(queueId);
        }
      }
    }
    if (!hasKeptRange && previous != null) {
      endOffsetEpoch(previous);
    }
    if (!hasKeptRange && !ranges.isEmpty()) {
      seals.beginInheritance(topic, ranges.getFirst());
    }
  }

  /** A restored group may skip the versions between a range's removal and the reuse of its id. */
  private boolean isSameRange(QueueRange range, QueueRange old) {
    return range.firstQueueId() == old.firstQueueId()
        && (range.openedVersion() == old.openedVersion()
            || context.log().getFormatVersion() < FormatVersion.V3);
  }

  /** The next queues under the topic's name reuse the numbers of those that were just removed. */
  private void endOffsetEpoch(TopicMetadata topic) {
    if (context.log().getFormatVersion() >= FormatVersion.V3
        && !topic.listRanges(context.groupId()).isEmpty()) {
      offsetEpochs.raiseBase(topic.name());
    }
  }

  private void installTopic(TopicMetadata topic, long openedPosition) {
    TopicMetadata previous = topicsById.put(topic.topicId(), topic);
    context
        .memory()
        .addBytes(MemoryUse.METADATA, computeMetadataBytes(topic) - computeMetadataBytes(previous));
    installQueues(topic, openedPosition);
    if (previous != null && previous.layoutVersion() != topic.layoutVersion()) {
      listeners.forEach(listener -> listener.onLayoutChanged(topic));
    }
  }

  private void installQueues(TopicMetadata topic, long openedPosition) {
    for (QueueMetadata queue : topic.listQueues(context.groupId())) {
      int queueId = queue.queueId();
      int row = QueueIds.getRow(queueId);
      if (row >= topics.length) {
        resizeRows(2 * Integer.highestOneBit(row | 1));
      }
      if (!indexStore.ownsRow(queueId) || (topics[row] == null && openedPosition > 0)) {
        seals.releaseRow(row);
        indexStore.openQueue(queueId);
      }
      if (topics[row] == null) {
        context.memory().addBytes(MemoryUse.QUEUES, MemoryUse.QUEUE_BYTES);
        // A new queue must not retain the log below its creation.
        expiredPositions[row] = dispatcher.getCommandPosition();
        openedPositions[row] = openedPosition;
      }
      if (queue.isSealed() && !seals.isSealed(queueId)) {
        seals.setHandoverOffset(queueId, indexStore.getEndOffset(queueId));
      }
      topics[row] = topic;
      rowLimit = Math.max(rowLimit, row + 1);
    }
  }

  private void deleteQueues(TopicMetadata topic) {
    topicsById.remove(topic.topicId());
    context.memory().addBytes(MemoryUse.METADATA, -computeMetadataBytes(topic));
    topic.listQueues(context.groupId()).forEach(queue -> deleteQueue(queue.queueId()));
    endOffsetEpoch(topic);
    seals.removeTopic(topic.topicId());
    listeners.forEach(listener -> listener.onTopicDeleted(topic));
    deletionListeners.forEach(listener -> listener.accept(topic));
  }

  private void deleteQueue(int queueId) {
    int row = QueueIds.getRow(queueId);
    if (findTopic(queueId) != null) {
      context.memory().addBytes(MemoryUse.QUEUES, -MemoryUse.QUEUE_BYTES);
      topics[row] = null;
      visibleEndPositions[row] = 0;
      openedPositions[row] = 0;
      totalDeletedBytes += publishedBytes[row];
      publishedBytes[row] = 0;
      if (context.log().getFormatVersion() >= FormatVersion.V3) {
        offsetEpochs.recordEndOffset(indexStore.getEndOffset(queueId));
      }
      indexStore.deleteQueue(queueId);
      seals.removeQueue(queueId);
    }
  }

  /** Shortens the per-queue arrays once deletions have emptied most of them. */
  private void releaseUnusedRows() {
    while (rowLimit > 0 && topics[rowLimit - 1] == null) {
      rowLimit--;
    }
    if (rowLimit < topics.length / 4) {
      resizeRows(rowLimit);
      indexStore.releaseRows(rowLimit);
    }
  }

  private void resizeRows(int capacity) {
    topics = Arrays.copyOf(topics, capacity);
    expiredPositions = Arrays.copyOf(expiredPositions, capacity);
    visibleEndPositions = Arrays.copyOf(visibleEndPositions, capacity);
    publishedBytes = Arrays.copyOf(publishedBytes, capacity);
    openedPositions = Arrays.copyOf(openedPositions, capacity);
  }

  /** A read or scan may outlast its queue, and then the queue's row. */
  private static long getElement(long[] byRow, int queueId, long releasedValue) {
    int row = QueueIds.getRow(queueId);
    return row < byRow.length ? byRow[row] : releasedValue;
  }

  private static long computeMetadataBytes(@Nullable TopicMetadata topic) {
    return topic == null
        ? 0
        : MemoryUse.computeMetadataBytes(
            1, (long) topic.queueRanges().size() + topic.sealedRanges().size());
  }

  private void trimTimeline() {
    long lowestVisiblePosition = Long.MAX_VALUE;
    for (int row = 0; row < rowLimit; row++) {
      if (visibleEndPositions[row] > expiredPositions[row]) {
        lowestVisiblePosition = Math.min(lowestVisiblePosition, expiredPositions[row]);
      }
    }
    timeline.discardBefore(lowestVisiblePosition);
    lowestRecordPosition = timeline.findLowestRecordPosition();
  }
}
