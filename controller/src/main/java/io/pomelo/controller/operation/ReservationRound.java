package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.placement.GroupBudgets;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.memory.LayoutUsage;
import io.pomelo.protocol.memory.QueueReservation;
import io.pomelo.protocol.memory.ReserveQueuesRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the subscriptions' memory for the queues that a change adds to each broker group, and
 * asks for their layouts. The source of a move answers first, since its subscriptions move with the
 * queues.
 */
final class ReservationRound {
  private static final int NO_SOURCE = -1;

  private final long baseVersion;
  private final ClusterMetadata next;
  private final GroupBudgets budgets;
  private final LayoutAdmission admission;
  private final Set<Integer> remotingTopicIds = new HashSet<>();
  private final Map<Integer, Map<Integer, Integer>> queueCountsByGroupAndTopic = new TreeMap<>();
  private final Map<Integer, Set<Integer>> splitTopicIdsByGroupId = new HashMap<>();
  private final Map<Integer, LeaderCall> callsByGroupId = new TreeMap<>();
  private final Map<Integer, Integer> movedSubscriptionCountsByTopicId = new HashMap<>();
  private int sourceGroupId = NO_SOURCE;

  /** {@code next} is what the catalog's metadata becomes by the change. */
  ReservationRound(MetadataCatalog catalog, Clock clock, ClusterMetadata next) {
    ClusterMetadata metadata = catalog.getMetadata();
    baseVersion = metadata.getVersion();
    this.next = next;
    budgets = catalog.getBudgets();
    admission = new LayoutAdmission(metadata, next);
    for (TopicMetadata topic : next.listTopicsChangedAfter(baseVersion)) {
      topic.queueRanges().stream()
          .filter(range -> range.openedVersion() > baseVersion)
          .forEach(
              range -> {
                addChildren(topic.topicId(), range);
                splitTopicIdsByGroupId
                    .computeIfAbsent(range.groupId(), _ -> new TreeSet<>())
                    .add(topic.topicId());
              });
      if (!topic.sealedRanges().isEmpty()) {
        int endIndex = metadata.getTopic(topic.name()).getEndIndex();
        topic.sealedRanges().stream()
            .filter(range -> range.firstIndex() >= endIndex)
            .forEach(range -> addChildren(topic.topicId(), range));
      }
    }
    ShardMove move = next.getShards().findMove(baseVersion + 1);
    if (move != null) {
      sourceGroupId = move.sourceGroupId();
      move.mappings().forEach(mapping -> addQueues(sourceGroupId, mapping.topicId(), 0));
      // A reservation replaces its topic's previous one, which another move may still need.
      next.getShards().moves().stream()
          .filter(other -> other.isPending() && other.targetGroupId() == move.targetGroupId())
          .flatMap(other -> other.mappings().stream())
          .forEach(
              mapping ->
                  addQueues(
                      move.targetGroupId(), mapping.topicId(), mapping.sourceRange().queueCount()));
    }
    for (int groupId : queueCountsByGroupAndTopic.keySet()) {
      if (budgets.hasBudget(groupId)) {
        callsByGroupId.put(
            groupId,
            new LeaderCall(
                metadata.listGroupNodes(groupId), clock, body -> readResponse(groupId, body)));
      }
    }
  }

  ClusterMetadata getNextMetadata() {
    return next;
  }

  /** Returns the changed topics for which a group has reported Remoting consumers. */
  Set<Integer> getRemotingTopicIds() {
    return remotingTopicIds;
  }

