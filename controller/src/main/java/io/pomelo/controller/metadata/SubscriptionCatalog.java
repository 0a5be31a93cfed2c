package io.pomelo.controller.metadata;

import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.PauseSubscriptionsRequest;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the changes to the subscription table. */
final class SubscriptionCatalog {
  private SubscriptionCatalog() {}

  /** Enables the table in the version of {@code metadata}, which must be unpublished. */
  static ClusterMetadata enableTable(ClusterMetadata metadata) {
    List<Integer> groupIds =
        metadata
            .streamTopics()
            .flatMap(topic -> topic.listGroupIds().stream())
            .distinct()
            .sorted()
            .toList();
    return metadata.changeSubscriptions(
        SubscriptionTable.EMPTY.changeSubscriptions(metadata.getVersion(), groupIds, Map.of()));
  }

  /**
   * Returns the next version, or {@code metadata} if the request changes nothing. Throws
   * LIMIT_EXCEEDED if the table would not fit.
   */
  static ClusterMetadata applyChange(
      ClusterMetadata metadata,
      ChangeSubscriptionsRequest request,
      long timestampMs,
      GroupBudgets budgets) {
    SubscriptionTable table = metadata.getSubscriptions();
    // The topic ids of an earlier restore generation may name other topics.
    if (!table.isEnabled()
        || request.baseVersion() > metadata.getVersion()
        || RestoreGeneration.getGeneration(request.baseVersion())
            < RestoreGeneration.getGeneration(metadata.getVersion())) {
      return metadata;
    }
    Map<Integer, TopicMetadata> topicsById =
        metadata
            .streamTopics()
            .collect(Collectors.toMap(TopicMetadata::topicId, Function.identity()));
    Map<Integer, Map<String, @Nullable SubscriptionMetadata>> changes = new HashMap<>();
    for (Item item : request.items()) {
      TopicMetadata topic = topicsById.get(item.topicId());
      SubscriptionMetadata current = table.findSubscription(item.consumerGroup(), item.topicId());
      SubscriptionMetadata next =
          current != null
              ? changeSubscription(current, request, item, metadata.getVersion() + 1)
              : topic == null ? null : addSubscription(metadata, topic, request, item, timestampMs);
      if (!Objects.equals(next, current)) {
        changes
            .computeIfAbsent(item.topicId(), _ -> new HashMap<>())
            .put(item.consumerGroup(), next);
      }
    }
    List<Integer> importingGroupIds =
        table.importingGroupIds().stream()
            .filter(id -> request.action() != Action.FINISH_IMPORT || id != request.groupId())
            .toList();
    if (changes.isEmpty() && importingGroupIds.equals(table.importingGroupIds())) {
      return metadata;
    }
    SubscriptionTable changed =
        table.changeSubscriptions(metadata.getVersion() + 1, importingGroupIds, changes);
    if (changed.sizeBytes() > table.sizeBytes()) {
      Limits.checkLimit(
          "total size of the cluster's subscriptions",
          changed.sizeBytes(),
          SubscriptionTable.MAX_SIZE_BYTES,
          "bytes");
      // Stored subscriptions are imported even above a budget.
      if (request.action() != Action.IMPORT) {
        checkMemory(metadata, changed, budgets);
      }
    }
    return metadata.changeSubscriptions(changed);
  }

