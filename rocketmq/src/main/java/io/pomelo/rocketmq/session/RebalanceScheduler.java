package io.pomelo.rocketmq.session;

import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when the members of a consumer group divide its queues again.
 *
 * <p>Members get an {@linkplain AnnouncedQueues announced} split's route at different times, and
 * each divides the queues of its own route, which can leave a queue without a member. Their
 * rebalances are therefore suspended until the split, unless the group needs one for another cause.
 * The withdrawal of an announcement changes the route again, and suspends them for {@code
 * split-delay}.
 */
final class RebalanceScheduler {
  private static final int NOTIFY_CONSUMER_IDS_CHANGED = 40;

  /**
   * Lets a member's heartbeats reach all brokers before the others ask one of them for the list.
   */
  private static final Duration NOTIFICATION_DELAY = Duration.ofMillis(50);

  /** The time in which all members have followed a notification. */
  private static final Duration REBALANCE_DURATION = Duration.ofSeconds(3);

  private static final Duration METADATA_CHECK_INTERVAL = Duration.ofMillis(200);

  private final Gateway gateway;
  private final Map<String, Set<ClientSession>> consumersByGroup;
  private final PeriodicTask metadataCheck;
  private final Set<String> groupsToNotify = new HashSet<>();
  private final Set<String> suspendedGroups = new HashSet<>();
  private final Map<String, Long> requestNanosByGroup = new HashMap<>();

  /** When all members have the route without a withdrawn announcement. */
  private final Map<String, Long> resumptionNanosByGroup = new HashMap<>();

  private ClusterMetadata checkedMetadata = ClusterMetadata.EMPTY;

  /** {@code consumersByGroup} is a live view. */
  RebalanceScheduler(Gateway gateway, Map<String, Set<ClientSession>> consumersByGroup) {
    this.gateway = gateway;
    this.consumersByGroup = consumersByGroup;
    metadataCheck =
        new PeriodicTask(gateway.getRuntime(), METADATA_CHECK_INTERVAL, this::checkMetadata);
  }

  /** Watches the subscribed topics for splits, for as long as the node has consumers. */
  void startMetadataCheck() {
    metadataCheck.ensureScheduled();
  }

  void requestRebalance(String group) {
    suspendedGroups.remove(group);
    resumptionNanosByGroup.remove(group);
    requestNanosByGroup.put(group, gateway.getMonotonicNanos());
    metadataCheck.ensureScheduled();
    if (groupsToNotify.add(group)) {
      gateway
          .getRuntime()
          .schedule(
              NOTIFICATION_DELAY,
              () -> {
                groupsToNotify.remove(group);
                List.copyOf(consumersByGroup.getOrDefault(group, Set.of()))
                    .forEach(member -> sendNotification(member, group));
              });
    }
  }

  boolean isSuspended(String group) {
    checkMetadata();
    return suspendedGroups.contains(group);
  }

  static void sendNotification(ClientSession member, String group) {
    member
        .getConnection()
        .sendOneWay(NOTIFY_CONSUMER_IDS_CHANGED, Map.of("consumerGroup", group), List.of());
  }

  private boolean checkMetadata() {
    long nowNanos = gateway.getMonotonicNanos();
    requestNanosByGroup.values().removeIf(nanos -> nowNanos - nanos > REBALANCE_DURATION.toNanos());
    ClusterMetadata previous = checkedMetadata;
    checkedMetadata = gateway.getMetadata();
    if (checkedMetadata.getVersion() != previous.getVersion()) {
      consumersByGroup.forEach((group, members) -> checkGroup(group, members, previous));
    }
    resumptionNanosByGroup.entrySet().stream()
        .filter(entry -> nowNanos - entry.getValue() >= 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::requestRebalance);
    if (consumersByGroup.isEmpty()) {
      checkedMetadata = ClusterMetadata.EMPTY;
    }
    return !consumersByGroup.isEmpty();
  }

  private void checkGroup(String group, Set<ClientSession> members, ClusterMetadata previous) {
    Set<String> topics =
        members.stream()
            .flatMap(member -> member.getConsumer(group).subscriptionTable().keySet().stream())
            .collect(Collectors.toSet());
    Predicate<String> wasPending = topic -> AnnouncedQueues.isSplitPending(previous, topic);
    Predicate<String> isPending = topic -> AnnouncedQueues.isSplitPending(checkedMetadata, topic);
    Predicate<String> isSplitOrDeleted =
        topic -> checkedMetadata.findTopic(topic) == null || hasNewQueues(previous, topic);
    if (topics.stream().anyMatch(wasPending.and(isSplitOrDeleted))) {
      requestRebalance(group);
    } else if (topics.stream().anyMatch(topic -> wasPending.test(topic) != isPending.test(topic))) {
      if (members.size() > 1
          && members.stream().allMatch(member -> member.getConsumer(group).isClustering())
          && !requestNanosByGroup.containsKey(group)) {
        suspendedGroups.add(group);
      }
      if (topics.stream().anyMatch(isPending)) {
        resumptionNanosByGroup.remove(group);
      } else {
        resumptionNanosByGroup.put(
            group,
            gateway.getMonotonicNanos() + AnnouncedQueues.getSplitDelay(checkedMetadata).toNanos());
      }
    }
  }

  private boolean hasNewQueues(ClusterMetadata previous, String name) {
    TopicMetadata topic = checkedMetadata.findTopic(name);
    return topic != null && topic.getQueueCount() > previous.getTopic(name).getQueueCount();
  }
}
