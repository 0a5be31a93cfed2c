package io.pomelo.client.inspection;

import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ConsumerGroupDescription.BlockedKey;
import io.pomelo.client.ConsumerGroupDescription.Member;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.MemberStatus;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.QueueStatus;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Collects one consumer group's queues and members from all broker groups. */
final class GroupDescriber {
  private static final Comparator<QueueLag> QUEUE_ORDER =
      Comparator.comparing(QueueLag::topic).thenComparingInt(QueueLag::queue);

  private record ReportedKey(
      TopicMetadata topic, QueueMetadata queue, String memberId, BlockingMessage message) {}

  private final LeaderRequests requests;
  private final MetadataLookup view;
  private final String consumerGroup;
  private final int maxQueueCount;
  private final PriorityQueue<QueueLag> queues =
      new PriorityQueue<>(
          Comparator.comparingLong(QueueLag::lag).thenComparing(QUEUE_ORDER.reversed()));
  private final Map<String, LongSummaryStatistics> lagsByOwner = new HashMap<>();
  private final List<ReportedKey> reportedKeys = new ArrayList<>();
  private final List<BlockedKey> blockedKeys = new ArrayList<>();
  private final Map<String, String> addressesByMemberId = new TreeMap<>();

  GroupDescriber(
      LeaderRequests requests, MetadataLookup view, String consumerGroup, int maxQueueCount) {
    this.requests = requests;
    this.view = view;
    this.consumerGroup = consumerGroup;
    this.maxQueueCount = maxQueueCount;
  }

  CompletableFuture<ConsumerGroupDescription> describeGroup(
      List<SubscriptionTotals> subscriptions) {
    return LeaderRequests.runForEach(
            subscriptions,
            subscription -> {
              TopicMetadata topic = view.getMetadata().getTopic(subscription.topic());
              return LeaderRequests.runForEach(
                  MetadataLookup.listGroupIds(topic), groupId -> readSubscription(groupId, topic));
            })
        .thenCompose(completed -> LeaderRequests.runForEach(reportedKeys, this::addBlockedKey))
        .thenApply(completed -> buildDescription(subscriptions));
  }

  private CompletableFuture<Void> readSubscription(int groupId, TopicMetadata topic) {
    Function<Cursor, Encodable> requestFactory =
        cursor ->
            new SubscriptionPageRequest(new SubscriptionId(consumerGroup, topic.topicId()), cursor);
    return requests
        .readAllPages(
            view, groupId, FrameType.LIST_QUEUE_PROGRESS, requestFactory, QueueStatus::decode)
        .thenAcceptBoth(
            requests.readAllPages(
                view, groupId, FrameType.LIST_MEMBERS, requestFactory, MemberStatus::decode),
            (statuses, members) -> {
              statuses.forEach(status -> addQueue(groupId, topic, status));
              members.forEach(member -> addMember(groupId, topic, member));
            });
  }

  private synchronized void addQueue(int groupId, TopicMetadata topic, QueueStatus status) {
    QueueMetadata queue = topic.findQueue(groupId, status.queueId());
    if (queue == null) {
      return;
    }
    Long ownerId = status.ownerId();
    String owner = ownerId == null ? null : formatMemberId(ownerId);
    if (owner != null) {
      lagsByOwner
          .computeIfAbsent(owner, memberId -> new LongSummaryStatistics())
          .accept(status.lag());
    }
    queues.add(
        new QueueLag(
            topic.name(),
            queue.index(),
            groupId,
            status.watermark(),
            status.endOffset(),
            status.lag(),
            owner));
    if (queues.size() > maxQueueCount) {
      queues.remove();
    }
  }

  private synchronized void addMember(int groupId, TopicMetadata topic, MemberStatus member) {
    String memberId = formatMemberId(member.memberId());
    addressesByMemberId.merge(
        memberId, member.address(), (known, other) -> known.isEmpty() ? other : known);
    for (BlockingMessage message : member.failures().messages()) {
      QueueMetadata queue = topic.findQueue(groupId, message.queueId());
      if (queue != null) {
        reportedKeys.add(new ReportedKey(topic, queue, memberId, message));
      }
    }
  }

  private CompletableFuture<Void> addBlockedKey(ReportedKey key) {
    return findMessageId(key).thenAccept(messageId -> addBlockedKey(key, messageId));
  }

  private synchronized void addBlockedKey(ReportedKey key, String messageId) {
    blockedKeys.add(
        new BlockedKey(
            key.topic().name(),
            key.message().key(),
            messageId,
            key.queue().index(),
            key.message().offset(),
            key.memberId(),
            key.message().failure()));
  }

  /**
   * A member reports a record id without its group. Only the record tells whether it has moved. If
   * it cannot be read, the result is the id that it has if it has not moved.
   */
  private CompletableFuture<String> findMessageId(ReportedKey key) {
    QueueMetadata queue = key.queue();
    BlockingMessage message = key.message();
    String reportedId = view.toMessageId(queue.groupId(), message.position()).toString();
    FindMessagesRequest find =
        new FindMessagesRequest(
            FindMessagesRequest.Source.QUEUE,
            queue.queueId(),
            new MessageFilter(
                key.topic().topicId(), KeyHash.NO_KEY, MessageFilter.ANY, 0, Long.MAX_VALUE),
            new Cursor(message.offset(), 0),
            /* maxCount= */ 1,
            /* maxBodyBytes= */ 0);
    return new SourceReader(requests, view, queue.groupId(), find)
        .readFirstMessage()
        .thenApply(
            found ->
                found
                    .filter(details -> Objects.equals(details.offset(), message.offset()))
                    .map(MessageDetails::messageId)
                    .orElse(reportedId))
        .exceptionally(failure -> reportedId);
  }

  private synchronized ConsumerGroupDescription buildDescription(
      List<SubscriptionTotals> subscriptions) {
    List<Member> members = new ArrayList<>();
    addressesByMemberId.forEach(
        (memberId, address) -> {
          LongSummaryStatistics lags =
              lagsByOwner.getOrDefault(memberId, new LongSummaryStatistics());
          members.add(new Member(memberId, address, (int) lags.getCount(), lags.getSum()));
        });
    blockedKeys.sort(Comparator.comparingLong(key -> key.failure().firstFailureMs()));
    return new ConsumerGroupDescription(
        consumerGroup,
        subscriptions,
        List.copyOf(members),
        List.copyOf(blockedKeys),
        queues.stream().sorted(QUEUE_ORDER).toList());
  }

  private static String formatMemberId(long memberId) {
    return HexFormat.of().toHexDigits(memberId);
  }
}
