package io.pomelo.broker.queue;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.GivenUpQueues.GivenUpQueue;
import io.pomelo.broker.queue.HiddenQueues.HiddenQueue;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.history.HistoryId;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.history.RetainedHistory;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueMapping;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.index.IndexEditor;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What moves do to this group's queues. The target has a <i>hidden</i> queue for each one of a
 * pending move, and the source has a <i>given-up</i> one after the handover. All changes run during
 * apply.
 */
public final class QueueMoves {
  /**
   * Local counters of the changes to what {@link #scanUnexpirableMessages} visits.
   *
   * @param activationCount the hidden or given-up queues that have become visible
   * @param handoverCount the queues that were given up
   * @param updateCount the changes to the messages of such queues
   * @param queueCount the present count of such queues, which reveals deletions
   */
  public record Counters(
      long activationCount, long handoverCount, long updateCount, int queueCount) {}

  private final BrokerContext context;
  private final QueueTable queues;
  private final QueueIndexStore indexStore;
  private final HiddenQueues hiddenQueues;
  private final GivenUpQueues givenUpQueues;
  private final List<Consumer<ShardMove>> ownerChangeListeners = new ArrayList<>();
  private final List<Runnable> activationListeners = new ArrayList<>();

  /** Empty outside of {@link #resumeHistories}. */
  private final Map<Integer, RetainedHistory> resumedHistoriesByQueueId = new HashMap<>();

  private long activationCount;
  private long handoverCount;
  private long updateCount;

  QueueMoves(
      BrokerContext context, Checkpoint checkpoint, QueueTable queues, QueueIndexStore indexStore) {
    this.context = context;
    this.queues = queues;
    this.indexStore = indexStore;
    hiddenQueues = new HiddenQueues(checkpoint);
    givenUpQueues = new GivenUpQueues(checkpoint, indexStore);
    context.memory().addBytes(MemoryUse.QUEUES, (long) getHiddenCount() * MemoryUse.QUEUE_BYTES);
  }

  /**
   * Adds a listener for a pending move of this group whose new owner a metadata update is about to
   * publish. It runs before that update takes effect, and may apply the decision.
   */
  public void addOwnerChangeListener(Consumer<ShardMove> listener) {
    ownerChangeListeners.add(listener);
  }

  /**
   * Makes the target of a pending move the owner. The source gives up the shard's queues, and the
   * target activates its hidden ones.
   */
  public void applyDecision(ShardMove move) {
    queues.applyMove(move.moveId());
    if (move.targetGroupId() == context.groupId()) {
      activationListeners.forEach(Runnable::run);
    }
  }

  /** Adds a listener that runs during apply, once this group has taken a shard's queues over. */
  public void addActivationListener(Runnable listener) {
    activationListeners.add(listener);
  }

  public GivenUpQueues getGivenUpQueues() {
    return givenUpQueues;
  }

  public boolean isHidden(int queueId) {
    return hiddenQueues.findQueue(queueId) != null;
  }

  /** Returns whether a move has taken the queue away, as long as its row is not reused. */
  public boolean hasLeft(int queueId) {
    return context.log().getFormatVersion() >= FormatVersion.V4
        && queues.findTopic(queueId) == null
        && queues.getSeals().isSealed(queueId);
  }

  public boolean hasUnexpirableQueues() {
    return hiddenQueues.getCount() > 0 || givenUpQueues.getCount() > 0;
  }

  public Counters getCounters() {
    return new Counters(
        activationCount, handoverCount, updateCount, getHiddenCount() + givenUpQueues.getCount());
  }

  /** Returns a scan of the hidden and the given-up messages, which this group cannot expire. */
  public ReferenceScan scanUnexpirableMessages() {
    return new QueueListScan(
        indexStore,
        Stream.concat(
                hiddenQueues.listQueues().stream().map(HiddenQueue::queueId),
                givenUpQueues.listQueues().stream().map(GivenUpQueue::layoutId))
            .toList());
  }

