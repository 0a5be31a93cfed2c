package io.pomelo.broker.consumer.state;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TopicSubscriptions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the group's subscriptions follow the metadata, during apply. They differ from it in two
 * cases. A subscription is <em>unregistered</em> if only the group has it, because it precedes the
 * table or had members when it was deleted; the leader then imports it. It is <em>refused</em> if
 * only the table has it, because a limit keeps the group from creating it; its topic then does not
 * expire.
 */
public final class SubscriptionReconciler {
  private final BrokerContext context;
  private final GroupState state;
  private final QueueTable queueTable;
  private final GroupDirectory directory;
  private final SubscriptionRegistry registry;
  private final PendingStarts starts;

  /** The topics whose queues the running command has changed. */
  private final Set<Integer> changedTopicIds = new TreeSet<>();

  /** One refused subscription of each topic that has any. It follows from the replicated state. */
  private final Map<Integer, SubscriptionId> refusedIdsByTopicId = new TreeMap<>();

  private SubscriptionTable table;

  SubscriptionReconciler(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    queueTable = state.getQueueTable();
    directory = state.getDirectory();
    registry = state.getRegistry();
    starts = state.getStarts();
    table = queueTable.getMetadata().getSubscriptions();
    table.byTopicId().keySet().forEach(this::findRefusedSubscription);
    queueTable.getListeners().addUpdateListener(this::applyMetadata);
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.CREATE_SUBSCRIPTIONS,
            command -> {
              createSubscriptions(command.body().readInt());
              return true;
            });
  }

  /** Returns the table that the subscriptions follow. */
  public SubscriptionTable getTable() {
    return table;
  }

  public @Nullable SubscriptionMetadata findMetadata(SubscriptionId id) {
    return table.findSubscription(id.consumerGroup(), id.topicId());
  }

  /** Returns one refused subscription of each topic that has any, by topic id. */
  public Map<Integer, SubscriptionId> getRefusedIds() {
    return Collections.unmodifiableMap(refusedIdsByTopicId);
  }

  /** Returns the start and filter of {@code subscription} here, as an import states them. */
  public SubscriptionMetadata describeSubscription(Subscription subscription) {
    SubscriptionHistory history = registry.getEntry(subscription.getId()).history();
    boolean hasStart = history.hasCurrentStart();
    StartPolicy start =
        switch (hasStart ? history.start() : Start.EARLIEST) {
          case EARLIEST -> StartPolicy.EARLIEST;
          case LATEST -> StartPolicy.LATEST;
          case CHOSEN_BY_CLIENT -> StartPolicy.CHOSEN_BY_CLIENT;
        };
    // The missing time tells an import from a creation; see requiresRestart.
    boolean statesTime =
        hasStart && (start.skipsMessages() || state.getFormatVersion() < FormatVersion.V5);
    return new SubscriptionMetadata(
        start,
        statesTime ? Math.max(0, history.createdMs() + starts.getClockLagMs()) : 0,
        subscription.getTagFilter().getTags(),
        subscription.getConditionHash(),
        0,
        0);
  }

  void onLayoutChanged(int topicId) {
    changedTopicIds.add(topicId);
  }

  void onTopicDeleted(int topicId) {
    refusedIdsByTopicId.remove(topicId);
  }

  /** Call this after a command has created a subscription without the metadata. */
  void findRefusedSubscription(int topicId) {
    refusedIdsByTopicId.remove(topicId);
    if (isManaged(topicId)) {
      table.getTopic(topicId).byConsumerGroup().keySet().stream()
          .map(name -> new SubscriptionId(name, topicId))
          .filter(id -> directory.findSubscription(id) == null)
          .findFirst()
          .ifPresent(id -> refusedIdsByTopicId.put(topicId, id));
    }
  }

  private void applyMetadata() {
    SubscriptionTable previous = table;
    table = queueTable.getMetadata().getSubscriptions();
    if (table.version() != previous.version()) {
      boolean hasImportAdvanced = !table.importingGroupIds().equals(previous.importingGroupIds());
      for (var entry : table.byTopicId().entrySet()) {
        TopicSubscriptions previousTopic = previous.getTopic(entry.getKey());
        if (hasImportAdvanced || entry.getValue().version() != previousTopic.version()) {
          changedTopicIds.add(entry.getKey());
          previousTopic
              .byConsumerGroup()
              .forEach((name, old) -> applyChange(new SubscriptionId(name, entry.getKey()), old));
          restartRecreatedSubscriptions(entry.getKey(), previous);
        }
      }
    }
    directory.getReservations().changeTopics(changedTopicIds, this::createSubscriptions);
    changedTopicIds.clear();
  }

  private void applyChange(SubscriptionId id, SubscriptionMetadata previous) {
    Subscription subscription = directory.findSubscription(id);
    SubscriptionMetadata current = findMetadata(id);
    if (subscription == null) {
      return;
    }
    if (current != null && current.createdVersion() == previous.createdVersion()) {
      // A filter that differs from the previous one is that of later members here.
      if (subscription.getMembers().isEmpty()
          && current.version() != previous.version()
          && previous.hasFilter(
              subscription.getTagFilter().getTags(), subscription.getConditionHash())) {
        adoptFilter(subscription, current);
      }
    } else if (subscription.getMembers().isEmpty()) {
      state.removeSubscription(id);
      registry.recordDeletion(id);
    } else {
      starts.cancelStart(subscription);
    }
  }

  /** Members can have kept a subscription alive while another group has created it again. */
  private void restartRecreatedSubscriptions(int topicId, SubscriptionTable previous) {
    TopicMetadata topic = queueTable.findTopicById(topicId);
    TopicQueues queues = directory.findTopic(topicId);
    if (topic == null || queues == null || !previous.isImported(topic)) {
      return;
    }
    for (Subscription subscription : queues.getSubscriptions()) {
      SubscriptionMetadata metadata = findMetadata(subscription.getId());
      if (metadata != null && requiresRestart(metadata, previous.version())) {
        recordStart(subscription, metadata);
        restartQueues(subscription, IntStream.range(0, queues.getSlotCount()).boxed().toList());
      }
    }
  }

  /** Restarts imported queues if their source had missed the subscription's re-creation. */
  void restartIfRecreated(Subscription subscription, MovedSubscription moved, List<Integer> slots) {
    SubscriptionMetadata metadata = findMetadata(subscription.getId());
    if (metadata != null
        && isManaged(subscription.getId().topicId())
        && requiresRestart(metadata, moved.createdVersion())) {
      restartQueues(subscription, slots);
    }
  }

  /**
   * Returns whether a consumer has created {@code metadata} after {@code knownVersion}, with a
   * start that the earlier progress may have passed. Progress beyond a start at the latest is that
   * of the members since then, so it skips nothing.
   */
  private boolean requiresRestart(SubscriptionMetadata metadata, long knownVersion) {
    return state.getFormatVersion() >= FormatVersion.V5
        && metadata.createdVersion() > knownVersion
        && !metadata.start().skipsMessages()
        && metadata.startMs() > 0;
  }

  /** Has the effect of a reset to the earliest, so no earlier commit of an owner counts. */
  private void restartQueues(Subscription subscription, List<Integer> slots) {
    for (int slot : slots) {
      subscription.getSelfAssignment().markReset(subscription.getQueues().getQueueId(slot));
      subscription.setProgress(slot, new QueueProgress(0, List.of()));
    }
    // An expiry that was computed from the earlier watermarks must not take effect.
    directory.incrementSubscriptionVersion(subscription.getId().topicId());
    state.renewAssignments(subscription, slots);
  }

  private void createSubscriptions(int topicId) {
    refusedIdsByTopicId.remove(topicId);
    if (!isManaged(topicId)) {
      return;
    }
    for (var entry : table.getTopic(topicId).byConsumerGroup().entrySet()) {
      SubscriptionId id = new SubscriptionId(entry.getKey(), topicId);
      Subscription subscription = directory.findSubscription(id);
      if (subscription == null && !tryCreateSubscription(id, entry.getValue())) {
        refusedIdsByTopicId.putIfAbsent(topicId, id);
      } else if (subscription != null && registry.getProvisionalIds().contains(id)) {
        settleProvisionalStart(subscription, entry.getValue());
      }
    }
  }

  /** Until the topic is imported, a start in the table may still be replaced by an earlier one. */
  private boolean isManaged(int topicId) {
    TopicMetadata topic = queueTable.findTopicById(topicId);
    return topic != null
        && table.isImported(topic)
        && !topic.listRanges(context.groupId()).isEmpty();
  }

  private boolean tryCreateSubscription(SubscriptionId id, SubscriptionMetadata metadata) {
    try {
      state.checkCreation(id);
    } catch (PomeloException _) {
      // The leader gets the same refusal, reports it, and proposes the creation once it has ended.
      return false;
    }
    Subscription subscription = state.createSubscription(id, StartPosition.EARLIEST);
    adoptFilter(subscription, metadata);
    startSubscription(subscription, metadata);
    return true;
  }

  /** Release 0.3.0 has given such a subscription no queue, so it can still start earlier. */
  private void settleProvisionalStart(Subscription subscription, SubscriptionMetadata metadata) {
    SubscriptionId id = subscription.getId();
    if (registry.getEntry(id).startPosition() > 0
        && metadata.startsBefore(describeSubscription(subscription))) {
      for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
        subscription.setProgress(slot, new QueueProgress(0, List.of()));
      }
      directory.incrementSubscriptionVersion(id.topicId());
      startSubscription(subscription, metadata);
    }
    state.confirmStart(id);
  }

  private void startSubscription(Subscription subscription, SubscriptionMetadata metadata) {
    recordStart(subscription, metadata);
    for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
      starts.startQueue(subscription, subscription.getQueues().getQueueId(slot), metadata);
    }
  }

  private void recordStart(Subscription subscription, SubscriptionMetadata metadata) {
    SubscriptionHistory history =
        registry
            .getEntry(subscription.getId())
            .history()
            .withUse(context.dispatcher().getCommandTimestampMs());
    Start start =
        switch (metadata.start()) {
          case EARLIEST -> Start.EARLIEST;
          case LATEST, AT_TIME -> Start.LATEST;
          case CHOSEN_BY_CLIENT -> Start.CHOSEN_BY_CLIENT;
        };
    long createdMs = metadata.startMs() - starts.getClockLagMs();
    registry.putHistory(
        history.withStart(
            start, metadata.startMs() == 0 ? 0 : Math.max(createdMs, history.deletedMs() + 1)),
        0);
  }

  private void adoptFilter(Subscription subscription, SubscriptionMetadata metadata) {
    try {
      directory
          .getReservations()
          .checkGrowth(
              ConsumerMemory.computeTagBytes(metadata.tags())
                  - ConsumerMemory.computeTagBytes(subscription.getTagFilter().getTags()));
    } catch (PomeloException _) {
      // Delivery uses the filter of a join, which is checked again.
      return;
    }
    subscription.setFilters(TagFilter.of(metadata.tags()), metadata.conditionHash());
  }
}
