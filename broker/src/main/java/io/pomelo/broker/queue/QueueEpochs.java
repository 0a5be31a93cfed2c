package io.pomelo.broker.queue;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.OffsetEpoch;
import io.pomelo.protocol.consumer.QueueAncestry;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.List;
import java.util.Objects;

/**
 * Begins and ends the offset epochs of a group's queues, and combines them with the queues'
 * ancestries.
 */
public final class QueueEpochs {
  private final BrokerContext context;
  private final Dispatcher dispatcher;
  private final QueueTable queues;
  private final QueueRows rows;
  private final QueueIndexStore indexStore;
  private final OffsetEpochTable offsetEpochs;
  private final QueueAncestries ancestries;

  QueueEpochs(
      BrokerContext context,
      Dispatcher dispatcher,
      QueueTable queues,
      QueueRows rows,
      QueueIndexStore indexStore,
      OffsetEpochTable offsetEpochs,
      QueueAncestries ancestries) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.queues = queues;
    this.rows = rows;
    this.indexStore = indexStore;
    this.offsetEpochs = offsetEpochs;
    this.ancestries = ancestries;
  }

  void beginOffsetEpoch(long firstRecordId) {
    if (context.log().getFormatVersion() >= FormatVersion.V3) {
      long[] endOffsets = new long[queues.getRowLimit()];
      queues
          .streamQueueIds()
          .forEach(id -> endOffsets[QueueIds.getRow(id)] = indexStore.getEndOffset(id));
      offsetEpochs.recordRestore(
          firstRecordId, dispatcher.getCommandPosition(), endOffsets, ancestries.findHighestBase());
    }
  }

  /**
   * The next queues under the topic's name reuse the numbers of those that were just removed. From
   * format version 4, those may have been in any group.
   */
  void endOffsetEpoch(TopicMetadata topic) {
    if (context.log().getFormatVersion() >= FormatVersion.V4) {
      offsetEpochs.raiseBase(
          topic.name(), RecordIds.computeClockId(dispatcher.getCommandTimestampMs()));
    } else if (context.log().getFormatVersion() >= FormatVersion.V3
        && !topic.listRanges(context.groupId()).isEmpty()) {
      offsetEpochs.raiseBase(topic.name(), 0);
    }
  }

  boolean hasRecordedRestore() {
    return offsetEpochs.hasRestore();
  }

  /** Begins an epoch in which no earlier offset is known to be valid. */
  void recordPastRestore(long clockId) {
    queues
        .streamQueueIds()
        .forEach(id -> offsetEpochs.recordEndOffset(indexStore.getEndOffset(id)));
    offsetEpochs.recordRestore(
        clockId,
        dispatcher.getCommandPosition(),
        new long[queues.getRowLimit()],
        ancestries.findHighestBase());
  }

  /** Returns the epochs of an existing queue, oldest first. */
  public List<OffsetEpoch> listOffsetEpochs(int queueId) {
    int row = QueueIds.getRow(queueId);
    QueueAncestries.Entry entry = ancestries.getEntry(queueId);
    return entry.epochs().isEmpty()
        ? offsetEpochs.listEpochs(
            Objects.requireNonNull(rows.findTopic(row)).name(),
            row,
            rows.getOpenedPosition(queueId))
        : offsetEpochs.continueEpochs(entry.epochs(), entry.position(), row);
  }

  public QueueAncestry getAncestry(int queueId) {
    return ancestries.getEntry(queueId).ancestry();
  }

  /** Gives a queue that a move has just activated its ancestry and epochs from the source. */
  public void importAncestry(int queueId, QueueAncestry ancestry, List<OffsetEpoch> epochs) {
    if (queues.findTopic(queueId) != null) {
      ancestries.putEntry(
          queueId, new QueueAncestries.Entry(ancestry, epochs, dispatcher.getCommandPosition()));
      queues.accountLayouts();
    }
  }
}
