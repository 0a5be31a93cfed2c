package io.pomelo.broker.consumer.state;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Objects;

/** Decides, from replicated state alone, whether a join is allowed. */
public final class JoinValidator {
  public static final int MAX_GROUP_MEMBERS = 1024;
  private static final int MAX_MEMBERS = 1 << 16;
  private static final int MAX_SUBSCRIPTIONS = 1 << 17;
  private static final int MAX_SUBSCRIBED_QUEUES = 1 << 22;
  private static final int MAX_TAGS = 1 << 18;

  private final GroupDirectory directory;
  private final QueueTable queueTable;
  private final int brokerGroupId;

  JoinValidator(GroupDirectory directory, QueueTable queueTable, int brokerGroupId) {
    this.directory = directory;
    this.queueTable = queueTable;
    this.brokerGroupId = brokerGroupId;
  }

  /**
   * Refuses a topic id that the consumer knows from before a restore, if it may now name another
   * topic. The consumer then looks its topics up by name again.
   */
  void checkGeneration(JoinGroupRequest request) {
    if (queueTable.isOfUnknownGeneration(request.requiredMetadataVersion())) {
      throw new PomeloException(
          ErrorCode.TOPIC_NOT_FOUND, "the topic ids are from before the cluster was restored");
    }
    for (TopicSubscription requested : request.topics()) {
      TopicMetadata topic = queueTable.findTopicById(requested.topicId());
      if (topic != null
          && RestoreGeneration.getGeneration(topic.layoutVersion())
              > RestoreGeneration.getGeneration(request.requiredMetadataVersion())) {
        throw new PomeloException(
            ErrorCode.TOPIC_NOT_FOUND,
            "topic id " + topic.topicId() + " is from before the cluster was restored");
      }
    }
  }

  /** Throws the {@link PomeloException} that refuses {@code request}, if there is one. */
  void checkJoin(JoinGroupRequest request) {

    ConsumerGroup group =
        Objects.requireNonNullElseGet(
            directory.findGroup(request.consumerGroup()),
            () -> new ConsumerGroup(request.consumerGroup(), queueTable.getMemory()));
    if (group.findMember(request.memberId()) == null) {
      Limits.checkLimit(
          "size of consumer group '" + group.getName() + "'",
          group.getMemberCount() + 1L,
          MAX_GROUP_MEMBERS,
          "members");
      Limits.checkLimit(
          "total size of all consumer groups",
          directory.getMembers().size() + 1L,
          MAX_MEMBERS,
          "members");
    }
    long subscriptionCount = directory.getSubscriptionCount();
    long queueCount = directory.getSubscribedQueueCount();
    long addedTagCount = 0;
    for (TopicSubscription requested : request.topics()) {
      TopicMetadata topic =
          TopicLookup.getTopic(queueTable, requested.topicId(), request.requiredMetadataVersion());
      Subscription subscription = group.findSubscription(topic.topicId());
      if (subscription == null) {
        if (request.startPosition() == StartPosition.LATEST) {
          TopicLookup.checkInherited(queueTable, topic);
        }
        subscriptionCount++;
        addedTagCount += requested.tags().size();
        queueCount +=
            topic.listRanges(brokerGroupId).stream().mapToInt(QueueRange::queueCount).sum();
      } else if (subscription.getMembers().isEmpty()) {
        checkUnlocked(subscription, topic.name());
        addedTagCount += requested.tags().size() - countTags(subscription);
      } else {
        checkSameFilters(subscription, topic.name(), requested);
      }
    }
    Limits.checkLimit("subscription count", subscriptionCount, MAX_SUBSCRIPTIONS, "subscriptions");
    Limits.checkLimit(
        "total size of all subscriptions", queueCount, MAX_SUBSCRIBED_QUEUES, "queues");
    if (addedTagCount > 0) {
      long tagCount =
          directory.listSubscriptions().stream().mapToLong(JoinValidator::countTags).sum();
      Limits.checkLimit(
          "total size of all tag filters", tagCount + addedTagCount, MAX_TAGS, "tags");
    }
    checkMemory(group, request);
  }

  private void checkMemory(ConsumerGroup group, JoinGroupRequest request) {
    Member member = group.findMember(request.memberId());
    long memberBytes = member == null ? ConsumerMemory.MEMBER_BYTES : 0;
    long subscriptionBytes = 0;
    for (TopicSubscription requested : request.topics()) {
      Subscription subscription = group.findSubscription(requested.topicId());
      if (subscription == null || member == null || subscription.findRank(member) < 0) {
        memberBytes += ConsumerMemory.MEMBER_TOPIC_BYTES;
      }
      subscriptionBytes +=
          ConsumerMemory.computeTagBytes(requested.tags())
              + (subscription == null
                  ? ConsumerMemory.computeSubscriptionBytes(
                      directory.getReservations().countQueues(requested.topicId(), brokerGroupId))
                  : -ConsumerMemory.computeTagBytes(subscription.getTagFilter().getTags()));
    }
    queueTable.getMemory().checkGrowth(MemoryUse.MEMBERS, memberBytes);
    directory.getReservations().checkGrowth(subscriptionBytes);
  }

  private void checkUnlocked(Subscription subscription, String topicName) {
    if (subscription.getSelfAssignment().hasLocks(directory.getExpiredLockPosition())) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "RocketMQ consumers of group '%s' hold locks on topic '%s'; stop them before joining"
              .formatted(subscription.getGroup().getName(), topicName));
    }
  }

  private static int countTags(Subscription subscription) {
    return subscription.getTagFilter().getTags().size();
  }

  /** Members with different filters would each skip messages that the other one expects. */
  private static void checkSameFilters(
      Subscription subscription, String topicName, TopicSubscription requested) {
    if (subscription.getConditionHash() != requested.conditionHash()) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' reads topic '%s' with another SQL filter; stop its members before joining"
              .formatted(subscription.getGroup().getName(), topicName));
    }
    List<String> tags = requested.tags();
    if (!subscription.getTagFilter().getTags().equals(tags)) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' reads topic '%s' with %s; stop its members before joining with %s"
              .formatted(
                  subscription.getGroup().getName(),
                  topicName,
                  subscription.getTagFilter(),
                  TagFilter.of(tags)));
    }
  }
}