  /**
   * Empties a hidden queue, whose import then begins at {@code startOffset}. The offsets from
   * {@code historyStartOffset} up to that are its remote prefix. Its timers stay alive.
   */
  public void resetHiddenQueue(int queueId, long historyStartOffset, long startOffset) {
    HiddenQueue queue = Objects.requireNonNull(hiddenQueues.findQueue(queueId));
    hiddenQueues.putQueue(queue.withLowestRecord(Long.MAX_VALUE));
    updateCount++;
    indexStore.getEditor().beginImport(queueId, queue.source(), historyStartOffset, startOffset);
    queues.accountLayouts();
  }

  /** Empties the hidden queues of {@code move}, and makes their timers dead. */
  public void reopenHiddenQueues(ShardMove move) {
    listSources(move).forEach(this::openHiddenQueue);
    queues.accountLayouts();
  }

  /** See {@link IndexEditor#importEntries}. */
  public void importEntries(int queueId, IndexEntries entries) {
    lowerHiddenPosition(queueId, findLowestPosition(entries));
    indexStore.getEditor().importEntries(queueId, entries);
    queues.accountLayouts();
  }

  /** See {@link IndexEditor#importSharedEntries}. */
  public void importSharedEntries(List<IndexEditor.SharedImport> members, IndexEntries entries) {
    long position = findLowestPosition(entries);
    members.forEach(member -> lowerHiddenPosition(member.queueId(), position));
    indexStore.getEditor().importSharedEntries(members, entries);
    queues.accountLayouts();
  }

  /** Returns the hashes of a hidden queue, or null for another id. */
  public @Nullable HashRange findHiddenRange(int queueId) {
    HiddenQueue hidden = hiddenQueues.findQueue(queueId);
    return hidden == null ? null : hidden.source().hashRange();
  }

  /**
   * Drops the offsets of a given-up queue below {@code offset}, whose entry has {@code
   * visiblePosition}, or the whole queue if it ends there. {@link #finishReleases} must follow.
   */
  public void releaseHistory(HistoryId id, long offset, long visiblePosition) {
    givenUpQueues.releaseHistory(id, offset, visiblePosition);
    updateCount++;
  }

  /** Frees the log that only released history has retained. */
  public void finishReleases() {
    queues.onHistoryChanged();
  }

  public int getHiddenCount() {
    return hiddenQueues.getCount();
  }

  long getLowestHiddenPosition() {
    return hiddenQueues.findLowestRecordPosition();
  }

  @Nullable TopicMetadata findHiddenTopic(int queueId, long recordPosition) {
    HiddenQueue queue = hiddenQueues.findQueue(queueId);
    return queue == null || recordPosition < queue.openedPosition()
        ? null
        : queues.findTopicById(queue.getTopicId());
  }

  void appendHiddenMessage(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash) {
    IndexEntries entry = new IndexEntries(1);
    entry.reset(indexStore.getEndOffset(queueId));
    entry.addEntry(
        position,
        size,
        checksum,
        tagHash,
        keyHash,
        IndexEntries.toImportedAttribute(context.dispatcher().getCommandTimestampMs(), true));
    importEntries(queueId, entry);
  }

  /** Returns whether a listener has run. */
  boolean announceOwnerChanges(ClusterMetadata next) {
    boolean hasChanges = false;
    for (ShardMove move : queues.getMetadata().getShards().moves()) {
      Shard previousShard = queues.getMetadata().getShards().findShard(move.shardId());
      Shard nextShard = next.getShards().findShard(move.shardId());
      if (move.isPending()
          && (move.sourceGroupId() == context.groupId()
              || move.targetGroupId() == context.groupId())
          && previousShard != null
          && nextShard != null
          && nextShard.epoch() > previousShard.epoch()) {
        ownerChangeListeners.forEach(listener -> listener.accept(move));
        hasChanges = true;
      }
    }
    return hasChanges;
  }

  /** Removes the hidden queues that the installed metadata neither moves nor has moved here. */
  void discardObsoleteQueues() {
    if (getHiddenCount() == 0) {
      return;
    }
    Map<Integer, HistorySource> sourcesByQueueId = listPendingSources();
    for (HiddenQueue queue : hiddenQueues.listQueues()) {
      if (!queue.source().equals(sourcesByQueueId.get(queue.queueId())) && !isOwned(queue)) {
        removeHiddenQueue(queue.queueId());
        indexStore.deleteQueue(queue.queueId());
      }
    }
  }

