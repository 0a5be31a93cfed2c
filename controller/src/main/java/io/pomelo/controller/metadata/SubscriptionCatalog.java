package io.pomelo.controller.metadata;

import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.ClusterMetadata;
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
        version);
  }

  /** Returns null for a deletion. */
  private static @Nullable SubscriptionMetadata changeSubscription(
      SubscriptionMetadata current, ChangeSubscriptionsRequest request, Item item, long version) {
    SubscriptionMetadata requested = item.subscription();
    return switch (request.action()) {
      case CREATE, FINISH_IMPORT -> current;
      case IMPORT ->
          current.version() <= request.baseVersion() && requested.startsBefore(current)
              ? combineFields(requested, current, current.createdVersion(), version)
              : current;
      case SET_FILTER ->
          current.version() <= request.baseVersion()
                  && !current.hasFilter(requested.tags(), requested.conditionHash())
              ? combineFields(current, requested, current.createdVersion(), version)
              : current;
      case DELETE -> current.createdVersion() == requested.createdVersion() ? null : current;
    };
  }

  private static SubscriptionMetadata combineFields(
      SubscriptionMetadata start, SubscriptionMetadata filter, long createdVersion, long version) {
    return new SubscriptionMetadata(
        start.start(),
        start.startMs(),
        filter.tags(),
        filter.conditionHash(),
        createdVersion,
        version);
  }

  private static void checkMemory(
      ClusterMetadata metadata, SubscriptionTable table, GroupBudgets budgets) {
    budgets.checkMetadataBytes(
        metadata.getGroups(),
        MemoryUse.computeMetadataBytes(metadata)
            - metadata.getSubscriptions().getMemoryBytes()
            + table.getMemoryBytes(),
        /* countsLayouts= */ true);
  }
}
