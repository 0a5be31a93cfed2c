package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions whose start offsets the leader has yet to find, and the lag of the group's
 * clocks that converts their start times. Until then, their queues are unstarted at offset 0, so
 * they retain every message, and none is assigned. It is replicated from format version 4.
 */
public final class PendingStarts {
  private static final String SECTION = "pending-starts";

  /** A RocketMQ client that has not chosen its offsets after this long may never do so. */
  private static final long MAX_CHOICE_DELAY_MS = 2000;

  /** {@code position} and {@code timestampMs} are those of the command that made it pending. */
  public record PendingStart(SubscriptionId id, long position, long timestampMs)
      implements Encodable {
    static PendingStart decode(ByteBuf source) {
      return new PendingStart(SubscriptionId.decode(source), source.readLong(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      target.writeLong(position).writeLong(timestampMs);
    }
  }

  private final BrokerContext context;
  private final GroupState state;
  private final Map<SubscriptionId, PendingStart> startsById = new LinkedHashMap<>();
  private long clockLagMs;

  PendingStarts(BrokerContext context, Checkpoint checkpoint, GroupState state) {
    this.context = context;
    this.state = state;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      clockLagMs = section.readLong();
      Wire.readList(section, PendingStart::decode)
          .forEach(start -> startsById.put(start.id(), start));
    }
    context.dispatcher().registerCommandHandler(CommandType.START_SUBSCRIPTION, this::applyStart);
    context.dispatcher().registerCommandHandler(CommandType.SET_CLOCK_LAG, this::applyClockLag);
  }

  /** Returns by how much the group's clocks are behind the controller's. It may be negative. */
  public long getClockLagMs() {
    return clockLagMs;
  }

  public @Nullable PendingStart findStart(SubscriptionId id) {
    return startsById.get(id);
  }

  public int getCount() {
    return startsById.size();
  }

  /** Returns up to {@code maxCount} starts, the oldest first. */
  public List<PendingStart> listStarts(int maxCount) {
    return startsById.values().stream().limit(maxCount).toList();
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (clockLagMs != 0 || !startsById.isEmpty()) {
      context.addSection(
          builder,
          SECTION,
          target -> Wire.writeList(target.writeLong(clockLagMs), startsById.values()));
    }
  }

  /** The messages of a moved queue have the timestamps of a group with {@code sourceLagMs}. */
  void raiseClockLag(long sourceLagMs) {
    clockLagMs = Math.max(clockLagMs, sourceLagMs);
  }

  /** Applies the start policy to a queue that has no progress. */
  void startQueue(Subscription subscription, int queueId, SubscriptionMetadata metadata) {
    long timestampMs = context.dispatcher().getCommandTimestampMs();
    if (metadata.start().skipsMessages()) {
      subscription.getSelfAssignment().markUnstarted(queueId);
      startsById.computeIfAbsent(
          subscription.getId(),
          id -> new PendingStart(id, context.dispatcher().getCommandPosition(), timestampMs));
    } else if (metadata.start() == StartPolicy.CHOSEN_BY_CLIENT
        && timestampMs + clockLagMs - metadata.startMs() < MAX_CHOICE_DELAY_MS) {
      // Without the client's choice, only the earliest offsets are certain to skip nothing.
      subscription.getSelfAssignment().markUnstarted(queueId);
    }
  }

  /** Leaves the unstarted queues at offset 0, because the metadata has lost the start. */
  void cancelStart(Subscription subscription) {
    if (startsById.containsKey(subscription.getId())) {
      streamUnstartedQueueIds(subscription).forEach(subscription.getSelfAssignment()::markStarted);
      finishStart(subscription);
    }
  }

  /** Ends a pending start that has no unstarted queue left. The caller assigns the queues. */
  boolean removeIfComplete(Subscription subscription) {
    return startsById.containsKey(subscription.getId())
        && streamUnstartedQueueIds(subscription).findAny().isEmpty()
        && startsById.remove(subscription.getId()) != null;
  }

  void removeSubscription(SubscriptionId id) {
    startsById.remove(id);
  }

  void removeTopic(int topicId) {
    startsById.keySet().removeIf(id -> id.topicId() == topicId);
  }

  private boolean applyStart(Command command) {
    PendingStart start = PendingStart.decode(command.body());
    if (!start.equals(startsById.get(start.id()))) {
      return true;
    }
    GroupDirectory directory = state.getDirectory();
    Subscription subscription = Objects.requireNonNull(directory.findSubscription(start.id()));
    for (QueueOffset target : Wire.readList(command.body(), QueueOffset::decode)) {
      int queueId = target.queueId();
      // A reset or a move may have given the queue its progress since the search.
      if (subscription.getQueues().equals(directory.findTopicOfQueue(queueId))
          && subscription.getSelfAssignment().isUnstarted(queueId)) {
        subscription.getSelfAssignment().markStarted(queueId);
        subscription.setProgress(
            directory.getSlot(queueId), new QueueProgress(target.offset(), List.of()));
        state.recordChange(subscription, directory.getSlot(queueId));
      }
    }
    state.getMigration().onStarted(subscription);
    finishStart(subscription);
    return true;
  }

  private void finishStart(Subscription subscription) {
    if (removeIfComplete(subscription)) {
      state.getAssigner().rebalanceQueues(subscription);
      state.publishChanges();
    }
  }

  /** A lower lag would move a start that was created under the higher one past its messages. */
  private boolean applyClockLag(Command command) {
    long lagMs = command.body().readLong();
    if (lagMs > clockLagMs || startsById.isEmpty()) {
      clockLagMs = lagMs;
    }
    return true;
  }

  private static IntStream streamUnstartedQueueIds(Subscription subscription) {
    return IntStream.range(0, subscription.getQueues().getSlotCount())
        .map(subscription.getQueues()::getQueueId)
        .filter(subscription.getSelfAssignment()::isUnstarted);
  }
}