  /** Returns the next version, or {@code metadata} if the request changes nothing. */
  static ClusterMetadata applyPause(ClusterMetadata metadata, PauseSubscriptionsRequest request) {
    SubscriptionTable table = metadata.getSubscriptions();
    List<TopicMetadata> topics = listAffectedTopics(metadata, request);
    if (!table.isEnabled() || !topics.stream().allMatch(table::isImported)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the controller has not yet imported the subscriptions of all broker groups");
    }
    long version = metadata.getVersion() + 1;
    boolean isFound = false;
    Map<Integer, Map<String, @Nullable SubscriptionMetadata>> changes = new HashMap<>();
    for (TopicMetadata topic : topics) {
      SubscriptionMetadata current =
          table.findSubscription(request.consumerGroup(), topic.topicId());
      isFound |= current != null;
      if (current != null && current.isPaused() != request.isPaused()) {
        changes
            .computeIfAbsent(topic.topicId(), _ -> new HashMap<>())
            .put(request.consumerGroup(), current.withPaused(request.isPaused(), version));
      }
    }
    if (!isFound) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_NOT_FOUND,
          "consumer group '%s' has no subscription%s"
              .formatted(
                  request.consumerGroup(),
                  request.topicName().isEmpty() ? "" : " to topic '" + request.topicName() + "'"));
    }
    return changes.isEmpty()
        ? metadata
        : metadata.changeSubscriptions(
            table.changeSubscriptions(version, table.importingGroupIds(), changes));
  }

  /** The group's retry topic is paused with its last running topic, and resumed with any. */
  private static List<TopicMetadata> listAffectedTopics(
      ClusterMetadata metadata, PauseSubscriptionsRequest request) {
    if (request.topicName().isEmpty()) {
      return metadata.streamTopics().toList();
    }
    TopicMetadata topic = metadata.getTopic(request.topicName());
    String group = request.consumerGroup();
    TopicMetadata retryTopic = metadata.findTopic(TopicNames.getRetryTopic(group));
    boolean includesRetries =
        metadata.getSubscriptions().findSubscription(group, topic.topicId()) != null
            && (!request.isPaused()
                || listOtherSubscriptions(metadata, group, topic).stream()
                    .allMatch(SubscriptionMetadata::isPaused));
    return retryTopic != null && includesRetries ? List.of(topic, retryTopic) : List.of(topic);
  }

  /** A group's first failure can create its retry topic during a pause. */
  private static boolean startsPaused(ClusterMetadata metadata, String group, TopicMetadata topic) {
    if (!topic.name().equals(TopicNames.getRetryTopic(group))) {
      return false;
    }
    List<SubscriptionMetadata> others = listOtherSubscriptions(metadata, group, topic);
    return !others.isEmpty() && others.stream().allMatch(SubscriptionMetadata::isPaused);
  }

  /** Returns the group's subscriptions, except those to {@code topic} and to its retry topic. */
  private static List<SubscriptionMetadata> listOtherSubscriptions(
      ClusterMetadata metadata, String group, TopicMetadata topic) {
    String retryTopicName = TopicNames.getRetryTopic(group);
    return metadata
        .streamTopics()
        .filter(other -> other.topicId() != topic.topicId() && !other.name().equals(retryTopicName))
        .map(other -> metadata.getSubscriptions().findSubscription(group, other.topicId()))
        .filter(Objects::nonNull)
        .toList();
  }

  private static @Nullable SubscriptionMetadata addSubscription(
      ClusterMetadata metadata,
      TopicMetadata topic,
      ChangeSubscriptionsRequest request,
      Item item,
      long timestampMs) {
    SubscriptionTable table = metadata.getSubscriptions();
    // A group that is still importing may have the subscription, with an earlier start.
    boolean isCreation = request.action() == Action.CREATE && table.isImported(topic);
    if (!(isCreation || request.action() == Action.IMPORT)
        || table.getTopic(topic.topicId()).deletedVersion() > request.baseVersion()) {
      return null;
    }
    SubscriptionMetadata requested = item.subscription();
    long version = metadata.getVersion() + 1;
    return new SubscriptionMetadata(
        requested.start(),
        isCreation ? Math.max(0, timestampMs - requested.startMs()) : requested.startMs(),
        requested.tags(),
        requested.conditionHash(),
        version,
        version,
        isCreation && startsPaused(metadata, item.consumerGroup(), topic));
  }

  /** Returns null for a deletion. */
  private static @Nullable SubscriptionMetadata changeSubscription(
      SubscriptionMetadata current, ChangeSubscriptionsRequest request, Item item, long version) {
    SubscriptionMetadata requested = item.subscription();
    return switch (request.action()) {
      case CREATE, FINISH_IMPORT -> current;
      case IMPORT ->
          current.version() <= request.baseVersion() && requested.startsBefore(current)
              ? combineFields(current, requested, current, version)
              : current;
      case SET_FILTER ->
          current.version() <= request.baseVersion()
                  && !current.hasFilter(requested.tags(), requested.conditionHash())
              ? combineFields(current, current, requested, version)
              : current;
      case DELETE -> current.createdVersion() == requested.createdVersion() ? null : current;
    };
  }

  private static SubscriptionMetadata combineFields(
      SubscriptionMetadata current,
      SubscriptionMetadata start,
      SubscriptionMetadata filter,
      long version) {
    return new SubscriptionMetadata(
        start.start(),
        start.startMs(),
        filter.tags(),
        filter.conditionHash(),
        current.createdVersion(),
        version,
        current.isPaused());
  }

  private static void checkMemory(
      ClusterMetadata metadata, SubscriptionTable table, GroupBudgets budgets) {
    long rangeCount =
        metadata
            .streamTopics()
            .mapToLong(topic -> (long) topic.queueRanges().size() + topic.sealedRanges().size())
            .sum();
    budgets.checkMetadataBytes(
        metadata.getGroups(),
        MemoryUse.computeMetadataBytes(metadata.getTopicCount(), rangeCount)
            + table.getMemoryBytes());
  }
}
