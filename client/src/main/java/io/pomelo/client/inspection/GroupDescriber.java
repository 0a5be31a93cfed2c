package io.pomelo.client.inspection;

import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ConsumerGroupDescription.BlockedKey;
import io.pomelo.client.ConsumerGroupDescription.Member;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.MemberStatus;
import io.pomelo.protocol.inspection.QueueStatus;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Collects one consumer group's queues and members from all broker groups. */
final class GroupDescriber {
  private final LeaderRequests requests;
  private final ClusterView view;
  private final String consumerGroup;
  private final List<QueueLag> queues = new ArrayList<>();
  private final List<BlockedKey> blockedKeys = new ArrayList<>();
  private final Map<String, String> addressesByMemberId = new TreeMap<>();

  GroupDescriber(LeaderRequests requests, ClusterView view, String consumerGroup) {
    this.requests = requests;
    this.view = view;
    this.consumerGroup = consumerGroup;
  }

  CompletableFuture<ConsumerGroupDescription> describeGroup(
      List<SubscriptionTotals> subscriptions) {
    return LeaderRequests.runForEach(
            subscriptions,
            subscription -> {
              TopicMetadata topic = view.getMetadata().getTopic(subscription.topic());
              return LeaderRequests.runForEach(
                  ClusterView.listGroupIds(topic), groupId -> readSubscription(groupId, topic));
            })
        .thenApply(completed -> buildDescription(subscriptions));
  }

  private CompletableFuture<Void> readSubscription(int groupId, TopicMetadata topic) {
    Function<Cursor, Encodable> requestFactory =
        cursor ->
            new SubscriptionPageRequest(new SubscriptionId(consumerGroup, topic.topicId()), cursor);
    return requests
        .readAllPages(groupId, FrameType.LIST_QUEUE_PROGRESS, requestFactory, QueueStatus::decode)
        .thenAcceptBoth(
            requests.readAllPages(
                groupId, FrameType.LIST_MEMBERS, requestFactory, MemberStatus::decode),
            (statuses, members) -> {
              statuses.forEach(status -> addQueue(groupId, status));
              members.forEach(member -> addMember(groupId, member));
            });
  }

  private synchronized void addQueue(int groupId, QueueStatus status) {
    Long ownerId = status.ownerId();
    view.findQueue(groupId, status.queueId())
        .ifPresent(
            location ->
                queues.add(
                    new QueueLag(
                        location.topic().name(),
                        location.queue().index(),
                        groupId,
                        status.watermark(),
                        status.endOffset(),
                        status.lag(),
                        ownerId == null ? null : formatMemberId(ownerId))));
  }

  private synchronized void addMember(int groupId, MemberStatus member) {
    String memberId = formatMemberId(member.memberId());
    addressesByMemberId.merge(
        memberId, member.address(), (known, other) -> known.isEmpty() ? other : known);
    for (BlockingMessage message : member.failures().messages()) {
      view.findQueue(groupId, message.queueId())
          .ifPresent(
              location ->
                  blockedKeys.add(
                      new BlockedKey(
                          location.topic().name(),
                          message.key(),
                          view.toMessageId(groupId, message.position()).toString(),
                          location.queue().index(),
                          message.offset(),
                          memberId,
                          message.failure())));
    }
  }

  private synchronized ConsumerGroupDescription buildDescription(
      List<SubscriptionTotals> subscriptions) {
    Map<String, LongSummaryStatistics> lagsByOwner =
        queues.stream()
            .collect(
                Collectors.groupingBy(
                    queue -> Objects.requireNonNullElse(queue.owner(), ""),
                    Collectors.summarizingLong(QueueLag::lag)));
    List<Member> members = new ArrayList<>();
    addressesByMemberId.forEach(
        (memberId, address) -> {
          LongSummaryStatistics lags =
              lagsByOwner.getOrDefault(memberId, new LongSummaryStatistics());
          members.add(new Member(memberId, address, (int) lags.getCount(), lags.getSum()));
        });
    queues.sort(Comparator.comparing(QueueLag::topic).thenComparingInt(QueueLag::queue));
    blockedKeys.sort(Comparator.comparingLong(key -> key.failure().firstFailureMs()));
    return new ConsumerGroupDescription(
        consumerGroup,
        subscriptions,
        List.copyOf(members),
        List.copyOf(blockedKeys),
        List.copyOf(queues));
  }

  private static String formatMemberId(long memberId) {
    return HexFormat.of().toHexDigits(memberId);
  }
}