  /** Opens the missing hidden queues of the pending moves to this group. */
  void openHiddenQueues() {
    listPendingSources()
        .forEach(
            (queueId, source) -> {
              if (!isHidden(queueId)) {
                openHiddenQueue(queueId, source);
              }
            });
  }

  /**
   * Runs {@code metadataUpdate}, which has moves that this group has lost, with their histories.
   */
  void resumeHistories(ResumedHistories histories, Runnable metadataUpdate) {
    histories
        .queues()
        .forEach(queue -> resumedHistoriesByQueueId.put(queue.queueId(), queue.history()));
    metadataUpdate.run();
    resumedHistoriesByQueueId.clear();
    for (ResumedHistories.Relay relay : histories.relays()) {
      if (queues.findTopicById(relay.history().source().id().topicId()) != null) {
        givenUpQueues.addRelay(
            relay,
            context.dispatcher().getCommandPosition(),
            context.dispatcher().getCommandTimestampMs());
      }
    }
    queues.onHistoryChanged();
  }

  /**
   * Opens a queue of the installed metadata with the entries that this group has of it, and returns
   * false if it has none. A given-up queue returns if its move is undone, as by an abandonment.
   */
  boolean tryResumeQueue(TopicMetadata topic, QueueMetadata queue) {
    int queueId = queue.queueId();
    GivenUpQueue givenUp =
        givenUpQueues.findQueue(new HistoryId(topic.topicId(), queue.index(), queueId));
    RetainedHistory resumed = resumedHistoriesByQueueId.get(queueId);
    if (resumed != null && givenUp == null) {
      attachHistory(queueId, resumed);
    }
    HiddenQueue hidden = hiddenQueues.findQueue(queueId);
    long position = context.dispatcher().getCommandPosition();
    if (hidden != null) {
      removeHiddenQueue(queueId);
      queues.getInstaller().openRow(queueId, topic, hidden.openedPosition());
      long timestampMs = context.dispatcher().getCommandTimestampMs();
      PrefixScale prefix = indexStore.getEditor().finishImport(queueId, position, timestampMs);
      if (prefix != null) {
        long recordPosition = Math.min(position, hidden.lowestRecordPosition());
        queues
            .getTimeline()
            .addPrefix(prefix.firstPosition(), position, recordPosition, timestampMs);
        indexStore.discardBefore(queueId, prefix.firstPosition());
      } else if (context.log().getFormatVersion() >= FormatVersion.V5) {
        indexStore.getEditor().recordActivation(queueId, position, timestampMs);
      }
    } else if (givenUp != null) {
      queues.getSeals().releaseRow(QueueIds.getRow(queueId));
      indexStore.getEditor().reopenQueue(queueId, indexStore.getLayout(givenUp.layoutId()));
      givenUpQueues.removeQueue(givenUp.id());
      queues.getInstaller().openRow(queueId, topic, position);
    } else {
      return false;
    }
    queues.getInstaller().adoptLayout(queueId);
    activationCount++;
    return true;
  }

  /** Keeps the messages of a queue that the installed metadata places in another group. */
  void retainHistory(
      TopicMetadata topic,
      QueueMetadata queue,
      IndexEditor.QueueState state,
      QueueMerges.NamedQueues namedQueues) {
    long keyHash = queue.hashRange().start() << Integer.SIZE;
    handoverCount++;
    givenUpQueues.addQueue(
        new HistoryId(topic.topicId(), queue.index(), queue.queueId()),
        /* isAncestor= */ false,
        state,
        topic.routeKey(keyHash).groupId(),
        namedQueues.queueIds(),
        namedQueues.openedPosition(),
        context.dispatcher().getCommandPosition());
  }

