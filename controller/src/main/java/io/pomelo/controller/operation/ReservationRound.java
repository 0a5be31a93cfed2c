package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.memory.QueueReservation;
import io.pomelo.protocol.memory.ReserveQueuesRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.LayoutChange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reserves, in each broker group that has a memory budget, the subscriptions' memory for the queues
 * that some layout changes open there. The source of a move answers first, since its subscriptions
 * move with the queues.
 */
final class ReservationRound {
  static final int NO_SOURCE = -1;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClusterMetadata metadata;
  private final Clock clock;
  private final int sourceGroupId;
  private final Map<Integer, GroupCall> callsByGroupId = new TreeMap<>();
  private final Map<Integer, Integer> movedSubscriptionCountsByTopicId = new HashMap<>();
  private @Nullable PomeloException refusal;

  ReservationRound(
      MetadataCatalog catalog, Clock clock, List<LayoutChange> changes, int sourceGroupId) {
    metadata = catalog.getMetadata();
    this.clock = clock;
    this.sourceGroupId = sourceGroupId;
    for (LayoutChange change : changes) {
      int topicId = metadata.getTopic(change.topicName()).topicId();
      for (QueueRange range : change.ranges()) {
        if (catalog.getBudgets().hasBudget(range.groupId())) {
          callsByGroupId
              .computeIfAbsent(range.groupId(), GroupCall::new)
              .queueCountsByTopicId
              .merge(topicId, range.isSealed() ? 0 : range.queueCount(), Integer::sum);
        }
      }
    }
  }

  /** Returns the groups that have not reserved yet. */
  List<Integer> listAwaitedGroupIds() {
    return callsByGroupId.values().stream()
        .filter(call -> !call.isReserved)
        .map(call -> call.groupId)
        .toList();
  }

  @Nullable PomeloException getRefusal() {
    return refusal;
  }

  /** Sends the requests that are due. */
  void sendRequests(NodeRequestSender sender) {
    GroupCall source = callsByGroupId.get(sourceGroupId);
    if (source != null && !source.isReserved) {
      source.sendIfDue(sender);
    } else {
      callsByGroupId.values().forEach(call -> call.sendIfDue(sender));
    }
  }

  /**
   * Releases the reservations. One whose release is lost lasts until its topic's next split, move
   * or deletion.
   */
  void releaseReservations(NodeRequestSender sender) {
    for (GroupCall call : callsByGroupId.values()) {
      sender.sendRequest(
          call.getNodeId(),
          FrameType.RESERVE_QUEUES,
          new ReserveQueuesRequest(
              call.queueCountsByTopicId.keySet().stream()
                  .map(topicId -> new QueueReservation(topicId, metadata.getVersion(), 0, 0))
                  .toList()),
          NodeRequestSender.IGNORE_OUTCOME);
    }
  }

  private final class GroupCall implements NodeRequestSender.Callback {
    final int groupId;
    final Map<Integer, Integer> queueCountsByTopicId = new TreeMap<>();
    boolean isReserved;
    private boolean isInFlight;
    private boolean wasRedirected;
    private int nodeIndex;
    private long nextRequestNanos = clock.getMonotonicNanos();

    GroupCall(int groupId) {
      this.groupId = groupId;
    }

    int getNodeId() {
      List<NodeMetadata> nodes = metadata.listGroupNodes(groupId);
      return nodes.get(nodeIndex % nodes.size()).nodeId();
    }

    void sendIfDue(NodeRequestSender sender) {
      if (isReserved || clock.getMonotonicNanos() - nextRequestNanos < 0) {
        return;
      }
      nodeIndex += isInFlight ? 1 : 0;
      isInFlight = true;
      nextRequestNanos = clock.getMonotonicNanos() + RESPONSE_TIMEOUT_NANOS;
      List<QueueReservation> reservations = new ArrayList<>();
      queueCountsByTopicId.forEach(
          (topicId, queueCount) ->
              reservations.add(
                  new QueueReservation(
                      topicId,
                      metadata.getVersion(),
                      queueCount,
                      movedSubscriptionCountsByTopicId.getOrDefault(topicId, 0))));
      sender.sendRequest(
          getNodeId(), FrameType.RESERVE_QUEUES, new ReserveQueuesRequest(reservations), this);
    }

    @Override
    public void onResponse(ByteBuf body) {
      isReserved = true;
      if (groupId == sourceGroupId) {
        Iterator<Integer> counts = Wire.readList(body, Wire::readVarInt).iterator();
        queueCountsByTopicId
            .keySet()
            .forEach(topicId -> movedSubscriptionCountsByTopicId.put(topicId, counts.next()));
      }
    }

    @Override
    public void onFailure(ErrorCode errorCode, ErrorResponse error) {
      if (errorCode == ErrorCode.LIMIT_EXCEEDED) {
        refusal = new PomeloException(errorCode, error.message());
      }
      isInFlight = false;
      int leaderIndex =
          metadata.listGroupNodes(groupId).stream()
              .map(NodeMetadata::nodeId)
              .toList()
              .indexOf(error.leaderId());
      // Two nodes may name each other during an election, so only one redirect in a row is
      // immediate.
      wasRedirected = leaderIndex >= 0 && !wasRedirected;
      if (leaderIndex >= 0) {
        nodeIndex = leaderIndex;
      } else if (errorCode != ErrorCode.METADATA_STALE) {
        nodeIndex++;
      }
      nextRequestNanos = clock.getMonotonicNanos() + (wasRedirected ? 0 : RETRY_DELAY_NANOS);
    }
  }
}
