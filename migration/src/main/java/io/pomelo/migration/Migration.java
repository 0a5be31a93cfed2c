package io.pomelo.migration;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.rocketmq.common.MixAll;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.remoting.protocol.subscription.GroupRetryPolicy;
import org.apache.rocketmq.remoting.protocol.subscription.SubscriptionGroupConfig;

/** The steps of one migration. None of them changes the source. */
final class Migration {
  private final RemoteCluster source;
  private final RemoteCluster target;
  private final boolean enablesDisabledGroups;
  private final Map<String, TopicMirror> mirrorsByTopic = new TreeMap<>();
  private final Set<String> brokerNames = new TreeSet<>();
  private final Set<String> groups = new TreeSet<>();
  private final PendingTimers timers;
  private final InvisibleMessages invisibleMessages;
  private final FailedMessages failedMessages;
  private final LongAdder timerCount = new LongAdder();
  private boolean isSwitched;

  Migration(
      RemoteCluster source,
      RemoteCluster target,
      List<String> topics,
      boolean enablesDisabledGroups) {
    this.enablesDisabledGroups = enablesDisabledGroups;
    this.source = source;
    this.target = target;
    topics.forEach(topic -> mirrorsByTopic.put(topic, new TopicMirror(source, target, topic)));
    timers = new PendingTimers(source, List.of(), this::mayNeedTimer);
    invisibleMessages = new InvisibleMessages(source, mirrorsByTopic.keySet());
    timers.setWheelObserver(invisibleMessages::recordWheelRecord);
    failedMessages = new FailedMessages(source, target, mirrorsByTopic, timers);
    mirrorsByTopic.values().forEach(TopicMirror::releaseConsumedCopies);
    addGroupsAndBrokers();
  }

  /**
   * Copies what has entered the source's queues, and returns the number of messages. After the
   * switch, it also moves the timers, retries and dead letters that the target does not have yet.
   *
   * <p>RocketMQ stores a record in its next location before it commits an offset behind it, and in
   * a system queue before it fires. Offsets and ends are therefore fetched first, the system queues
   * are read next, and the other queues last.
   */
  long copyMessages() {
    invisibleMessages.fetchReviveOffsets();
    ConcurrentRequests.runForEach(mirrorsByTopic.values(), TopicMirror::fetchSourceEnds);
    if (isSwitched) {
      failedMessages.fetchSourceEnds(brokerNames);
    } else {
      ConcurrentRequests.runForEach(mirrorsByTopic.values(), TopicMirror::checkSourceQueues);
    }
    timers.readNewTimers();
    invisibleMessages.readReviveQueues();
    long copiedCount =
        mirrorsByTopic.values().stream().mapToLong(mirror -> mirror.copyMessages(timers)).sum();
    if (isSwitched) {
      failedMessages.moveQueuedMessages();
      failedMessages.moveInvisibleMessages(invisibleMessages.takeUnacknowledged());
      timers.transferTimers(this::sendTimer);
    }
    return copiedCount;
  }

  /**
   * Moves the last messages, the offsets and the timers of stopped applications; returns a summary.
   */
  String switchClusters() {
    copyMessages();
    source.checkNotTruncated();
    ConcurrentRequests.runForEach(mirrorsByTopic.values(), TopicMirror::transferOffsets);
    addGroupsAndBrokers();
    isSwitched = true;
    copyMessages();
    return "Moved "
        + (timerCount.sum() + failedMessages.getRetryCount())
        + " pending timers and retries, "
        + failedMessages.getDeadLetterCount()
        + " dead letters, and the offsets of "
        + groups
        + ".";
  }

  long countUndecidedTransactions() {
    return brokerNames.stream()
        .mapToLong(name -> HalfMessages.countUndecided(source, name, mirrorsByTopic.keySet()))
        .sum();
  }

  void finishMigration() {
    copyMessages();
    source.checkNotTruncated();
    ConcurrentRequests.runForEach(mirrorsByTopic.values(), TopicMirror::checkSourceQueues);
  }

  /** A consumer can store a retry on a broker that has none of the moved topics. */
  private void addGroupsAndBrokers() {
    for (TopicMirror mirror : mirrorsByTopic.values()) {
      groups.addAll(mirror.getGroups());
      mirror.getSourceQueues().forEach(this::addBroker);
    }
    groups.stream()
        .flatMap(group -> Stream.of(MixAll.getRetryTopic(group), MixAll.getDLQTopic(group)))
        .flatMap(topic -> source.listRoutedQueues(topic).stream())
        .forEach(this::addBroker);
    copyGroupSettings();
  }

