package io.pomelo.migration;

import static java.util.stream.Collectors.groupingBy;

import io.pomelo.migration.InvisibleMessages.Receipt;
import io.pomelo.migration.InvisibleMessages.Unacknowledged;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.rocketmq.common.KeyBuilder;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;

/**
 * Moves the consumer groups' due retries, unacknowledged messages and dead letters. A group moves
 * as a whole, so whatever stayed in its retry topic would never be consumed.
 */
final class FailedMessages {
  /**
   * @param originalTopic known only for a POP retry topic, whose messages do not name it
   */
  private record GroupTopic(String group, String name, @Nullable String originalTopic) {
    boolean hasDeadLetters() {
      return name.startsWith(MixAll.DLQ_GROUP_TOPIC_PREFIX);
    }
  }

  private static final class GroupQueue {
    final GroupTopic topic;
    final MessageQueue queue;
    final long committedOffset;
    long nextOffset;
    long endOffset;

    GroupQueue(GroupTopic topic, MessageQueue queue, long committedOffset, long nextOffset) {
      this.topic = topic;
      this.queue = queue;
      this.committedOffset = committedOffset;
      this.nextOffset = nextOffset;
    }
  }

  /** What an unacknowledged message has in common with the retry that RocketMQ makes of it. */
  private record RetryId(
      String group, String messageId, long bornTimeMs, int bodyHash, int attempt) {
    RetryId(String group, MessageExt message, int attempt) {
      this(
          group,
          message.getMsgId(),
          message.getBornTimestamp(),
          Arrays.hashCode(message.getBody()),
          attempt);
    }
  }

  private final RemoteCluster source;
  private final RemoteCluster target;
  private final Map<String, TopicMirror> mirrorsByTopic;
  private final PendingTimers timers;
  private final Map<Map.Entry<String, MessageQueue>, GroupQueue> queuesByGroupAndQueue =
      new ConcurrentHashMap<>();

  /** The unacknowledged messages that were seen, minus the retries. */
  private final Map<RetryId, Integer> receiptSurpluses = new ConcurrentHashMap<>();

  private final LongAdder retryCount = new LongAdder();
  private final LongAdder deadLetterCount = new LongAdder();

  FailedMessages(
      RemoteCluster source,
      RemoteCluster target,
      Map<String, TopicMirror> mirrorsByTopic,
      PendingTimers timers) {
    this.source = source;
    this.target = target;
    this.mirrorsByTopic = mirrorsByTopic;
    this.timers = timers;
  }

  long getRetryCount() {
    return retryCount.sum();
  }

  long getDeadLetterCount() {
    return deadLetterCount.sum();
  }

  /** Sets how far the next {@link #moveQueuedMessages} reads. */
  void fetchSourceEnds(Collection<String> brokerNames) {
    ConcurrentRequests.runForEach(
        listGroupTopics(),
        topic -> {
          for (String brokerName : brokerNames) {
            source
                .fetchEndOffsets(topic.name(), brokerName)
                .forEach((queue, endOffset) -> openQueue(topic, queue).endOffset = endOffset);
          }
        });
  }

  void moveQueuedMessages() {
    ConcurrentRequests.runForEach(
        queuesByGroupAndQueue.values(),
        state -> {
          source
              .streamMessages(state.queue, state.nextOffset, state.endOffset)
              .forEach(message -> moveQueuedMessage(state, message));
          state.nextOffset = state.endOffset;
        });
  }

  void moveInvisibleMessages(List<Unacknowledged> messages) {
    ConcurrentRequests.runForEach(
        messages.stream()
            .collect(
                groupingBy(
                    message -> Map.entry(message.receipt().group(), message.receipt().queue())))
            .values(),
        sequence -> sequence.forEach(this::moveInvisibleMessage));
  }

  void sendRetry(Message retry) {
    sendCopy(retry);
    retryCount.increment();
  }

  private Set<GroupTopic> listGroupTopics() {
    Set<GroupTopic> topics = new HashSet<>();
    mirrorsByTopic.forEach(
        (topic, mirror) -> {
          for (String group : mirror.getGroups()) {
            topics.add(new GroupTopic(group, MixAll.getRetryTopic(group), null));
            topics.add(new GroupTopic(group, MixAll.getDLQTopic(group), null));
            topics.add(new GroupTopic(group, KeyBuilder.buildPopRetryTopicV1(topic, group), topic));
            topics.add(new GroupTopic(group, KeyBuilder.buildPopRetryTopicV2(topic, group), topic));
          }
        });
    // An operator names a dead-letter topic to move the offsets of its consumers too.
    topics.removeIf(topic -> mirrorsByTopic.containsKey(topic.name()));
    return topics;
  }

