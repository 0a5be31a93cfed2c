package io.pomelo.client.inspection;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads and changes a subscription in each broker group that holds a part of it. */
public final class ClusterConsumerGroupAdmin implements ConsumerGroupAdmin {
  private record GroupQueues(int groupId, List<QueueDescription> queues) {}

  private final LeaderRequests requests;
  private final ClusterMessageAdmin messages;

  public ClusterConsumerGroupAdmin(ClusterClient cluster) {
    this(new LeaderRequests(cluster));
  }

  ClusterConsumerGroupAdmin(LeaderRequests requests) {
    this.requests = requests;
    messages = new ClusterMessageAdmin(requests, "");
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
    return readClusterTotals("");
  }

  @Override
  public CompletableFuture<List<SubscriptionTotals>> listSubscriptionsAsync(String consumerGroup) {
    return requests.readInLayout(view -> readGroupTotals(view, consumerGroup));
  }

  @Override
  public ConsumerGroupDescription describeGroup(String consumerGroup) {
    return requests.runBlocking(() -> describeGroupAsync(consumerGroup));
  }

  @Override
  public CompletableFuture<ConsumerGroupDescription> describeGroupAsync(
      String consumerGroup, int maxQueueCount) {
    return requests.readInLayout(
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
    return planStableReset(
        () -> planQueues(consumerGroup, topicName, target), LeaderRequests.MAX_LAYOUT_POLLS);
  }

  /**
   * Plans again if a split or a move has overtaken {@code planning}. The plan would lack a queue,
   * or have an offset of a split queue that does not fit its other keys.
   */
  private CompletableFuture<ResetPlan> planStableReset(
      Supplier<CompletableFuture<ResetPlan>> planning, int remainingAttemptCount) {
    return planning
        .get()
        .thenCompose(
            plan ->
                requests
                    .loadView()
                    .thenCompose(
                        view -> {
                          TopicMetadata current = view.getMetadata().getTopic(plan.topic().name());
                          if (current.queueRanges().equals(plan.topic().queueRanges())
                              && plan.queues().size() >= current.getQueueCount()) {
                            return CompletableFuture.completedFuture(plan);
                          }
                          if (remainingAttemptCount == 0) {
                            throw new PomeloException(
                                ErrorCode.METADATA_STALE,
                                "the queues of topic '"
                                    + current.name()
                                    + "' are being split or moved; plan the reset again");
                          }
                          return requests
                              .supplyAfter(LeaderRequests.LAYOUT_POLL_INTERVAL, runtime -> true)
                              .thenCompose(
                                  elapsed -> planStableReset(planning, remainingAttemptCount - 1));
                        }));
  }

  private CompletableFuture<ResetPlan> planQueues(
      String consumerGroup, String topicName, ResetTarget target) {
    return requests.readInLayout(
        view -> {
          TopicMetadata topic = view.getMetadata().getTopic(topicName);
          return describeSubscription(consumerGroup, topic)
              .thenCompose(
                  parts ->
                      LeaderRequests.flatMapEach(
                          parts,
                          part ->
                              LeaderRequests.mapEach(
                                  part.queues(),
                                  queue -> planQueue(view, part.groupId(), queue, target))))
              .thenApply(
                  resets ->
                      new ResetPlan(
                          consumerGroup,
                          topic,
                          resets.stream()
                              .sorted(Comparator.comparingInt(QueueReset::queue))
                              .toList()));
        },
        topicName);
  }

  /**
   * Describes all queues of the topic, also in the broker groups that lack the subscription. Fails
   * if all lack it, and with QUEUE_SEALED if a queue that has left might have it.
   */
  private CompletableFuture<List<GroupQueues>> describeSubscription(
      String consumerGroup, TopicMetadata topic) {
    return LeaderRequests.mapEach(
            MetadataLookup.listGroupIds(topic),
            groupId ->
                requests
                    .describeQueues(groupId, topic, consumerGroup)
                    .thenApply(queues -> new GroupQueues(groupId, queues)))
        .thenApply(
            parts -> {
              if (parts.stream()
                  .flatMap(part -> part.queues().stream())
                  .allMatch(queue -> queue.watermark() == QueueDescription.NO_SUBSCRIPTION)) {
                throw parts.stream()
                        .allMatch(
                            part ->
                                LeaderRequests.containsAllQueues(
                                    part.queues(), topic, part.groupId()))
                    ? newNoSubscriptionException(consumerGroup, topic.name())
                    : newLayoutChangeException();
              }
              return parts;
            });
  }

  @Override
  public void applyReset(ResetPlan plan) {
    requests.runBlocking(() -> applyResetAsync(plan));
  }

  @Override
  public CompletableFuture<Void> applyResetAsync(ResetPlan plan) {
    return requests
        .readInLayout(
            view -> {
              TopicMetadata topic = plan.toRequest(new UUID(0, 0)).getTopic(view.getMetadata());
              return describeSubscription(plan.consumerGroup(), topic)
                  .thenAccept(parts -> checkOffsets(plan, topic, parts));
            })
        .thenCompose(
            checked ->
                requests
                    .getOperations()
                    .runOperation(
                        FrameType.RESET_SUBSCRIPTION, plan.consumerGroup(), plan::toRequest))
        .thenAccept(result -> {});
  }

  /** One broker group must not refuse its offsets after another has committed its own. */
  private static void checkOffsets(ResetPlan plan, TopicMetadata topic, List<GroupQueues> parts) {
    Map<Integer, Long> endOffsetsByIndex = new HashMap<>();
    for (GroupQueues part : parts) {
      for (QueueDescription description : part.queues()) {
        QueueMetadata queue = topic.findQueue(part.groupId(), description.queueId());
        if (queue != null) {
          endOffsetsByIndex.put(queue.index(), description.endOffset());
        }
      }
    }
    for (QueueReset reset : plan.queues()) {
      long endOffset = endOffsetsByIndex.getOrDefault(reset.queue(), Long.MAX_VALUE);
      if (reset.newOffset() > endOffset) {
        throw new PomeloException(
            ErrorCode.INVALID_ARGUMENT,
            "offset %d of queue %d is not between 0 and %d"
                .formatted(reset.newOffset(), reset.queue(), endOffset));
      }
    }
  }

  @Override
  public void deleteSubscription(String consumerGroup, String topic) {
    requests.runBlocking(() -> deleteSubscriptionAsync(consumerGroup, topic));
  }

  @Override
  public CompletableFuture<Void> deleteSubscriptionAsync(String consumerGroup, String topicName) {
    return requests
        .readInLayout(
            view -> {
              TopicMetadata topic = view.getMetadata().getTopic(topicName);
              return readTotals(view, topic.listGroupIds(), consumerGroup)
                  .thenAccept(
                      subscriptions -> checkDeletable(subscriptions, consumerGroup, topicName))
                  .thenApply(checked -> topic);
            },
            topicName)
        .thenCompose(
            topic -> {
              SubscriptionId id = new SubscriptionId(consumerGroup, topic.topicId());
              return LeaderRequests.addAdvice(
                  LeaderRequests.runForEach(
                      topic.listGroupIds(),
                      groupId ->
                          requests.sendFenced(groupId, id, FrameType.DELETE_SUBSCRIPTION, id)),
                  "some broker groups may have deleted the subscription, so repeat the deletion");
            });
  }

  /** One broker group must not delete its part while another refuses to. */
  private static void checkDeletable(
      List<SubscriptionTotals> subscriptions, String consumerGroup, String topic) {
    int memberCount =
        subscriptions.stream()
            .filter(subscription -> subscription.topic().equals(topic))
            .findFirst()
            .orElseThrow(() -> newNoSubscriptionException(consumerGroup, topic))
            .memberCount();
    if (memberCount > 0) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' still has %d members; stop them first"
              .formatted(consumerGroup, memberCount));
    }
  }

  static PomeloException newNoSubscriptionException(String consumerGroup, String topic) {
    return new PomeloException(
        ErrorCode.SUBSCRIPTION_NOT_FOUND,
        "consumer group '%s' has no subscription to topic '%s'".formatted(consumerGroup, topic));
  }

  private static PomeloException newLayoutChangeException() {
    return new PomeloException(
        ErrorCode.QUEUE_SEALED, "the topic's queues are being split or moved; repeat the reset");
  }

  private CompletableFuture<QueueReset> planQueue(
      MetadataLookup view, int groupId, QueueDescription queue, ResetTarget target) {
    int index =
        view.findQueue(groupId, queue.queueId())
            .orElseThrow(ClusterConsumerGroupAdmin::newLayoutChangeException)
            .queue()
            .index();
    CompletableFuture<Long> offset =
        target instanceof ResetTarget.Time time
            ? messages.searchOffset(view, groupId, queue, time.timeMs())
            : CompletableFuture.completedFuture(
                Math.max(
                    queue.startOffset(),
                    Math.min(queue.endOffset(), ((ResetTarget.Offset) target).offset())));
    long committedOffset =
        queue.watermark() == QueueDescription.NO_SUBSCRIPTION
            ? queue.startOffset()
            : queue.watermark();
    return offset.thenApply(newOffset -> new QueueReset(index, committedOffset, newOffset));
  }

  /** Returns no subscription for an unknown group, and all for an empty name. */
  CompletableFuture<List<SubscriptionTotals>> readClusterTotals(String consumerGroup) {
    return requests.readInLayout(view -> readTotals(view, view.listAllGroupIds(), consumerGroup));
  }

  private CompletableFuture<List<SubscriptionTotals>> readGroupTotals(
      MetadataLookup view, String consumerGroup) {
    Limits.checkName("consumer group", consumerGroup);
    return readTotals(view, view.listAllGroupIds(), consumerGroup)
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
      MetadataLookup view, List<Integer> groupIds, String consumerGroup) {
    return LeaderRequests.flatMapEach(
            groupIds,
            groupId ->
                requests.readAllPages(
                    view,
                    groupId,
                    FrameType.LIST_SUBSCRIPTIONS,
                    cursor -> new ListSubscriptionsRequest(consumerGroup, cursor),
                    SubscriptionStatus::decode))
        .thenApply(statuses -> sumStatuses(view, statuses));
  }

  private static List<SubscriptionTotals> sumStatuses(
      MetadataLookup view, List<SubscriptionStatus> statuses) {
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
