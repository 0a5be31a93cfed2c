package io.pomelo.client.inspection;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads and changes a subscription in each broker group that holds a part of it. */
public final class ClusterConsumerGroupAdmin implements ConsumerGroupAdmin {
  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  public ClusterConsumerGroupAdmin(ClusterClient cluster) {
    requests = new LeaderRequests(cluster);
    messages = new ClusterMessageAdmin(cluster);
  }

  @Override
  public List<SubscriptionTotals> listSubscriptions() {
    return requests.runBlocking(this::listSubscriptionsAsync);
  }

  @Override
  public List<SubscriptionTotals> listSubscriptions(String consumerGroup) {
    return requests.runBlocking(() -> listSubscriptionsAsync(consumerGroup));
  }

  @Override
  public CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync() {
    return requests.loadView().thenCompose(view -> readTotals(view, ""));
  }

  @Override
  public CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync(String consumerGroup) {
    return requests.loadView().thenCompose(view -> readGroupTotals(view, consumerGroup));
  }

  @Override
  public ConsumerGroupDescription describeGroup(String consumerGroup) {
    return requests.runBlocking(() -> describeGroupAsync(consumerGroup));
  }

  @Override
  public CompletableFuture<ConsumerGroupDescription> describeGroupAsync(
      String consumerGroup, int maxQueueCount) {
    return requests
        .loadView()
        .thenCompose(
            view ->
                readGroupTotals(view, consumerGroup)
                    .thenCompose(
                        new GroupDescriber(requests, view, consumerGroup, maxQueueCount)
                            ::describeGroup));
  }

  @Override
  public ResetPlan planReset(String consumerGroup, String topic, ResetTarget target) {
    return requests.runBlocking(() -> planResetAsync(consumerGroup, topic, target));
  }

  @Override
  public CompletableFuture<ResetPlan> planResetAsync(
      String consumerGroup, String topicName, ResetTarget target) {
    return requests
        .loadView(topicName)
        .thenCompose(
            view -> {
              TopicMetadata topic = view.getMetadata().getTopic(topicName);
              return LeaderRequests.flatMapEach(
                      ClusterView.listGroupIds(topic),
                      groupId ->
                          requests
                              .describeQueues(groupId, topic, consumerGroup)
                              .thenCompose(
                                  queues ->
                                      LeaderRequests.mapEach(
                                          queues.stream()
                                              .filter(
                                                  queue ->
                                                      queue.watermark()
                                                          != QueueDescription.NO_SUBSCRIPTION)
                                              .toList(),
                                          queue -> planQueue(view, groupId, queue, target))))
                  .thenApply(
                      resets -> {
                        if (resets.isEmpty()) {
                          throw newNoSubscriptionException(consumerGroup, topicName);
                        }
                        return new ResetPlan(
                            consumerGroup,
                            topic,
                            resets.stream()
                                .sorted(Comparator.comparingInt(QueueReset::queue))
                                .toList());
                      });
            });
  }

  @Override
  public void applyReset(ResetPlan plan) {
    requests.runBlocking(() -> applyResetAsync(plan));
  }

  @Override
  public CompletableFuture<Void> applyResetAsync(ResetPlan plan) {
    List<QueueMetadata> queues = plan.topic().listQueues();
    Map<Long, List<Map.Entry<QueueMetadata, Long>>> offsetsByOpenedVersion = new TreeMap<>();
    for (QueueReset reset : plan.queues()) {
      QueueMetadata queue = ClusterView.getQueueByIndex(queues, reset.queue());
      offsetsByOpenedVersion
          .computeIfAbsent(queue.openedVersion(), version -> new ArrayList<>())
          .add(Map.entry(queue, reset.newOffset()));
    }
    CompletableFuture<Void> result =
        requests.loadView().thenAccept(view -> checkSameLayout(view, plan.topic()));
    // Predecessors go first, so that the owner of a successor finds them unfinished again.
    for (List<Map.Entry<QueueMetadata, Long>> offsets : offsetsByOpenedVersion.values()) {
      result =
          result.thenCompose(
              previous ->
                  requests.changeProgress(
                      new SubscriptionId(plan.consumerGroup(), plan.topic().topicId()),
                      ChangeProgressRequest.Action.RESET,
                      offsets));
    }
    return result;
  }

