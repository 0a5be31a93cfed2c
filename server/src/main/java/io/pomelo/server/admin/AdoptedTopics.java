package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Creates the topics and subscriptions of an adopted group that the cluster lacks. */
final class AdoptedTopics {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private AdoptedTopics() {}

  /** Returns the names of the created topics. */
  static List<String> createMissing(ExcludedGroup group, AdminClient admin, NodeConnector connector)
      throws IOException {
    ClusterMetadata metadata = admin.describeCluster();
    ClusterView view =
        ClusterView.fetchView(
            connector,
            metadata.getNodes().stream()
                .map(node -> HostPort.parse(node.clientAddress()))
                .toList());
    Map<Integer, Set<String>> groupsByTopicId = group.listSubscriptions();
    List<String> createdNames = new ArrayList<>();
    for (TopicMetadata original : group.listTopics()) {
      TopicMetadata topic = metadata.findTopic(original.name());
      if (topic == null) {
        topic =
            admin.createTopic(
                original.name(), original.getQueueCount(), toSettings(original.config()));
        createdNames.add(topic.name());
      }
      for (String consumerGroup : groupsByTopicId.getOrDefault(original.topicId(), Set.of())) {
        createSubscription(view, topic, consumerGroup);
      }
    }
    return createdNames;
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
  private static void createSubscription(
      ClusterView view, TopicMetadata topic, String consumerGroup) throws IOException {
    int groupId = topic.listGroupIds().getFirst();
    ChangeProgressRequest creation =
        new ChangeProgressRequest(
            new SubscriptionId(consumerGroup, topic.topicId()),
            /* createsSubscription= */ true,
            ChangeProgressRequest.Action.ACKNOWLEDGE,
            List.of());
    Retries.runWithRetries(
        TIMEOUT,
        () ->
            view.createClient(view.fetchGroup(groupId).getLeader(groupId))
                .sendRequest(FrameType.CHANGE_PROGRESS, creation, TIMEOUT));
  }
}