  /**
   * A gRPC consumer has no such settings of its own. A broker creates a missing group with the
   * defaults, so other values take precedence, and FIFO over all.
   */
  private void copyGroupSettings() {
    Map<String, SubscriptionGroupConfig> configsByGroup = new TreeMap<>();
    Set<String> disabledGroups = new TreeSet<>();
    for (String brokerName : brokerNames) {
      for (SubscriptionGroupConfig config : source.listGroupConfigs(brokerName)) {
        if (groups.contains(config.getGroupName()) && !config.isConsumeEnable()) {
          disabledGroups.add(config.getGroupName());
        }
        if (groups.contains(config.getGroupName()) && !hasDefaultSettings(config)) {
          configsByGroup.merge(
              config.getGroupName(),
              config,
              (known, other) -> other.isConsumeMessageOrderly() ? other : known);
        }
      }
    }
    if (!disabledGroups.isEmpty() && !enablesDisabledGroups) {
      throw new MigrationException(
          "the consumer groups "
              + disabledGroups
              + " have consumeEnable=false, but Pomelo cannot disable a group; make sure that their"
              + " consumers stay stopped, and pass --enable-disabled-groups");
    }
    String targetBroker = mirrorsByTopic.values().iterator().next().getFirstTargetBroker();
    for (SubscriptionGroupConfig config : configsByGroup.values()) {
      // The target cannot disable a group, and refuses a request to do so.
      config.setConsumeEnable(true);
      target.storeGroupConfig(targetBroker, config);
    }
  }

  private static boolean hasDefaultSettings(SubscriptionGroupConfig config) {
    SubscriptionGroupConfig defaults = new SubscriptionGroupConfig();
    GroupRetryPolicy policy = config.getGroupRetryPolicy();
    return !config.isConsumeMessageOrderly()
        && config.getRetryMaxTimes() == defaults.getRetryMaxTimes()
        && policy.getType() == defaults.getGroupRetryPolicy().getType()
        && policy.getCustomizedRetryPolicy() == null;
  }

  private void addBroker(MessageQueue queue) {
    String name = queue.getBrokerName();
    if (brokerNames.add(name)) {
      Properties settings = source.describeBroker(queue);
      HalfMessages.checkBroker(name, settings);
      timers.addBroker(name, settings);
      invisibleMessages.addBroker(name, settings, timers.getHorizonMs());
    }
  }

  /** The original topic selects the retries of a group that starts during the copy. */
  private boolean mayNeedTimer(MessageExt timer) {
    String topic = timer.getProperty(MessageConst.PROPERTY_REAL_TOPIC);
    if (!topic.startsWith(MixAll.RETRY_GROUP_TOPIC_PREFIX)) {
      return mirrorsByTopic.containsKey(topic);
    }
    String originalTopic = timer.getProperty(MessageConst.PROPERTY_RETRY_TOPIC);
    return groups.contains(getGroup(topic))
        || (originalTopic != null && mirrorsByTopic.containsKey(originalTopic));
  }

  private void sendTimer(MessageExt timer, long dueTimeMs) {
    String topic = timer.getProperty(MessageConst.PROPERTY_REAL_TOPIC);
    TopicMirror mirror = mirrorsByTopic.get(topic);
    if (mirror != null) {
      Message copy = MessageCopies.copyMessage(timer, topic);
      copy.setDeliverTimeMs(dueTimeMs);
      target.sendMessage(
          copy,
          mirror.findTargetQueue(
              timer.getBrokerName(),
              Integer.parseInt(timer.getProperty(MessageConst.PROPERTY_REAL_QUEUE_ID))));
      timerCount.increment();
    } else if (groups.contains(getGroup(topic))) {
      failedMessages.sendRetry(
          MessageCopies.copyRetry(timer, getGroup(topic), timer.getReconsumeTimes(), dueTimeMs));
    }
  }

  private static String getGroup(String retryTopic) {
    return retryTopic.substring(MixAll.RETRY_GROUP_TOPIC_PREFIX.length());
  }
}
