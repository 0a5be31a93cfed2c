package io.pomelo.broker.queue;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.memory.LayoutUsage;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.IndexEditor;
import io.pomelo.storage.index.PrefixScale;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Opens, splits, hands over and deletes a group's queues during apply, as the metadata changes. */
final class QueueInstaller {
  private final BrokerContext context;
  private final Dispatcher dispatcher;
  private final QueueTable queues;
  private final QueueRows rows;
  private final QueueIndexStore indexStore;
  private final QueueSeals seals;
  private final QueueMoves moves;
  private final QueueMerges merges;
  private final QueueLineages lineages;
  private final QueueEpochs epochs;
  private final OffsetEpochTable offsetEpochs;
  private final QueueAncestries ancestries;
  private final QueueListeners listeners;
  private final Int2ObjectHashMap<TopicMetadata> topicsById = new Int2ObjectHashMap<>();

  QueueInstaller(
      BrokerContext context,
      Dispatcher dispatcher,
      QueueTable queues,
      QueueRows rows,
      QueueIndexStore indexStore,
      QueueSeals seals,
      QueueMoves moves,
      QueueMerges merges,
      QueueLineages lineages,
      QueueEpochs epochs,
      OffsetEpochTable offsetEpochs,
      QueueAncestries ancestries,
      QueueListeners listeners) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.queues = queues;
    this.rows = rows;
    this.indexStore = indexStore;
    this.seals = seals;
    this.moves = moves;
    this.merges = merges;
    this.lineages = lineages;
    this.epochs = epochs;
    this.offsetEpochs = offsetEpochs;
    this.ancestries = ancestries;
    this.listeners = listeners;
  }

  @Nullable TopicMetadata findTopicById(int topicId) {
    return topicsById.get(topicId);
  }

  LayoutUsage.Topic describeLayouts(int topicId) {
    TopicMetadata topic = topicsById.get(topicId);
    if (topic == null) {
      return LayoutUsage.Topic.EMPTY;
    }
    int maxPartCount = 0;
    int unsplitCount = 0;
    int remoteCount = 0;
    for (QueueRange range : topic.listRanges(context.groupId())) {
      for (int queueId = range.firstQueueId(); queueId < range.getEndQueueId(); queueId++) {
        QueueLayout layout = indexStore.getLayout(queueId);
        maxPartCount = Math.max(maxPartCount, layout.parts().size());
        unsplitCount += layout.filter() == null ? 1 : 0;
        remoteCount += layout.findRemotePart() == null ? 0 : 1;
      }
    }
    return new LayoutUsage.Topic(maxPartCount, unsplitCount, remoteCount);
  }

  /** Makes the queues match {@code next}, which the table already returns as its metadata. */
  void installQueueChanges(
      ClusterMetadata previous, ClusterMetadata next, MetadataUpdate changes, long openedPosition) {
    if (changes.isFullImage() || !changes.tombstones().isEmpty()) {
      for (TopicMetadata topic : previous.listTopics()) {
        TopicMetadata current = next.findTopic(topic.name());
        if (current == null || current.topicId() != topic.topicId()) {
          deleteQueues(topic);
        }
      }
      offsetEpochs.evictDeletedNames(next);
    }
    List<TopicMetadata> changedTopics = next.listTopicsChangedSince(previous);
    // The same update may give a removed queue's row to another topic.
    moves.discardObsoleteQueues();
    changedTopics.forEach(this::deleteRemovedRanges);
    if (context.log().getFormatVersion() >= FormatVersion.V4) {
      List<Runnable> openings = new ArrayList<>();
      changedTopics.forEach(topic -> splitAndHandOver(topic, openings));
      openings.forEach(Runnable::run);
    }
    changedTopics.forEach(topic -> installTopic(topic, openedPosition));
    if (context.log().getFormatVersion() >= FormatVersion.V3) {
      seals.cancelOrphanedInheritances(previous.getTopology(), next.getTopology());
    }
    moves.openHiddenQueues();
    if (rows.releaseUnusedRows()) {
      indexStore.releaseRows(rows.getRowLimit());
    }
  }

  /** Adds the opening of each child to {@code openings}, since its row may still be taken. */
  private void splitAndHandOver(TopicMetadata topic, List<Runnable> openings) {
    TopicMetadata previous = topicsById.get(topic.topicId());
    if (previous == null || previous.listAllRanges().equals(topic.listAllRanges())) {
      return;
    }
    LayoutDifference difference =
        LayoutDifference.compute(previous, topic, context.groupId(), moves::isHidden);
    long position = dispatcher.getCommandPosition();
    Stream.concat(
            difference.splits().stream().map(QueueSplit::parent), difference.departures().stream())
        .distinct()
        .filter(queue -> !queue.isSealed())
        .forEach(
            queue ->
                moves.retainAncestor(
                    topic, queue, getState(queue), merges.findNamedQueues(queue.queueId())));
    for (QueueSplit split : difference.splits()) {
      int parentId = split.parent().queueId();
      QueueAncestries.Entry childAncestry =
          ancestries.splitQueue(
              split,
              indexStore.getEndOffset(parentId),
              epochs.listOffsetEpochs(parentId),
              position);
      QueueLayout inherited =
          indexStore.getEditor().splitQueue(parentId, getState(split.parent()), split.keptRange());
      lineages.addSplit(split, rows.getOpenedPosition(parentId), position);
      listeners.notifyQueueNarrowed(parentId);
      for (QueueMetadata child : split.children()) {
        openings.add(
            () -> {
              seals.releaseRow(QueueIds.getRow(child.queueId()));
              indexStore.getEditor().openChild(child.queueId(), inherited, child.hashRange());
              openRow(child.queueId(), topic, position);
              ancestries.putEntry(child.queueId(), childAncestry);
              adoptLayout(child.queueId());
            });
      }
    }
    for (QueueMetadata queue : difference.departures()) {
      int queueId = queue.queueId();
      moves.retainHistory(topic, queue, getState(queue), merges.findNamedQueues(queueId));
      // A producer that names the queue is then sent to its new owner.
      seals.sealRow(queueId);
      deleteQueue(queueId);
      listeners.notifyQueueNarrowed(queueId);
    }
  }

  private IndexEditor.QueueState getState(QueueMetadata queue) {
    return new IndexEditor.QueueState(
        queue.hashRange(),
        rows.getExpiredPosition(queue.queueId()),
        Math.max(0, queues.getLastVisiblePosition(queue.queueId())));
  }

  /** Makes a queue visible whose index is open. */
  void openRow(int queueId, TopicMetadata topic, long openedPosition) {
    context.memory().addBytes(MemoryUse.QUEUES, MemoryUse.QUEUE_BYTES);
    // A new queue must not retain the log below its creation.
    rows.openRow(QueueIds.getRow(queueId), topic, openedPosition, dispatcher.getCommandPosition());
  }

  /** Gives a queue that {@link #openRow} has just opened the messages of its parts. */
  void adoptLayout(int queueId) {
    QueueLayout layout = indexStore.getLayout(queueId);
    if (layout.parts().isEmpty()) {
      // A restart does the same, and must find the layout unchanged.
      indexStore.discardBefore(queueId, rows.getExpiredPosition(queueId));
    } else {
      rows.setExpiredPosition(QueueIds.getRow(queueId), layout.expiredPosition());
      rows.setVisibleEndPosition(QueueIds.getRow(queueId), layout.getVisibleEndPosition());
    }
  }

  /** Makes the prefix visible that a merge has given to an existing queue. */
  void adoptMergedPrefix(int queueId) {
    QueueLayout layout = indexStore.getLayout(queueId);
    PrefixScale prefix = layout.prefix();
    int row = QueueIds.getRow(queueId);
    if (prefix != null) {
      rows.setExpiredPosition(row, prefix.firstPosition());
      rows.setVisibleEndPosition(
          row, Math.max(rows.getVisibleEndPosition(queueId), prefix.getEndPosition()));
    }
    indexStore.discardBefore(queueId, rows.getExpiredPosition(queueId));
    listeners.notifyQueueNarrowed(queueId);
  }

  /** Expires the messages of a queue that a merge has given to others. */
  void expireMergedQueue(int queueId) {
    rows.setExpiredPosition(QueueIds.getRow(queueId), dispatcher.getCommandPosition());
    indexStore.discardBefore(queueId, dispatcher.getCommandPosition());
  }

  private void deleteRemovedRanges(TopicMetadata topic) {
    TopicMetadata previous = topicsById.get(topic.topicId());
    List<QueueRange> ranges = topic.listRanges(context.groupId());
    boolean hasKeptRange = false;
    for (QueueRange old :
        previous == null ? List.<QueueRange>of() : previous.listRanges(context.groupId())) {
      if (!old.isSealed() && context.log().getFormatVersion() >= FormatVersion.V4) {
        hasKeptRange |= !ranges.isEmpty();
      } else if (ranges.stream().anyMatch(range -> isSameRange(range, old))) {
        hasKeptRange = true;
      } else {
        // A sealed queue that is split or gathered is left to splitAndHandOver.
        List<QueueMetadata> removed =
            old.listQueues().stream()
                .filter(
                    queue ->
                        context.log().getFormatVersion() < FormatVersion.V4
                            || !topic.hasSealedPartOf(queue))
                .toList();
        hasKeptRange |= removed.size() < old.queueCount();
        deleteSealedQueues(removed);
      }
    }
    if (!hasKeptRange && previous != null && context.log().getFormatVersion() < FormatVersion.V4) {
      epochs.endOffsetEpoch(previous);
    }
    if (!hasKeptRange && !ranges.isEmpty()) {
      seals.beginInheritance(topic, ranges.getFirst());
    }
  }

  private void deleteSealedQueues(List<QueueMetadata> removed) {
    if (!removed.isEmpty()) {
      listeners.notifyRangeRemoval();
    }
    for (QueueMetadata queue : removed) {
      // A restored group may skip the versions in which the queue was sealed.
      if (context.log().getFormatVersion() >= FormatVersion.V3) {
        seals.sealRow(queue.queueId());
      }
      // It may also skip a gather, which has taken the queue's timers and transactions.
      boolean hasLeft =
          queues.getMetadata().getShards().isEnabled() && !merges.keepsAllKeys(queue.queueId());
      deleteQueue(queue.queueId());
      if (hasLeft) {
        listeners.notifyQueueNarrowed(queue.queueId());
      }
    }
  }

  /** A restored group may skip the versions between a range's removal and the reuse of its id. */
  private boolean isSameRange(QueueRange range, QueueRange old) {
    return range.firstQueueId() == old.firstQueueId()
        && (range.openedVersion() == old.openedVersion()
            || context.log().getFormatVersion() < FormatVersion.V3);
  }

  private void installTopic(TopicMetadata topic, long openedPosition) {
    TopicMetadata previous = topicsById.put(topic.topicId(), topic);
    context
        .memory()
        .addBytes(MemoryUse.METADATA, computeMetadataBytes(topic) - computeMetadataBytes(previous));
    // This group may have been added after the deletion, have skipped it, or have forgotten it.
    if (previous == null
        && openedPosition > 0
        && context.log().getFormatVersion() >= FormatVersion.V4
        && !topic.listRanges(context.groupId()).isEmpty()
        && queues.getMetadata().mayHaveDeletedTopic(topic.name())) {
      epochs.endOffsetEpoch(topic);
    }
    installQueues(topic, openedPosition);
    // A decided move changes the ranges before the version.
    if (previous != null
        && (previous.layoutVersion() != topic.layoutVersion()
            || !previous.listAllRanges().equals(topic.listAllRanges()))) {
      listeners.notifyLayoutChanged(topic);
    }
  }

  private void installQueues(TopicMetadata topic, long openedPosition) {
    for (QueueMetadata queue : topic.listQueues(context.groupId())) {
      int queueId = queue.queueId();
      if (queues.findTopic(queueId) == null && !moves.tryResumeQueue(topic, queue)) {
        if (!indexStore.ownsRow(queueId) || openedPosition > 0) {
          seals.releaseRow(QueueIds.getRow(queueId));
          indexStore.openQueue(queueId);
        }
        if (queues.findTopic(queueId) == null) {
          openRow(queueId, topic, openedPosition);
        }
      }
      if (queue.isSealed() && !seals.isSealed(queueId)) {
        seals.setHandoverOffset(queueId, indexStore.getEndOffset(queueId));
      }
      rows.setTopic(QueueIds.getRow(queueId), topic);
    }
  }

  private void deleteQueues(TopicMetadata topic) {
    topicsById.remove(topic.topicId());
    context.memory().addBytes(MemoryUse.METADATA, -computeMetadataBytes(topic));
    topic.listQueues(context.groupId()).forEach(queue -> deleteQueue(queue.queueId()));
    epochs.endOffsetEpoch(topic);
    seals.removeTopic(topic.topicId());
    moves.getGivenUpQueues().removeTopic(topic.topicId());
    listeners.notifyTopicDeleted(topic);
  }

  private void deleteQueue(int queueId) {
    ancestries.removeQueue(queueId);
    if (queues.findTopic(queueId) != null) {
      context.memory().addBytes(MemoryUse.QUEUES, -MemoryUse.QUEUE_BYTES);
      rows.closeRow(QueueIds.getRow(queueId));
      if (context.log().getFormatVersion() >= FormatVersion.V3) {
        offsetEpochs.recordEndOffset(indexStore.getEndOffset(queueId));
      }
      indexStore.deleteQueue(queueId);
      lineages.closeQueue(queueId, dispatcher.getCommandPosition());
      seals.removeQueue(queueId);
    }
  }

  static long computeMetadataBytes(@Nullable TopicMetadata topic) {
    return topic == null
        ? 0
        : MemoryUse.computeMetadataBytes(
            1, (long) topic.queueRanges().size() + topic.sealedRanges().size());
  }
}
