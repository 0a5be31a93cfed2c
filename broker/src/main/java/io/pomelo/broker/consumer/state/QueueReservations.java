package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.memory.QueueReservation;
import io.pomelo.protocol.memory.ReserveQueuesRequest;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Memory that is set aside for the subscriptions of queues that the controller is about to open. A
 * group cannot refuse metadata, so it refuses the reservation before, and counts it against joins.
 */
public final class QueueReservations {
  private static final String SECTION = "queue-reservations";

  /** {@code otherBytes} is what the other topics have reserved. */
  private record ChangingTopic(int topicId, long otherBytes) {}

  private final QueueTable queueTable;
  private final GroupDirectory directory;

  /** May include reservations that have ended. */
  private final Map<Integer, QueueReservation> reservationsByTopicId = new TreeMap<>();

  /** Null outside {@link #changeTopics}. */
  private @Nullable ChangingTopic changingTopic;

  QueueReservations(QueueTable queueTable, GroupDirectory directory) {
    this.queueTable = queueTable;
    this.directory = directory;
  }

  /** Restores the reservations of {@code state}, and returns the component that maintains them. */
  public static BrokerComponent createComponent(
      BrokerContext context, Checkpoint checkpoint, GroupState state) {
    return state.getDirectory().getReservations().new Service(context, checkpoint);
  }

  /** Returns the existing and reserved queues that a new subscription to the topic would have. */
  long countQueues(int topicId, int brokerGroupId) {
    QueueReservation reservation = reservationsByTopicId.get(topicId);
    return Objects.requireNonNull(queueTable.findTopicById(topicId))
            .listRanges(brokerGroupId)
            .stream()
            .mapToLong(QueueRange::queueCount)
            .sum()
        + (reservation != null && isPending(reservation) ? reservation.queueCount() : 0);
  }

  /**
   * Throws LIMIT_EXCEEDED unless subscriptions may grow by {@code byteCount} beside the
   * reservations.
   */
  void checkGrowth(long byteCount) {
    if (byteCount > 0) {
      long reservedBytes =
          changingTopic == null
              ? sumReservedBytes()
              : changingTopic.otherBytes() + computeTopicBytes(changingTopic.topicId());
      queueTable.getMemory().checkGrowth(MemoryUse.SUBSCRIPTIONS, byteCount + reservedBytes);
    }
  }

  /**
   * Runs {@code change}, which may change the subscriptions of its topic only, for each of {@code
   * topicIds}. Its calls of {@link #checkGrowth} do not visit the other topics' reservations.
   */
  void changeTopics(Set<Integer> topicIds, IntConsumer change) {
    long reservedBytes = topicIds.isEmpty() ? 0 : sumReservedBytes();
    for (int topicId : topicIds) {
      long otherBytes = reservedBytes - computeTopicBytes(topicId);
      changingTopic = new ChangingTopic(topicId, otherBytes);
      change.accept(topicId);
      reservedBytes = otherBytes + computeTopicBytes(topicId);
    }
    changingTopic = null;
  }

  private long sumReservedBytes() {
    return reservationsByTopicId.values().stream().mapToLong(this::computeBytes).sum();
  }

  private long computeTopicBytes(int topicId) {
    return computeBytes(reservationsByTopicId.get(topicId));
  }

  private boolean isPending(QueueReservation reservation) {
    TopicMetadata topic = queueTable.findTopicById(reservation.topicId());
    return topic != null
        && reservation.queueCount() > 0
        && (queueTable.getSeals().isInheriting(topic.topicId())
            || !TopicLookup.hasNewQueuesAfter(queueTable, topic, reservation.baseVersion()));
  }

  private long computeBytes(@Nullable QueueReservation reservation) {
    if (reservation == null || !isPending(reservation)) {
      return 0;
    }
    long existingCount = countSubscriptions(reservation);
    return existingCount * reservation.queueCount() * ConsumerMemory.SUBSCRIBED_QUEUE_BYTES
        + Math.max(0, reservation.subscriptionCount() - existingCount)
            * ConsumerMemory.computeSubscriptionBytes(reservation.queueCount());
  }

