package io.pomelo.connector.cluster;

import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A topic's queues in this node's broker group. A route states only how many numbers there are, so
 * clients keep using those of sealed queues, even after the queues have been removed.
 */
public final class LocalTopic {
  private final String name;
  private final int topicId;
  private final TopicMetadata topic;
  private final int groupId;
  private final TopicAges ages;
  private final List<LocalQueue> queues;
  private final List<LocalQueue> openQueues;
  private final @Nullable LocalQueue[] queuesByNumber;
  private final Map<Integer, LocalTopic> otherGroups = new HashMap<>();

  LocalTopic(TopicMetadata topic, int groupId) {
    this.topic = topic;
    this.groupId = groupId;
    name = topic.name();
    topicId = topic.topicId();
    ages = TopicAges.of(topic, groupId);
    queues = topic.listQueues(groupId).stream().map(queue -> new LocalQueue(topic, queue)).toList();
    openQueues = queues.stream().filter(queue -> !queue.metadata().isSealed()).toList();
    queuesByNumber = new LocalQueue[queues.isEmpty() ? 0 : queues.getLast().getNumber() + 1];
    for (LocalQueue queue : queues) {
      queuesByNumber[queue.getNumber()] = queue;
    }
  }

  /** Returns the open and sealed queues, by number. */
  public List<LocalQueue> getQueues() {
    return queues;
  }

  /** Returns whether the topic may have come to this broker group after its creation. */
  public boolean startsWithSuccessors() {
    return !queues.isEmpty()
        && queues.getFirst().getNumber() == 0
        && queues.getFirst().isSuccessor();
  }

  public int getTopicId() {
    return topicId;
  }

  public TopicAges getAges() {
    return ages;
  }

  public int getOpenQueueCount() {
    return openQueues.size();
  }

  /** Returns whether {@code number} is that of a present or a removed queue. */
  public boolean hasNumber(long number) {
    return number >= 0 && number < queuesByNumber.length;
  }

  /** Returns null for a removed queue, and refuses a number that no queue has had. */
  public @Nullable LocalQueue findQueue(long number) {
    if (!hasNumber(number)) {
      throw new RefusalException(
          Reason.INVALID_PARAMETER,
          "queueId is %d, but topic '%s' has %d queues on this broker"
              .formatted(number, name, queuesByNumber.length));
    }
    return queuesByNumber[(int) number];
  }

  /**
   * Returns the open queue that stores the sends to {@code number}. A sealed queue's removal does
   * not change the result. If the topic has left this group, the queue is in another one: a client
   * repeats only synchronous sends without a selector at another broker.
   */
  public LocalQueue selectOpenQueue(int number) {
    if (!acceptsSendsTo(number)) {
      throw new RefusalException(
          Reason.UNAVAILABLE,
          "topic '%s' has no writable queue %d on this broker".formatted(name, number));
    }
    return mapToOpenQueue(number);
  }

  /** Returns false if only a route that is newer than this metadata can have {@code number}. */
  public boolean acceptsSendsTo(int number) {
    return openQueues.isEmpty() || number < queuesByNumber.length;
  }

  private LocalQueue mapToOpenQueue(int number) {
    if (openQueues.isEmpty()) {
      QueueRange range =
          topic.queueRanges().get(Math.floorMod(groupId + number, topic.queueRanges().size()));
      return otherGroups
          .computeIfAbsent(range.groupId(), id -> new LocalTopic(topic, id))
          .mapToOpenQueue(number);
    }
    LocalQueue queue = hasNumber(number) ? queuesByNumber[number] : null;
    return queue != null && !queue.metadata().isSealed()
        ? queue
        : openQueues.get(number % openQueues.size());
  }
}
