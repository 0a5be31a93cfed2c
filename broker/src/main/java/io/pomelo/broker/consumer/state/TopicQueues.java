package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIdSet;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    private int[] interleavedSlots = {};
    private int precedingQueueCount;

    int[] getSlots() {
      return slots;
    }

    /** Returns the slots in an order of which each run is spread evenly over all of them. */
    int[] getInterleavedSlots() {
      return interleavedSlots;
    }

    private void setSlots(int[] newSlots) {
      slots = newSlots;
      interleavedSlots = new int[slots.length];
      int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(slots.length);
      for (int counter = 0, count = 0; count < slots.length; counter++) {
        int index = Integer.reverse(counter) >>> (Integer.SIZE - bitCount);
        if (index < slots.length) {
          interleavedSlots[count++] = slots[index];
        }
      }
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

  private HashRange[] hashRanges = {};

  /** The open queues, by ascending hash range. */
  private int[] slotsInHashOrder = {};

  private boolean hasOneQueuePerKey;

  public TopicQueues(TopicMetadata topic, int groupId) {
    this.topicId = topic.topicId();
    this.groupId = groupId;
    changeQueues(topic, new int[0]);
  }

  public int getTopicId() {
    return topicId;
  }

  int getGroupId() {
    return groupId;
  }

  public int getSlotCount() {
    return queueIds.length;
  }

  public int getQueueId(int slot) {
    return queueIds[slot];
  }

  HashRange getHashRange(int slot) {
    return hashRanges[slot];
  }

  /** Returns false while the topic has queues that the migration has yet to convert. */
  boolean hasOneQueuePerKey() {
    return hasOneQueuePerKey;
  }

  /** Lists the queues that have part of {@code range}. */
  List<Integer> listSlots(HashRange range) {
    int low = 0;
    for (int high = slotsInHashOrder.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (hashRanges[slotsInHashOrder[middle]].end() <= range.start()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    List<Integer> slots = new ArrayList<>(1);
    for (int index = low;
        index < slotsInHashOrder.length
            && hashRanges[slotsInHashOrder[index]].start() < range.end();
        index++) {
      slots.add(slotsInHashOrder[index]);
    }
    for (int slot : sealedSlots.slots) {
      if (hashRanges[slot].findOverlap(range) != null) {
        slots.add(slot);
      }
    }
    return slots;
  }

  /**
   * Returns, by the ids of the queues of {@code topic} that a split has opened, the present queue
   * that has their keys.
   */
  Map<Integer, Integer> findParentSlots(TopicMetadata topic) {
    Map<Integer, Integer> parentSlots = new LinkedHashMap<>();
    if (hasOneQueuePerKey && topic.sealedRanges().isEmpty()) {
      for (QueueMetadata queue : topic.listQueues(groupId)) {
        for (int slot : listSlots(queue.hashRange())) {
          if (queueIds[slot] != queue.queueId()) {
            parentSlots.putIfAbsent(queue.queueId(), slot);
          }
        }
      }
    } else if (sealedSlots.slots.length > 0) {
      addSealedParentSlots(topic, parentSlots);
    }
    return parentSlots;
  }

  private void addSealedParentSlots(TopicMetadata topic, Map<Integer, Integer> parentSlots) {
    // The ranges are sorted by index, as the slots are.
    List<QueueMetadata> present =
        ranges.stream().flatMap(range -> range.listQueues().stream()).toList();
    QueueIdSet presentIds = new QueueIdSet(ranges.stream());
    for (QueueMetadata queue : topic.listQueues(groupId)) {
      if (queue.isSealed() && !presentIds.containsQueue(queue.queueId())) {
        Arrays.stream(sealedSlots.slots)
            .filter(
                slot ->
                    present.get(slot).openedVersion() == queue.openedVersion()
                        && hashRanges[slot].contains(queue.hashRange().start()))
            .forEach(slot -> parentSlots.put(queue.queueId(), slot));
      }
    }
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

  /** Adopts the ranges of {@code topic} if they have exactly the present queues, all open. */
  boolean tryRegroupQueues(TopicMetadata topic) {
    List<QueueRange> newRanges = topic.listRanges(groupId);
    long knownVersion = getOpenedVersion();
    int slot = 0;
    for (QueueRange range : newRanges) {
      for (int part = 0; part < range.queueCount(); part++, slot++) {
        if (range.isSealed()
            || range.openedVersion() > knownVersion
            || slot == queueIds.length
            || queueIds[slot] != range.firstQueueId() + part
            || !hashRanges[slot].equals(range.hashRange().getPart(part, range.queueCount()))) {
          return false;
        }
      }
    }
    if (slot < queueIds.length || sealedSlots.slots.length > 0) {
      return false;
    }
    ranges = newRanges;
    return true;
  }

  private long getOpenedVersion() {
    return ranges.stream().mapToLong(QueueRange::openedVersion).max().orElse(0);
  }

  /** From format version 3, includes the queues whose ids a later range of the topic has reused. */
  int[] listRemovedSlots(TopicMetadata topic, int formatVersion) {
    long knownVersion = formatVersion < FormatVersion.V3 ? Long.MAX_VALUE : getOpenedVersion();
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
    openSlots.setSlots(
        IntStream.range(0, queues.size()).filter(slot -> !queues.get(slot).isSealed()).toArray());
    sealedSlots.setSlots(
        IntStream.range(0, queues.size()).filter(slot -> queues.get(slot).isSealed()).toArray());
    hashRanges = queues.stream().map(QueueMetadata::hashRange).toArray(HashRange[]::new);
    slotsInHashOrder =
        Arrays.stream(openSlots.slots)
            .boxed()
            .sorted(Comparator.comparingLong(slot -> hashRanges[slot].start()))
            .mapToInt(Integer::intValue)
            .toArray();
    updateQuotaOffsets(topic);
    return Arrays.stream(queueIds).map(previousSlots::get).toArray();
  }

  void updateQuotaOffsets(TopicMetadata topic) {
    hasOneQueuePerKey = topic.sealedRanges().isEmpty();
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