  private int countSubscriptions(QueueReservation reservation) {
    TopicQueues topic = directory.findTopic(reservation.topicId());
    return topic == null ? 0 : topic.getSubscriptions().size();
  }

  private final class Service implements BrokerComponent {
    private final BrokerContext context;

    Service(BrokerContext context, Checkpoint checkpoint) {
      this.context = context;
      ByteBuf section = checkpoint.getSection(SECTION);
      if (section != null) {
        addReservations(Wire.readList(section, QueueReservation::decode));
      }
      context
          .dispatcher()
          .registerLeaderHandler(
              FrameType.RESERVE_QUEUES, ReserveQueuesRequest::decode, this::handleReserve);
      context.dispatcher().registerCommandHandler(CommandType.RESERVE_QUEUES, this::applyReserve);
    }

    @Override
    public void captureCheckpoint(CheckpointBuilder builder) {
      if (!reservationsByTopicId.isEmpty()) {
        context.addSection(
            builder, SECTION, target -> Wire.writeList(target, reservationsByTopicId.values()));
      }
    }

    private void handleReserve(Request request, ReserveQueuesRequest reserve) {
      if (!context.memory().hasBudget()) {
        throw new PomeloException(
            ErrorCode.UNSUPPORTED_REQUEST, "the group has not replicated a memory budget yet");
      }
      reserve
          .reservations()
          .forEach(reservation -> TopicLookup.checkVersion(queueTable, reservation.baseVersion()));
      reserve.splitTopicIds().forEach(this::checkMembersFollowSplit);
      context
          .proposer()
          .proposeRequest(
              request,
              CommandType.RESERVE_QUEUES,
              new ReserveQueuesRequest(reserve.reservations()));
    }

    /** A client of release 0.3 would keep all keys of a split queue until its last call returns. */
    private void checkMembersFollowSplit(int topicId) {
      TopicQueues topic = directory.findTopic(topicId);
      for (Subscription subscription :
          topic == null ? List.<Subscription>of() : topic.getSubscriptions()) {
        if (!subscription.getMembers().stream().allMatch(Member::obeysKeyLeases)) {
          throw new PomeloException(
              ErrorCode.SUBSCRIPTION_CONFLICT,
              "topic '%s' cannot be split while consumer group '%s' has a client of release 0.3; upgrade or stop it"
                  .formatted(
                      Objects.requireNonNull(queueTable.findTopicById(topicId)).name(),
                      subscription.getId().consumerGroup()));
        }
      }
    }

    private boolean applyReserve(Command command) {
      List<QueueReservation> requested = ReserveQueuesRequest.decode(command.body()).reservations();
      try {
        checkGrowth(
            requested.stream()
                .mapToLong(
                    reservation ->
                        computeBytes(reservation) - computeTopicBytes(reservation.topicId()))
                .sum());
      } catch (PomeloException refusal) {
        command.sendError(refusal.getErrorCode(), refusal.getMessage());
        return true;
      }
      addReservations(requested);
      reservationsByTopicId.values().removeIf(reservation -> !isPending(reservation));
      List<Integer> counts =
          requested.stream().map(QueueReservations.this::countSubscriptions).toList();
      List<Integer> remotingTopicIds =
          requested.stream()
              .map(QueueReservation::topicId)
              .filter(directory::hasRemotingConsumers)
              .toList();
      command.sendResponse(
          target -> {
            Wire.writeList(target, counts, Wire::writeVarInt);
            Wire.writeList(target, remotingTopicIds, Wire::writeVarInt);
            queueTable
                .describeLayouts(requested.stream().map(QueueReservation::topicId).toList())
                .encode(target);
          });
      return true;
    }

    private void addReservations(List<QueueReservation> reservations) {
      reservations.forEach(
          reservation -> reservationsByTopicId.put(reservation.topicId(), reservation));
    }
  }
}
