package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Applies the commands of {@link LegacyCopier}, which the logs of earlier releases also have. */
final class LegacyMerger {
  /** The joins of one consumer reach its broker groups within this time, and are one start. */
  private static final long MAX_START_SPREAD_MS = 1000;

  /** A RocketMQ client that has not chosen its offsets after this long may never do so. */
  private static final long MAX_CHOICE_DELAY_MS = 2000;

  enum Effect {
    NONE,
    /** Only the history changes. */
    UPDATE,
    CREATE,
    /**
     * The subscription started at the latest here, without knowing of its earlier start elsewhere.
     */
    REWIND,
    DELETE,
    /** Another group has deleted the subscription, but this one may still need it. */
    KEEP
  }

  /**
   * {@code merged} is the history after {@code effect}, which was computed for the entry with
   * {@code localSequence}, while the topic had {@code queueCount} queues here.
   */
  record Plan(
      Effect effect,
      SubscriptionHistory merged,
      long localSequence,
      long localStartPosition,
      int queueCount) {
    /** Returns the time from which the subscription must receive messages, or 0 for all. */
    long getStartMs() {
      return merged.hasCurrentStart() && merged.start() == Start.LATEST ? merged.createdMs() : 0;
    }
  }

  private final BrokerContext context;
  private final GroupState state;
  private final GroupDirectory directory;
  private final SubscriptionRegistry registry;

  LegacyMerger(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    directory = state.getDirectory();
    registry = state.getRegistry();
    context.dispatcher().registerCommandHandler(CommandType.MERGE_SUBSCRIPTION, this::applyMerge);
    context.dispatcher().registerCommandHandler(CommandType.CONFIRM_START, this::applyConfirmation);
    context.dispatcher().registerCommandHandler(CommandType.CONFIRM_SUBSCRIPTIONS, _ -> true);
  }

  /**
   * Returns {@code remote}, whose group is {@code clockLeadMs} ahead, with a start in local time.
   */
  SubscriptionHistory convertStart(SubscriptionHistory remote, long clockLeadMs) {
    long localCreatedMs = registry.getEntry(remote.id()).history().createdMs();
    // The other group may have adopted this group's start, which must not move back at each copy.
    if (clockLeadMs == 0
        || !remote.hasCurrentStart()
        || Math.abs(remote.createdMs() - localCreatedMs) <= MAX_START_SPREAD_MS) {
      return remote;
    }
    long createdMs = remote.createdMs() - clockLeadMs;
    return createdMs > remote.deletedMs()
        ? remote.withStart(remote.start(), createdMs)
        : remote.withStart(Start.EARLIEST, remote.deletedMs() + 1);
  }

  /**
   * Depends on replicated state alone. Throws a {@link PomeloException} if a limit prevents a
   * creation.
   */
  Plan planMerge(SubscriptionHistory remote) {
    SubscriptionRegistry.Entry entry = registry.getEntry(remote.id());
    SubscriptionHistory local = entry.history();
    SubscriptionHistory merged = local.mergeWith(remote);
    Subscription subscription = directory.findSubscription(remote.id());
    TopicMetadata topic = state.getQueueTable().findTopicById(remote.id().topicId());
    Effect effect = merged.equals(local) ? Effect.NONE : Effect.UPDATE;
    if (topic == null || topic.listRanges(context.groupId()).isEmpty()) {
      effect = Effect.NONE;
    } else if (subscription == null) {
      if (merged.isLive()) {
        state.checkCreation(remote.id());
        effect = Effect.CREATE;
      } else if (registry.isTooOld(merged)) {
        effect = Effect.NONE;
      }
    } else if (!merged.isLive()) {
      effect =
          isInUse(subscription) || local.usedMs() == SubscriptionRegistry.UNKNOWN_USE_MS
              ? Effect.KEEP
              : Effect.DELETE;
    } else if (entry.startPosition() > 0
        && remote.createdMs() > merged.deletedMs()
        && remote.createdMs() < local.createdMs() - MAX_START_SPREAD_MS) {
      effect = Effect.REWIND;
      merged = merged.withStart(remote.start(), remote.createdMs());
    }
    return new Plan(
        effect,
        merged,
        entry.sequence(),
        entry.startPosition(),
        topic == null
            ? 0
            : topic.listRanges(context.groupId()).stream().mapToInt(QueueRange::queueCount).sum());
  }