  /**
   * Keeps the messages of {@code parent} for the other groups that have its children. Only a
   * restored group skips both a split and the move of a child.
   */
  void retainAncestor(
      TopicMetadata topic,
      QueueMetadata parent,
      IndexEditor.QueueState state,
      QueueMerges.NamedQueues namedQueues) {
    Set<Integer> ownerIds = new HashSet<>(Set.of(context.groupId()));
    handoverCount++;
    for (QueueMetadata child : topic.listOpenQueues(parent.hashRange())) {
      if (child.index() != parent.index() && ownerIds.add(child.groupId())) {
        givenUpQueues.addQueue(
            new HistoryId(topic.topicId(), child.index(), parent.queueId()),
            /* isAncestor= */ true,
            state,
            child.groupId(),
            namedQueues.queueIds(),
            namedQueues.openedPosition(),
            context.dispatcher().getCommandPosition());
      }
    }
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    hiddenQueues.captureCheckpoint(builder);
    givenUpQueues.captureCheckpoint(builder);
  }

  /** Makes {@code history} the whole content of a hidden queue, unless that is complete. */
  private void attachHistory(int queueId, RetainedHistory history) {
    if (!isHidden(queueId)) {
      openHiddenQueue(queueId, history.source());
    }
    HistorySource source = Objects.requireNonNull(hiddenQueues.findQueue(queueId)).source();
    if (source.groupId() == history.source().groupId()
        && history.endOffset() > indexStore.getEndOffset(queueId)) {
      resetHiddenQueue(queueId, history.startOffset(), history.endOffset());
    }
  }

  private static long findLowestPosition(IndexEntries entries) {
    long position = Long.MAX_VALUE;
    for (int index = 0; index < entries.getCount(); index++) {
      if (entries.isPresent(index)) {
        position = Math.min(position, entries.getPosition(index));
      }
    }
    return position;
  }

  private void lowerHiddenPosition(int queueId, long recordPosition) {
    HiddenQueue hidden = hiddenQueues.findQueue(queueId);
    updateCount += hidden == null ? 0 : 1;
    if (hidden != null && recordPosition < hidden.lowestRecordPosition()) {
      hiddenQueues.putQueue(hidden.withLowestRecord(recordPosition));
    }
  }

  private boolean isOwned(HiddenQueue hidden) {
    TopicMetadata known = queues.findTopicById(hidden.getTopicId());
    TopicMetadata topic = known == null ? null : queues.getMetadata().findTopic(known.name());
    QueueMetadata queue =
        topic == null ? null : topic.findQueue(context.groupId(), hidden.queueId());
    return queue != null && queue.index() == hidden.source().id().queueIndex();
  }

  private void openHiddenQueue(int queueId, HistorySource source) {
    if (!isHidden(queueId)) {
      context.memory().addBytes(MemoryUse.QUEUES, MemoryUse.QUEUE_BYTES);
    }
    hiddenQueues.putQueue(
        new HiddenQueue(
            queueId, source, context.dispatcher().getCommandPosition(), Long.MAX_VALUE));
    queues.getSeals().releaseRow(QueueIds.getRow(queueId));
    indexStore.getEditor().beginImport(queueId, source, 0, 0);
    updateCount++;
  }

  private void removeHiddenQueue(int queueId) {
    hiddenQueues.removeQueue(queueId);
    context.memory().addBytes(MemoryUse.QUEUES, -MemoryUse.QUEUE_BYTES);
  }

  private Map<Integer, HistorySource> listPendingSources() {
    Map<Integer, HistorySource> sourcesByQueueId = new LinkedHashMap<>();
    for (ShardMove move : queues.getMetadata().getShards().moves()) {
      if (move.isPending() && move.targetGroupId() == context.groupId()) {
        sourcesByQueueId.putAll(listSources(move));
      }
    }
    return sourcesByQueueId;
  }

  /** Returns the source of each queue of {@code move}, by its id in the target. */
  private static Map<Integer, HistorySource> listSources(ShardMove move) {
    Map<Integer, HistorySource> sourcesByQueueId = new LinkedHashMap<>();
    for (QueueMapping mapping : move.mappings()) {
      QueueRange range = mapping.sourceRange();
      long version = Math.max(move.moveId(), range.openedVersion());
      for (int part = 0; part < range.queueCount(); part++) {
        sourcesByQueueId.put(
            mapping.firstTargetQueueId() + part,
            new HistorySource(
                move.sourceGroupId(),
                version,
                new HistoryId(
                    mapping.topicId(), range.firstIndex() + part, range.firstQueueId() + part),
                range.hashRange().getPart(part, range.queueCount())));
      }
    }
    return sourcesByQueueId;
  }
}
