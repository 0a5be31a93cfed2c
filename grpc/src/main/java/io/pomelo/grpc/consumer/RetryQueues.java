package io.pomelo.grpc.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.MemberStatus;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each member of a group a queue of its retry topic. Only then does a retry that is passed
 * from queue to queue reach every node.
 */
final class RetryQueues {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryQueues.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Gateway gateway;
  private final Set<String> recentlyCheckedGroups = new HashSet<>();

  RetryQueues(Gateway gateway) {
    this.gateway = gateway;
  }

  /** Starts to raise the queue count if it is below the member count. */
  void checkQueueCount(String group) {
    if (!recentlyCheckedGroups.add(group)) {
      return;
    }
    String topic = TopicNames.getRetryTopic(group);
    var _ =
        gateway
            .loadMetadataWithTopic(topic)
            .thenCompose(metadata -> raiseQueueCount(group, metadata.getTopic(topic)))
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    LOGGER.warn(
                        "Cannot give each member a queue of {}: {}", topic, failure.getMessage());
                  }
                  gateway
                      .getRuntime()
                      .schedule(CHECK_INTERVAL, () -> recentlyCheckedGroups.remove(group));
                },
                gateway.getRuntime());
  }

  private CompletableFuture<Boolean> raiseQueueCount(String group, TopicMetadata topic) {
    Call<Page<MemberStatus>> memberQuery =
        new Call<>(
            FrameType.LIST_MEMBERS,
            new SubscriptionPageRequest(new SubscriptionId(group, topic.topicId()), Cursor.START),
            body -> Page.decode(body, MemberStatus::decode));
    return gateway
        .callLeader(topic.listGroupIds().getFirst(), memberQuery)
        .thenApply(page -> page.items().size())
        .thenCompose(
            memberCount ->
                memberCount <= topic.getQueueCount()
                    ? CompletableFuture.completedFuture(false)
                    : new ControllerRequests(gateway.getCluster())
                        .changeMetadata(
                            FrameType.RAISE_QUEUE_COUNT,
                            id -> new RaiseQueueCountRequest(id, topic.name(), memberCount))
                        .thenApply(_ -> true));
  }
}
