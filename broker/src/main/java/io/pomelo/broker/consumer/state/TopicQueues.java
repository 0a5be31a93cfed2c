package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.QueueIdSet;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * The queues that a subscribed topic has in this broker group, and its subscriptions. A queue's
 * <em>slot</em> is its index among those queues, and indexes each subscription's arrays. Slots
 * shift when sealed queues are removed.
 */
public final class TopicQueues {
  /** The slots of the open queues, or those of the sealed ones. */
  static final class SlotSet {
    private int[] slots = {};
    private int precedingQueueCount;

    int[] getSlots() {
      return slots;
    }

    /** Returns the number of the topic's queues of this kind in broker groups with lower ids. */
    int getPrecedingQueueCount() {
      return precedingQueueCount;
    }
  }

  private final int topicId;
  private final int groupId;
  private final SlotSet openSlots = new SlotSet();
  private final SlotSet sealedSlots = new SlotSet();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private List<QueueRange> ranges = List.of();

  /** By slot. */
  private int[] queueIds = {};

  public TopicQueues(TopicMetadata topic, int groupId) {
    this.topicId = topic.topicId();
    this.groupId = groupId;
    changeQueues(topic, new int[0]);
  }

  public int getTopicId() {
    return topicId;
  }

  public int getSlotCount() {
    return queueIds.length;
  }

  public int getQueueId(int slot) {
    return queueIds[slot];
  }

  List<SlotSet> listSlotSets() {
    return List.of(openSlots, sealedSlots);
  }

  /** Returns the mutable list of subscriptions. */
  public List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  boolean hasSameQueues(TopicMetadata topic) {
    return ranges.equals(topic.listRanges(groupId));
  }

  /** From format version 3, includes the queues whose ids a later range of the topic has reused. */
  int[] listRemovedSlots(TopicMetadata topic, int formatVersion) {
    long knownVersion =
        formatVersion < FormatVersion.V3
            ? Long.MAX_VALUE
            : ranges.stream().mapToLong(QueueRange::openedVersion).max().orElse(0);
    QueueIdSet keptIds =
        new QueueIdSet(
            topic.listRanges(groupId).stream()
                .filter(range -> range.openedVersion() <= knownVersion));
    return IntStream.range(0, queueIds.length)
        .filter(slot -> !keptIds.containsQueue(queueIds[slot]))
        .toArray();
  }

  /**
   * Adopts the queues of {@code topic}, and returns each slot's previous one; negative for a new
   * queue.
   */
  int[] changeQueues(TopicMetadata topic, int[] removedSlots) {
    List<QueueMetadata> queues = topic.listQueues(groupId);
    Int2IntHashMap previousSlots = new Int2IntHashMap(-1);
    for (int slot = 0; slot < queueIds.length; slot++) {
      previousSlots.put(queueIds[slot], slot);
    }
    for (int slot : removedSlots) {
      previousSlots.remove(queueIds[slot]);
    }
    ranges = topic.listRanges(groupId);
    queueIds = queues.stream().mapToInt(QueueMetadata::queueId).toArray();
    openSlots.slots =
        IntStream.range(0, queues.size()).filter(slot -> !queues.get(slot).isSealed()).toArray();
    sealedSlots.slots =
        IntStream.range(0, queues.size()).filter(slot -> queues.get(slot).isSealed()).toArray();
    updateQuotaOffsets(topic);
    return Arrays.stream(queueIds).map(previousSlots::get).toArray();
  }

  void updateQuotaOffsets(TopicMetadata topic) {
    openSlots.precedingQueueCount = countPrecedingQueues(topic.queueRanges());
    sealedSlots.precedingQueueCount = countPrecedingQueues(topic.sealedRanges());
  }

  private int countPrecedingQueues(List<QueueRange> allRanges) {
    return allRanges.stream()
        .filter(range -> range.groupId() < groupId)
        .mapToInt(QueueRange::queueCount)
        .sum();
  }
}