  private static void checkSameLayout(ClusterView view, TopicMetadata planned) {
    if (view.getMetadata().getTopic(planned.name()).layoutVersion() != planned.layoutVersion()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the queues of topic '"
              + planned.name()
              + "' have changed since the reset was planned; plan it again");
    }
  }

  @Override
  public void deleteSubscription(String consumerGroup, String topic) {
    requests.runBlocking(() -> deleteSubscriptionAsync(consumerGroup, topic));
  }

  @Override
  public CompletableFuture<Void> deleteSubscriptionAsync(String consumerGroup, String topicName) {
    // The request succeeds without a subscription, so that it can be retried. Planning fails
    // instead.
    return planResetAsync(consumerGroup, topicName, ResetTarget.toLatest())
        .thenCompose(
            plan ->
                LeaderRequests.runForEach(
                    ClusterView.listGroupIds(plan.topic()),
                    groupId ->
                        requests.sendRequest(
                            groupId,
                            Call.withEmptyResponse(
                                FrameType.DELETE_SUBSCRIPTION,
                                new SubscriptionId(consumerGroup, plan.topic().topicId())))));
  }

  static PomeloException newNoSubscriptionException(String consumerGroup, String topic) {
    return new PomeloException(
        ErrorCode.SUBSCRIPTION_NOT_FOUND,
        "consumer group '%s' has no subscription to topic '%s'".formatted(consumerGroup, topic));
  }

  private CompletableFuture<QueueReset> planQueue(
      ClusterView view, int groupId, QueueDescription queue, ResetTarget target) {
    int index =
        view.findQueue(groupId, queue.queueId())
            .orElseThrow(
                () ->
                    new PomeloException(
                        ErrorCode.METADATA_STALE,
                        "the topic's queues changed while the reset was planned"))
            .queue()
            .index();
    CompletableFuture<Long> offset =
        target instanceof ResetTarget.Time time
            ? messages.searchOffset(view, groupId, queue, time.timeMs())
            : CompletableFuture.completedFuture(
                Math.max(
                    queue.startOffset(),
                    Math.min(queue.endOffset(), ((ResetTarget.Offset) target).offset())));
    return offset.thenApply(newOffset -> new QueueReset(index, queue.watermark(), newOffset));
  }

  private CompletableFuture<List<SubscriptionTotals>> readGroupTotals(
      ClusterView view, String consumerGroup) {
    Limits.checkName("consumer group", consumerGroup);
    return readTotals(view, consumerGroup)
        .thenApply(
            subscriptions -> {
              if (subscriptions.isEmpty()) {
                throw new PomeloException(
                    ErrorCode.SUBSCRIPTION_NOT_FOUND,
                    "consumer group '" + consumerGroup + "' does not exist");
              }
              return subscriptions;
            });
  }

  private CompletableFuture<List<SubscriptionTotals>> readTotals(
      ClusterView view, String consumerGroup) {
    return LeaderRequests.flatMapEach(
            view.listAllGroupIds(),
            groupId ->
                requests.readAllPages(
                    groupId,
                    FrameType.LIST_SUBSCRIPTIONS,
                    cursor -> new ListSubscriptionsRequest(consumerGroup, cursor),
                    SubscriptionStatus::decode))
        .thenApply(statuses -> sumStatuses(view, statuses));
  }

  private static List<SubscriptionTotals> sumStatuses(
      ClusterView view, List<SubscriptionStatus> statuses) {
    Map<SubscriptionId, SubscriptionTotals> totals = new HashMap<>();
    for (SubscriptionStatus status : statuses) {
      TopicMetadata topic = view.findTopic(status.topicId());
      if (topic != null) {
        totals.merge(
            new SubscriptionId(status.consumerGroup(), status.topicId()),
            new SubscriptionTotals(
                status.consumerGroup(),
                topic.name(),
                status.memberCount(),
                status.lag(),
                status.blockedKeyCount()),
            // A member joins every broker group, so member counts do not add up.
            (first, second) ->
                new SubscriptionTotals(
                    first.consumerGroup(),
                    first.topic(),
                    Math.max(first.memberCount(), second.memberCount()),
                    first.lag() + second.lag(),
                    first.blockedKeyCount() + second.blockedKeyCount()));
      }
    }
    return totals.values().stream()
        .sorted(
            Comparator.comparing(SubscriptionTotals::consumerGroup)
                .thenComparing(SubscriptionTotals::topic))
        .toList();
  }
}
