package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.growth.GetSubscribersRequest;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/** The replicated state of this group's sealed queues, and of the topics that have moved here. */
public final class QueueSeals implements Encodable {
  /** A topic whose subscriptions this group has yet to copy from group {@code sourceGroupId}. */
  public record Inheritance(int sourceGroupId, GetSubscribersRequest request) {}

  /**
   * By row. Includes removed queues, so that a producer with old metadata is still sent to their
   * successors.
   */
  private final BitSet sealedRows = new BitSet();

  private final Long2LongHashMap handoverOffsetsByQueueId = new Long2LongHashMap(-1);
  private final Map<Integer, Inheritance> inheritancesByTopicId = new TreeMap<>();
  private final QueueIndexStore indexStore;

  QueueSeals(QueueIndexStore indexStore) {
    this.indexStore = indexStore;
  }

  /** Returns whether any sealed queue has yet to be removed. */
  public boolean hasSealedQueues() {
    return !handoverOffsetsByQueueId.isEmpty();
  }

  public boolean isSealed(int queueId) {
    return sealedRows.get(QueueIds.getRow(queueId)) && indexStore.ownsRow(queueId);
  }

  /** Returns the offset from which a sealed queue holds only timers that fired after its seal. */
  public long getHandoverOffset(int queueId) {
    return handoverOffsetsByQueueId.get(queueId);
  }

  /**
   * Returns whether the topic may have subscriptions that this group does not know yet. Until it
   * does, none of the topic's messages may expire, and no subscription may start after them.
   */
  public boolean isInheriting(int topicId) {
    return !inheritancesByTopicId.isEmpty() && inheritancesByTopicId.containsKey(topicId);
  }

  public boolean hasInheritances() {
    return !inheritancesByTopicId.isEmpty();
  }

  public Collection<Inheritance> listInheritances() {
    return Collections.unmodifiableCollection(inheritancesByTopicId.values());
  }

  /**
   * Ends the inheritance that sent {@code request} during apply, and returns whether it was
   * pending.
   */
  public boolean completeInheritance(GetSubscribersRequest request) {
    Inheritance pending = inheritancesByTopicId.get(request.topicId());
    return pending != null
        && pending.request().equals(request)
        && inheritancesByTopicId.remove(request.topicId(), pending);
  }

  /**
   * Starts an inheritance if {@code firstRange}, the topic's oldest here, has predecessors
   * elsewhere.
   */
  void beginInheritance(TopicMetadata topic, QueueRange firstRange) {
    for (QueueRange range : topic.sealedRanges()) {
      if (range.sealedVersion() == firstRange.openedVersion()
          && range.groupId() != firstRange.groupId()) {
        inheritancesByTopicId.put(
            topic.topicId(),
            new Inheritance(
                range.groupId(),
                new GetSubscribersRequest(topic.topicId(), range.sealedVersion())));
      }
    }
  }

  /**
   * Seals the queue if necessary, and makes its successors wait for the messages below {@code
   * offset}.
   */
  void setHandoverOffset(int queueId, long offset) {
    sealRow(queueId);
    handoverOffsetsByQueueId.put(queueId, offset);
  }

  void sealRow(int queueId) {
    sealedRows.set(QueueIds.getRow(queueId));
  }

  void removeQueue(int queueId) {
    handoverOffsetsByQueueId.remove(queueId);
  }

  /** Forgets the queue that {@code row} has belonged to so far. */
  void releaseRow(int row) {
    sealedRows.clear(row);
    removeQueue(indexStore.getQueueId(row));
  }

  /** An ordinary removal waits for the inheritances, but an abandonment cannot. */
  void cancelOrphanedInheritances(Topology previous, Topology next) {
    inheritancesByTopicId
        .values()
        .removeIf(
            inheritance ->
                previous.findGroup(inheritance.sourceGroupId()) != null
                    && next.findGroup(inheritance.sourceGroupId()) == null);
  }

  void removeTopic(int topicId) {
    inheritancesByTopicId.remove(topicId);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeBytes(target, sealedRows.toByteArray());
    sealedRows.stream()
        .map(indexStore::getQueueId)
        .forEach(queueId -> Wire.writeVarLong(target, getHandoverOffset(queueId) + 1));
    Wire.writeList(
        target,
        inheritancesByTopicId.values(),
        (buffer, inheritance) ->
            inheritance.request().encode(buffer.writeInt(inheritance.sourceGroupId())));
  }

  /** Replaces the state that installing the checkpoint's metadata has produced. */
  void restore(ByteBuf source) {
    sealedRows.or(BitSet.valueOf(Wire.readBytes(source)));
    sealedRows.stream()
        .map(indexStore::getQueueId)
        .forEach(
            queueId -> {
              long offset = Wire.readVarLong(source) - 1;
              if (offset >= 0) {
                handoverOffsetsByQueueId.put(queueId, offset);
              }
            });
    inheritancesByTopicId.clear();
    for (Inheritance inheritance :
        Wire.readList(
            source,
            buffer -> new Inheritance(buffer.readInt(), GetSubscribersRequest.decode(buffer)))) {
      inheritancesByTopicId.put(inheritance.request().topicId(), inheritance);
    }
  }
}
