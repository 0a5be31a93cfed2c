package io.pomelo.migration;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.jspecify.annotations.Nullable;

/** The steps of one migration. None of them changes the source. */
final class Migration {
  private final RemoteCluster source;
  private final RemoteCluster target;
  private final Map<String, TopicMirror> mirrorsByTopic = new TreeMap<>();
  private final Map<String, MessageQueue> queuesByBrokerName = new TreeMap<>();
  private final PendingTimers timers;
  private boolean isSwitched;

  Migration(RemoteCluster source, RemoteCluster target, List<String> topics) {
    this.source = source;
    this.target = target;
    topics.forEach(topic -> mirrorsByTopic.put(topic, new TopicMirror(source, target, topic)));
    for (TopicMirror mirror : mirrorsByTopic.values()) {
      mirror.createSubscriptions();
      mirror
          .getSourceQueues()
          .forEach(queue -> queuesByBrokerName.put(queue.getBrokerName(), queue));
    }
    timers =
        new PendingTimers(
            source,
            queuesByBrokerName.values(),
            timer ->
                findMirror(timer, timer.getProperty(MessageConst.PROPERTY_REAL_TOPIC)) != null);
  }

  /** Copies what has entered the source's queues, and returns the number of messages. */
  long copyMessages() {
    ConcurrentRequests.runForEach(mirrorsByTopic.values(), TopicMirror::fetchSourceEnds);
    if (!isSwitched) {
      timers.readNewTimers();
    }
    return mirrorsByTopic.values().stream().mapToLong(mirror -> mirror.copyMessages(timers)).sum();
  }

  /**
   * Moves the last messages, the offsets and the timers of stopped applications; returns a summary.
   */
  String switchClusters() {
    copyMessages();
    Set<String> groups = new ConcurrentSkipListSet<>();
    ConcurrentRequests.runForEach(
        mirrorsByTopic.values(), mirror -> groups.addAll(mirror.transferOffsets()));
    for (String group : groups) {
      queuesByBrokerName.keySet().forEach(brokerName -> transferDueRetries(group, brokerName));
    }
    isSwitched = true;
    int timerCount =
        timers.transferTimers(
            (timer, dueTimeMs) ->
                sendTimer(timer, timer.getProperty(MessageConst.PROPERTY_REAL_TOPIC), dueTimeMs));
    return "Moved "
        + timerCount
        + " pending timers and retries, and the offsets of "
        + groups
        + ".";
  }

  private void transferDueRetries(String group, String brokerName) {
    MessageQueue queue = new MessageQueue(MixAll.getRetryTopic(group), brokerName, 0);
    long committedOffset = source.findCommittedOffset(group, queue).orElse(0);
    source
        .streamBatches(
            queue,
            Math.min(committedOffset, source.searchOffset(queue, timers.getHorizonMs())),
            source.fetchEndOffset(queue))
        .flatMap(List::stream)
        .filter(retry -> timers.recordArrival(retry) && retry.getQueueOffset() >= committedOffset)
        .forEach(retry -> sendTimer(retry, queue.getTopic(), 0));
  }

  /** The target delays a retry by itself, according to its attempt. */
  private void sendTimer(MessageExt timer, String topic, long dueTimeMs) {
    TopicMirror mirror = findMirror(timer, topic);
    if (mirror == null) {
      return;
    }
    Message copy = MessageCopies.copyMessage(timer, topic);
    if (mirrorsByTopic.containsKey(topic)) {
      copy.setDeliverTimeMs(dueTimeMs);
      target.sendMessage(
          copy,
          mirror.findTargetQueue(
              timer.getBrokerName(),
              Integer.parseInt(timer.getProperty(MessageConst.PROPERTY_REAL_QUEUE_ID))));
    } else {
      target.sendMessage(
          copy,
          new MessageQueue(
              topic, mirror.findTargetQueue(timer.getBrokerName(), 0).getBrokerName(), 0));
    }
  }

  /**
   * Returns the mirror of {@code topic}, or for a retry topic that of the message's original topic.
   */
  private @Nullable TopicMirror findMirror(MessageExt message, String topic) {
    return mirrorsByTopic.get(
        topic.startsWith(MixAll.RETRY_GROUP_TOPIC_PREFIX)
            ? Objects.toString(message.getProperty(MessageConst.PROPERTY_RETRY_TOPIC), "")
            : topic);
  }
}
