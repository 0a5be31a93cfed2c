package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.TopicSettings;
import io.pomelo.connector.cluster.BrokerSubstitutions;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates the topics and subscriptions of an adopted group that the cluster has never had. */
final class AdoptedTopics {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Each creation takes several round trips, and the cluster may be in another region. */
  private static final int CONCURRENT_CREATIONS = 16;

  private record Subscription(TopicMetadata topic, String consumerGroup) {}

  private final List<String> createdNames = new ArrayList<>();
  private final Set<Integer> deletedTopicIds = new HashSet<>();
  private final boolean isFenced;

  /** The cluster has had the group's metadata up to this version, which may be -1. */
  private final long sharedVersion;

  AdoptedTopics(GroupAdoption.SharedState shared) {
    isFenced = shared.isFenced();
    sharedVersion = shared.metadataVersion();
  }

  List<String> listCreatedNames() {
    return createdNames;
  }

  /** Returns whether the cluster has deleted {@code topic}; it may have another with the name. */
  boolean isDeleted(TopicMetadata topic) {
    return deletedTopicIds.contains(topic.topicId());
  }

  void createMissing(ExcludedGroup group, AdminClient admin, NodeConnector connector)
      throws IOException {
    ClusterMetadata metadata = admin.describeCluster();
    ClusterView view =
        ClusterView.fetchView(
            connector,
            metadata.getNodes().stream()
                .map(node -> HostPort.parse(node.clientAddress()))
                .toList());
    Map<Integer, Set<String>> groupsByTopicId = group.listSubscriptions();
    Map<String, Set<String>> existingGroupsByTopic =
        admin.getConsumerGroups().listSubscriptions().stream()
            .collect(
                Collectors.groupingBy(
                    SubscriptionTotals::topic,
                    Collectors.mapping(SubscriptionTotals::consumerGroup, Collectors.toSet())));
    List<Subscription> missingSubscriptions = new ArrayList<>();
    for (TopicMetadata original : group.listTopics()) {
      TopicMetadata topic = metadata.findTopic(original.name());
      if ((topic == null || topic.topicId() != original.topicId())
          && metadata.mayHaveDeletedTopic(original.name())
          && (isShared(original) || wasDeletedAfterFailover(original, group, metadata))) {
        deletedTopicIds.add(original.topicId());
        continue;
      }
      if (topic == null) {
        topic =
            admin.createTopic(
                original.name(), original.getQueueCount(), toSettings(original.config()));
        createdNames.add(topic.name());
        copyAttributes(group, admin, topic.name());
      }
      for (String consumerGroup : groupsByTopicId.getOrDefault(original.topicId(), Set.of())) {
        SubscriptionMetadata subscription =
            group.getContents().subscriptions().findSubscription(consumerGroup, original.topicId());
        if (!existingGroupsByTopic.getOrDefault(topic.name(), Set.of()).contains(consumerGroup)
            && (subscription == null || subscription.createdVersion() > sharedVersion)) {
          missingSubscriptions.add(new Subscription(topic, consumerGroup));
        }
      }
    }
    createSubscriptions(view, missingSubscriptions);
  }

  /** Copies the namespace and a gRPC consumer group's settings, but nothing about the layout. */
  private static void copyAttributes(ExcludedGroup group, AdminClient admin, String topic) {
    Map<String, String> values = new HashMap<>(group.getContents().attributes().getValues(topic));
    values.remove(AnnouncedQueues.ATTRIBUTE);
    values.keySet().removeIf(name -> name.startsWith(BrokerSubstitutions.ATTRIBUTE_PREFIX));
    if (!values.isEmpty()) {
      admin.changeTopicAttributes(topic, values);
    }
  }

  /** Decides if the log no longer tells the shared version. A failover skips versions. */
  private boolean wasDeletedAfterFailover(
      TopicMetadata topic, ExcludedGroup group, ClusterMetadata metadata) {
    long fencedVersion = group.getContents().metadataVersion();
    return isFenced
        && sharedVersion < 0
        && metadata.getUpdateSince(fencedVersion).tombstones().stream()
            .anyMatch(
                tombstone ->
                    tombstone.name().equals(topic.name()) && tombstone.version() > fencedVersion);
  }

  /** Each of these versions is at least that of the topic's creation. */
  private boolean isShared(TopicMetadata topic) {
    return topic.queueRanges().stream()
            .mapToLong(QueueRange::openedVersion)
            .reduce(topic.version(), Math::min)
        <= sharedVersion;
  }

  private static TopicSettings toSettings(TopicConfig config) {
    return new TopicSettings(
        Duration.ofMillis(config.retentionMs()),
        config.transactionOrder(),
        config.retentionBytes(),
        config.backlogQuotaBytes(),
        config.backlogPolicy(),
        Duration.ofMillis(config.transactionTimeoutMs()),
        Duration.ofMillis(config.minRetentionMs()));
  }

  /** A consumer that starts at the latest message would otherwise skip its adopted backlog. */
  private static void createSubscriptions(ClusterView view, List<Subscription> subscriptions)
      throws IOException {
    Map<Integer, NodeClient> leadersByGroupId = new ConcurrentHashMap<>();
    Queue<Subscription> remaining = new ConcurrentLinkedQueue<>(subscriptions);
    List<Exception> failures =
        ConcurrentTasks.tryForEach(
            IntStream.range(0, CONCURRENT_CREATIONS).boxed().toList(),
            _ -> {
              for (Subscription next = remaining.poll(); next != null; next = remaining.poll()) {
                createSubscription(view, next, leadersByGroupId);
              }
            });
    if (!failures.isEmpty()) {
      throw new IOException(failures.getFirst().getMessage(), failures.getFirst());
    }
  }

  private static void createSubscription(
      ClusterView view, Subscription subscription, Map<Integer, NodeClient> leadersByGroupId)
      throws IOException {
    int groupId = subscription.topic().listGroupIds().getFirst();
    ChangeProgressRequest creation =
        new ChangeProgressRequest(
            new SubscriptionId(subscription.consumerGroup(), subscription.topic().topicId()),
            /* createsSubscription= */ true,
            ChangeProgressRequest.Action.ACKNOWLEDGE,
            List.of());
    Retries.runWithRetries(
        TIMEOUT,
        () -> {
          NodeClient leader = leadersByGroupId.get(groupId);
          if (leader == null) {
            leader = view.createClient(view.fetchGroup(groupId).getLeader(groupId));
            leadersByGroupId.put(groupId, leader);
          }
          try {
            leader.sendRequest(FrameType.CHANGE_PROGRESS, creation, TIMEOUT);
          } catch (IOException e) {
            leadersByGroupId.remove(groupId);
            throw e;
          }
        });
  }
}