  /**
   * Proposes {@code plan}, and returns the command's position. It has no effect if the local
   * history changes first, so the caller plans again until nothing is left to do.
   *
   * @param offsets where a creation starts, in the queues for which that is not 0, or the targets
   *     of a rewind
   */
  long proposeMerge(
      SubscriptionHistory remote, Plan plan, long startPosition, List<QueueOffset> offsets) {
    return context
        .proposer()
        .proposeCommand(
            CommandType.MERGE_SUBSCRIPTION,
            body -> {
              remote.encode(body);
              Wire.writeList(
                  body.writeLong(plan.localSequence()).writeLong(startPosition), offsets);
              body.writeBoolean(true);
              if (state.getFormatVersion() >= FormatVersion.V4) {
                body.writeInt(plan.queueCount());
              }
            });
  }

  private boolean isInUse(Subscription subscription) {
    return !subscription.getMembers().isEmpty()
        || subscription.getSelfAssignment().hasLocks(directory.getExpiredLockPosition());
  }

  private boolean applyConfirmation(Command command) {
    SubscriptionId id = SubscriptionId.decode(command.body());
    long maxCreatedMs = command.body().readLong();
    // A subscription that was deleted and created again needs a round of its own.
    if (directory.findSubscription(id) != null
        && registry.getEntry(id).history().createdMs() <= maxCreatedMs) {
      state.confirmStart(id);
    }
    return true;
  }

  private boolean applyMerge(Command command) {
    if (state.getReconciler().getTable().isEnabled()) {
      return true;
    }
    SubscriptionHistory remote = SubscriptionHistory.decode(command.body());
    long localSequence = command.body().readLong();
    long startPosition = command.body().readLong();
    List<QueueOffset> offsets = Wire.readList(command.body(), QueueOffset::decode);
    // The commands of version 0.2 lack this field, and their assignments must replay unchanged.
    boolean needsConfirmation = command.body().isReadable() && command.body().readBoolean();
    Plan plan;
    try {
      plan = planMerge(remote);
    } catch (PomeloException _) {
      // The leader gets the same refusal when it plans again, and reports it.
      return true;
    }
    if (plan.localSequence() != localSequence) {
      return true;
    }
    SubscriptionHistory merged = plan.merged();

    switch (plan.effect()) {
      case NONE -> {}
      case UPDATE -> registry.putHistory(merged, plan.localStartPosition());
      case KEEP ->
          registry.putHistory(merged.withUse(command.timestampMs()), plan.localStartPosition());
      case DELETE -> {
        state.removeSubscription(remote.id());
        registry.putHistory(merged, 0);
      }
      case CREATE -> {
        Subscription subscription = state.createSubscription(remote.id(), StartPosition.EARLIEST);
        setOffsets(subscription, offsets);
        state.getMigration().onStarted(subscription);
        if (needsConfirmation && offsets.stream().anyMatch(this::maySkipRetainedMessages)) {
          registry.getProvisionalIds().add(remote.id());
        }
        // Without the client's choice, only the earliest offsets are certain to skip nothing.
        if (merged.hasCurrentStart()
            && merged.start() == Start.CHOSEN_BY_CLIENT
            && command.timestampMs() - merged.createdMs() < MAX_CHOICE_DELAY_MS) {
          for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
            subscription
                .getSelfAssignment()
                .markUnstarted(subscription.getQueues().getQueueId(slot));
          }
        }
        registry.putHistory(merged, startPosition);
      }
      case REWIND -> {
        Subscription subscription = Objects.requireNonNull(directory.findSubscription(remote.id()));
        // The search has missed the queues that a split or a move has opened since.
        boolean isComplete =
            !command.body().isReadable() || command.body().readInt() == plan.queueCount();
        state.renewAssignments(
            subscription,
            setOffsets(subscription, isComplete ? offsets : listFirstOffsets(subscription)));
        state.getMigration().onStarted(subscription);
        directory.incrementSubscriptionVersion(remote.id().topicId());
        registry.putHistory(merged, startPosition);
      }
    }
    return true;
  }

  private static List<QueueOffset> listFirstOffsets(Subscription subscription) {
    return IntStream.range(0, subscription.getQueues().getSlotCount())
        .mapToObj(slot -> new QueueOffset(subscription.getQueues().getQueueId(slot), 0))
        .toList();
  }

  private boolean maySkipRetainedMessages(QueueOffset start) {
    return start.offset() > 0 && state.getQueueTable().hasRetainedMessages(start.queueId());
  }

  /** Returns the changed slots. A queue may have been removed since the proposal. */
  private List<Integer> setOffsets(Subscription subscription, List<QueueOffset> offsets) {
    List<Integer> slots = new ArrayList<>();
    for (QueueOffset target : offsets) {
      if (subscription.getQueues().equals(directory.findTopicOfQueue(target.queueId()))) {
        slots.add(directory.getSlot(target.queueId()));
        subscription.setProgress(slots.getLast(), new QueueProgress(target.offset(), List.of()));
      }
    }
    return slots;
  }
}