  private GroupQueue openQueue(GroupTopic topic, MessageQueue queue) {
    Map.Entry<String, MessageQueue> key = Map.entry(topic.group(), queue);
    GroupQueue state = queuesByGroupAndQueue.get(key);
    if (state == null) {
      long committedOffset =
          topic.hasDeadLetters() ? 0 : source.findCommittedOffset(topic.group(), queue).orElse(0);
      long nextOffset =
          Math.min(committedOffset, source.searchOffset(queue, timers.getHorizonMs()));
      state = new GroupQueue(topic, queue, committedOffset, nextOffset);
      queuesByGroupAndQueue.put(key, state);
    }
    return state;
  }

  private void moveQueuedMessage(GroupQueue state, MessageExt message) {
    GroupTopic topic = state.topic;
    if (topic.hasDeadLetters()) {
      moveDeadLetter(topic.group(), message);
    } else if (timers.recordArrival(message) && message.getQueueOffset() >= state.committedOffset) {
      int attempt = message.getReconsumeTimes();
      if (addSurplus(new RetryId(topic.group(), message, attempt), -1) < 0) {
        sendRetry(createRetry(topic.group(), message, attempt, 0, topic.originalTopic()));
      }
    }
  }

  /** Skips a message that its group receives anyway, or whose group or topic is not moved. */
  private void moveInvisibleMessage(Unacknowledged unacknowledged) {
    Receipt receipt = unacknowledged.receipt();
    MessageQueue queue = receipt.queue();
    TopicMirror mirror = mirrorsByTopic.get(queue.getTopic());
    GroupQueue retries = queuesByGroupAndQueue.get(Map.entry(receipt.group(), queue));
    String originalTopic;
    if (mirror != null && mirror.isSkipped(receipt.group(), queue, receipt.offset())) {
      originalTopic = queue.getTopic();
    } else if (retries != null && receipt.offset() < retries.committedOffset) {
      originalTopic = retries.topic.originalTopic();
    } else {
      return;
    }
    for (MessageExt message : source.readMessages(queue, receipt.offset(), receipt.offset() + 1)) {
      int attempt = message.getReconsumeTimes() + (unacknowledged.countsAsAttempt() ? 1 : 0);
      if (addSurplus(new RetryId(receipt.group(), message, attempt), 1) > 0) {
        sendRetry(
            createRetry(
                receipt.group(), message, attempt, unacknowledged.visibleTimeMs(), originalTopic));
      }
    }
  }

  private void moveDeadLetter(String group, MessageExt deadLetter) {
    Message copy = MessageCopies.copyDeadLetter(deadLetter, group);
    // A POP consumer's dead letter names the retry topic from which it was last received.
    String failedTopic = deadLetter.getProperty(MessageConst.PROPERTY_RETRY_TOPIC);
    for (String topic : mirrorsByTopic.keySet()) {
      if (KeyBuilder.buildPopRetryTopicV1(topic, group).equals(failedTopic)
          || KeyBuilder.buildPopRetryTopicV2(topic, group).equals(failedTopic)) {
        MessageAccessor.putProperty(copy, MessageConst.PROPERTY_RETRY_TOPIC, topic);
      }
    }
    sendCopy(copy);
    deadLetterCount.increment();
  }

  private int addSurplus(RetryId id, int difference) {
    return receiptSurpluses.merge(id, difference, Integer::sum);
  }

  private static Message createRetry(
      String group,
      MessageExt message,
      int attempt,
      long dueTimeMs,
      @Nullable String originalTopic) {
    Message retry = MessageCopies.copyRetry(message, group, attempt, dueTimeMs);
    if (originalTopic != null) {
      MessageAccessor.putProperty(retry, MessageConst.PROPERTY_RETRY_TOPIC, originalTopic);
    }
    return retry;
  }

  /** Any broker of the target accepts a retry. */
  private void sendCopy(Message copy) {
    String brokerName = mirrorsByTopic.values().iterator().next().getFirstTargetBroker();
    target.sendMessage(copy, new MessageQueue(copy.getTopic(), brokerName, 0));
  }
}