  /** Returns the groups that have not reserved yet. */
  List<Integer> listAwaitedGroupIds() {
    return callsByGroupId.entrySet().stream()
        .filter(entry -> !entry.getValue().isAnswered())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns that of a group, or once all have answered, that of {@link LayoutAdmission}. */
  @Nullable PomeloException getRefusal() {
    if (listAwaitedGroupIds().isEmpty()) {
      try {
        admission.checkGroups(budgets);
      } catch (PomeloException refusal) {
        return refusal;
      }
    }
    return callsByGroupId.values().stream()
        .flatMap(call -> Stream.ofNullable(call.getRefusal()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns why a group has not reserved in time. A conflict is repeated until then, because a
   * current client resembles one of release 0.3 for a round trip after its join.
   */
  PomeloException createTimeoutFailure() {
    return callsByGroupId.values().stream()
        .filter(call -> !call.isAnswered())
        .flatMap(call -> Stream.ofNullable(call.getLastFailure()))
        .filter(failure -> failure.getErrorCode() == ErrorCode.SUBSCRIPTION_CONFLICT)
        .findFirst()
        .orElseGet(
            () ->
                new PomeloException(
                    ErrorCode.OVERLOADED,
                    "broker groups "
                        + listAwaitedGroupIds()
                        + " have not confirmed that they have memory for the new queues"));
  }

  /** Sends the requests that are due. */
  void sendRequests(NodeRequestSender sender) {
    LeaderCall source = callsByGroupId.get(sourceGroupId);
    callsByGroupId.forEach(
        (groupId, call) -> {
          if (source == null || source.isAnswered() || groupId == sourceGroupId) {
            call.sendIfDue(sender, FrameType.RESERVE_QUEUES, () -> createRequest(groupId));
          }
        });
  }

  /**
   * Releases the reservations. One whose release is lost lasts until its topic's next split, move
   * or deletion.
   */
  void releaseReservations(NodeRequestSender sender) {
    callsByGroupId.forEach(
        (groupId, call) ->
            sender.sendRequest(
                call.getNodeId(),
                FrameType.RESERVE_QUEUES,
                createRelease(getQueueCounts(groupId).keySet(), baseVersion),
                NodeRequestSender.IGNORE_OUTCOME));
  }

  static ReserveQueuesRequest createRelease(Collection<Integer> topicIds, long baseVersion) {
    return new ReserveQueuesRequest(
        topicIds.stream()
            .map(topicId -> new QueueReservation(topicId, baseVersion, 0, 0))
            .toList());
  }

  private void addChildren(int topicId, QueueRange range) {
    addQueues(range.groupId(), topicId, range.queueCount());
    admission.addChildren(range.groupId(), topicId, range.queueCount());
  }

  private void addQueues(int groupId, int topicId, int queueCount) {
    getQueueCounts(groupId).merge(topicId, queueCount, Integer::sum);
  }

  private Map<Integer, Integer> getQueueCounts(int groupId) {
    return queueCountsByGroupAndTopic.computeIfAbsent(groupId, _ -> new TreeMap<>());
  }

  private ReserveQueuesRequest createRequest(int groupId) {
    List<QueueReservation> reservations = new ArrayList<>();
    getQueueCounts(groupId)
        .forEach(
            (topicId, queueCount) ->
                reservations.add(
                    new QueueReservation(
                        topicId,
                        baseVersion,
                        queueCount,
                        movedSubscriptionCountsByTopicId.getOrDefault(topicId, 0))));
    return new ReserveQueuesRequest(
        reservations, List.copyOf(splitTopicIdsByGroupId.getOrDefault(groupId, Set.of())));
  }

  private void readResponse(int groupId, ByteBuf body) {
    Iterator<Integer> counts = Wire.readList(body, Wire::readVarInt).iterator();
    // Release 0.4.0 ends its response here.
    if (body.isReadable()) {
      remotingTopicIds.addAll(Wire.readList(body, Wire::readVarInt));
    }
    admission.addUsage(groupId, getQueueCounts(groupId).keySet(), LayoutUsage.decodeOptional(body));
    if (groupId == sourceGroupId) {
      getQueueCounts(groupId)
          .keySet()
          .forEach(topicId -> movedSubscriptionCountsByTopicId.put(topicId, counts.next()));
    }
  }
}
