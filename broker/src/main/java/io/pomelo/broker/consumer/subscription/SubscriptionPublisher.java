package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionReconciler;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Action;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Removes the differences between the group's subscriptions and the table, for one term of
 * leadership. It imports the unregistered ones, publishes the filters of new members, and creates
 * the refused ones once they fit; see {@link SubscriptionReconciler}.
 */
final class SubscriptionPublisher {
  private static final long CHECK_INTERVAL_MS = 100;
  private static final long REFUSAL_DELAY_MS = 5000;
  private static final long REPORT_DELAY_MS = 30_000;

  private final BrokerContext context;
  private final GroupState state;
  private final SubscriptionReconciler reconciler;
  private final ControllerClient controller;
  private final Set<SubscriptionId> changedFilterIds = new LinkedHashSet<>();
  private ControllerClient.@Nullable Change change;
  private @Nullable String importRefusal;
  private boolean isImporting;
  private long nextCheckMs;
  private long nextImportMs;

  /** The last time at which no group of the cluster was known to be importing. */
  private long importStartMs;

  /** The sum of the metadata and subscription versions at which nothing was left to import. */
  private long importedVersion = -1;

  SubscriptionPublisher(BrokerContext context, GroupState state, ControllerClient controller) {
    this.context = context;
    this.state = state;
    this.controller = controller;
    reconciler = state.getReconciler();
    nextCheckMs = context.clock().getMonotonicMs();
    nextImportMs = nextCheckMs;
    importStartMs = nextCheckMs;
  }

  void onMemberJoined(Subscription subscription) {
    if (hasUnpublishedFilter(subscription.getId())) {
      changedFilterIds.add(subscription.getId());
    }
  }

  void poll() {
    long nowMs = context.clock().getMonotonicMs();
    if (change != null && change.hasEnded()) {
      finishChange(change.getRefusal(), nowMs);
    }
    if (nowMs < nextCheckMs) {
      return;
    }
    nextCheckMs = nowMs + CHECK_INTERVAL_MS;
    if (reconciler.getTable().importingGroupIds().isEmpty()) {
      importStartMs = nowMs;
    }
    reconciler.getRefusedIds().values().stream()
        .filter(id -> findRefusal(id) == null)
        .forEach(this::proposeCreation);
    if (change == null && reconciler.getTable().isEnabled()) {
      change = nowMs >= nextImportMs ? sendImport() : null;
      isImporting = change != null;
      change = isImporting ? change : sendFilters();
    }
  }

  void collectHealthIssues(List<HealthIssue> issues) {
    List<Integer> importingGroupIds =
        reconciler.getTable().importingGroupIds().stream()
            .filter(id -> state.getQueueTable().getMetadata().getTopology().findGroup(id) != null)
            .toList();
    if (importRefusal != null) {
      addIssue(issues, "The controller refuses this group's subscriptions: " + importRefusal);
    } else if (!importingGroupIds.isEmpty()
        && context.clock().getMonotonicMs() - importStartMs >= REPORT_DELAY_MS) {
      addIssue(
          issues,
          "Broker groups %s have not sent their subscriptions to the controller, so their topics get no new subscription, and the shared ones do not expire"
              .formatted(importingGroupIds));
    }
    for (SubscriptionId id : reconciler.getRefusedIds().values()) {
      String refusal = findRefusal(id);
      if (refusal != null) {
        addIssue(
            issues,
            "The subscription of consumer group '%s' to topic '%s' cannot be created here, so the topic does not expire: %s"
                .formatted(id.consumerGroup(), state.getTopicName(id.topicId()), refusal));
        return;
      }
    }
  }

  private static void addIssue(List<HealthIssue> issues, String message) {
    issues.add(new HealthIssue(HealthCause.SUBSCRIPTIONS_NOT_COPIED, message));
  }

  private void finishChange(@Nullable PomeloException refusal, long nowMs) {
    change = null;
    nextCheckMs = nowMs;
    if (isImporting) {
      importRefusal = refusal == null ? null : refusal.getMessage();
      nextImportMs = refusal == null ? nowMs : nowMs + REFUSAL_DELAY_MS;
    } else if (refusal != null) {
      // The members' own filter governs delivery, so the table may keep an older one.
      changedFilterIds.clear();
    }
  }

  private ControllerClient.@Nullable Change sendImport() {
    long version = state.getMetadataVersion() + state.getSubscriptionVersion();
    if (version == importedVersion) {
      return null;
    }
    boolean isListed = reconciler.getTable().importingGroupIds().contains(context.groupId());
    List<Item> items =
        state.getDirectory().listSubscriptions().stream()
            .filter(subscription -> needsImport(subscription, isListed))
            .map(this::createItem)
            .toList();
    if (items.isEmpty() && !isListed) {
      importedVersion = version;
      importRefusal = null;
      return null;
    }
    return controller.sendChange(items.isEmpty() ? Action.FINISH_IMPORT : Action.IMPORT, items);
  }

  private boolean needsImport(Subscription subscription, boolean comparesStarts) {
    SubscriptionMetadata metadata = reconciler.findMetadata(subscription.getId());
    return metadata == null
        || (comparesStarts && reconciler.describeSubscription(subscription).startsBefore(metadata));
  }

  private ControllerClient.@Nullable Change sendFilters() {
    changedFilterIds.removeIf(id -> !hasUnpublishedFilter(id));
    return changedFilterIds.isEmpty()
        ? null
        : controller.sendChange(
            Action.SET_FILTER,
            changedFilterIds.stream()
                .map(id -> Objects.requireNonNull(state.getDirectory().findSubscription(id)))
                .map(this::createItem)
                .toList());
  }

  private boolean hasUnpublishedFilter(SubscriptionId id) {
    Subscription subscription = state.getDirectory().findSubscription(id);
    SubscriptionMetadata metadata = reconciler.findMetadata(id);
    return subscription != null
        && metadata != null
        && !metadata.hasFilter(
            subscription.getTagFilter().getTags(), subscription.getConditionHash());
  }

  private Item createItem(Subscription subscription) {
    SubscriptionId id = subscription.getId();
    return new Item(
        id.consumerGroup(), id.topicId(), reconciler.describeSubscription(subscription));
  }

  private void proposeCreation(SubscriptionId id) {
    context
        .proposer()
        .proposeCommand(CommandType.CREATE_SUBSCRIPTIONS, body -> body.writeInt(id.topicId()));
  }

  private @Nullable String findRefusal(SubscriptionId id) {
    try {
      state.checkCreation(id);
      return null;
    } catch (PomeloException refusal) {
      return refusal.getMessage();
    }
  }
}
