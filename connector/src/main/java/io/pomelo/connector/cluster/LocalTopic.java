package io.pomelo.connector.cluster;

import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.request.RefusalException.Reason;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A topic's queues on one {@linkplain BrokerNames broker}. A route states only how many numbers
 * there are, so clients keep using those of queues that release 0.3 or an abandonment has replaced.
 */
public final class LocalTopic {
  private final TopicMetadata topic;
  private final int homeGroupId;
  private final List<LocalQueue> queues;
  private final List<LocalQueue> openQueues;
  private final @Nullable LocalQueue[] queuesByNumber;
  private final Map<Integer, LocalTopic> otherBrokers = new HashMap<>();
  private final boolean mayHaveSplits;

  /** No open queue has this index, and all lower ones are open. */
  private final int firstReplacedIndex;

  LocalTopic(TopicMetadata topic, int homeGroupId) {
    this.topic = topic;
    this.homeGroupId = homeGroupId;
    queues =
        topic.listAllRanges().stream()
            .filter(range -> range.homeGroupId() == homeGroupId)
            .flatMap(range -> range.listQueues().stream())
            .sorted(Comparator.comparingInt(QueueMetadata::ordinal))
            .map(queue -> new LocalQueue(topic, queue))
            .toList();
    openQueues = queues.stream().filter(queue -> !queue.metadata().isSealed()).toList();
    queuesByNumber = new LocalQueue[queues.isEmpty() ? 0 : queues.getLast().getNumber() + 1];
    for (LocalQueue queue : queues) {
      queuesByNumber[queue.getNumber()] = queue;
    }
    mayHaveSplits =
        topic.queueRanges().stream().filter(range -> range.homeGroupId() == homeGroupId).count()
            > 1;
    firstReplacedIndex = findFirstReplacedIndex(topic);
  }

  private static int findFirstReplacedIndex(TopicMetadata topic) {
    int index = 0;
    for (QueueRange range :
        topic.queueRanges().stream()
            .sorted(Comparator.comparingInt(QueueRange::firstIndex))
            .toList()) {
      if (range.firstIndex() == index) {
        index += range.queueCount();
      }
    }
    return index;
  }

  public TopicMetadata getMetadata() {
    return topic;
  }

  public int getHomeGroupId() {
    return homeGroupId;
  }

  /** Returns the queues, by number. */
  public List<LocalQueue> getQueues() {
    return queues;
  }

  public int getOpenQueueCount() {
    return openQueues.size();
  }

  /** Returns the count of present and removed queues. */
  public int getNumberCount() {
    return queuesByNumber.length;
  }

  /** Returns false if none of the queues was ever split, since a split leaves several ranges. */
  public boolean mayHaveSplits() {
    return mayHaveSplits;
  }

  /** Returns whether {@code queue} may have replaced others, without inheriting their offsets. */
  public boolean mayBeReplacement(LocalQueue queue) {
    return queue.metadata().index() > firstReplacedIndex;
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
              .formatted(number, topic.name(), queuesByNumber.length));
    }
    return queuesByNumber[(int) number];
  }

  /**
   * Returns the open queue that stores the sends to {@code number}. If the topic has none on this
   * broker, the queue is on another: a client repeats only synchronous sends without a selector at
   * another broker.
   */
  public LocalQueue selectOpenQueue(int number) {
    if (!acceptsSendsTo(number)) {
      throw new RefusalException(
          Reason.UNAVAILABLE,
          "topic '%s' has no writable queue %d on this broker".formatted(topic.name(), number));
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
          topic.queueRanges().get(Math.floorMod(homeGroupId + number, topic.queueRanges().size()));
      return otherBrokers
          .computeIfAbsent(range.homeGroupId(), id -> new LocalTopic(topic, id))
          .mapToOpenQueue(number);
    }
    LocalQueue queue = hasNumber(number) ? queuesByNumber[number] : null;
    return queue != null && !queue.metadata().isSealed()
        ? queue
        : openQueues.get(number % openQueues.size());
  }
}
