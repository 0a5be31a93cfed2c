package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Handover;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.CompleteHandoversRequest;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Withholds a queue from a subscription until that has finished the queue's predecessors. While a
 * consumer waits, the leader asks the predecessors' leaders, and stores the completion with the
 * commands that a consumer of release 0.3 would cause.
 */
final class SuccessorGate {
  private static final long ROUND_INTERVAL_MS = 200;

  /** A refused lock is requested again within this time. */
  private static final long ROUND_LIFETIME_MS = 3000;

  private final BrokerContext context;
  private final GroupState state;
  private final GroupDirectory directory;
  private final SuccessorProgress successors;
  private final Set<SubscriptionId> waitingIds = new LinkedHashSet<>();

  /** Oldest first. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  private long nextRoundMs;

  SuccessorGate(BrokerContext context, GroupState state, SuccessorProgress successors) {
    this.context = context;
    this.state = state;
    this.successors = successors;
    directory = state.getDirectory();
    nextRoundMs = context.clock().getMonotonicMs();
  }

  boolean isWithheld(Subscription subscription, int queueId) {
    boolean isWithheld = successors.awaitsPredecessors(subscription, queueId);
    if (isWithheld) {
      waitingIds.add(subscription.getId());
    }
    return isWithheld;
  }

  /** Makes the next round ask for the predecessors of the subscription's queues. */
  void requestRound(SubscriptionId id) {
    waitingIds.add(id);
  }

  /** Marks the successors of {@code request} as complete that a recent round has found to be. */
  LockQueuesRequest prepareLocks(LockQueuesRequest request) {
    if (request.successors().stream()
        .anyMatch(successor -> successor.handover() != Handover.UNCHECKED)) {
      return request;
    }
    List<Successor> checked = new ArrayList<>();
    long version = Long.MAX_VALUE;
    for (Successor successor : request.successors()) {
      Optional<Round> round = findCompletion(request.consumerGroup(), successor.queueId());
      checked.add(
          round.isPresent() ? new Successor(successor.queueId(), Handover.COMPLETE) : successor);
      version = Math.min(version, round.map(found -> found.subscriptionVersion).orElse(version));
    }
    return version == Long.MAX_VALUE
        ? request
        : new LockQueuesRequest(
            request.consumerGroup(),
            request.requiredMetadataVersion(),
            request.holderId(),
            request.sequence(),
            request.release(),
            request.queueIds(),
            checked,
            version,
            request.isFinal(),
            request.precedingPosition());
  }

  void poll(NodeRequestSender sender) {
    if (rounds.isEmpty() && waitingIds.isEmpty()) {
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    rounds.removeIf(round -> nowMs - round.startMs > ROUND_LIFETIME_MS || isSuspended(round.id));
    if (nowMs < nextRoundMs) {
      return;
    }
    nextRoundMs = nowMs + ROUND_INTERVAL_MS;
    for (SubscriptionId id : waitingIds) {
      Subscription subscription = directory.findSubscription(id);
      if (subscription != null && !isSuspended(id)) {
        rounds.add(new Round(subscription, nowMs));
        rounds.getLast().sendRequests(sender);
      }
    }
    waitingIds.clear();
  }

  void onLeadershipLost() {
    waitingIds.clear();
    rounds.clear();
  }

  private Optional<Round> findCompletion(String consumerGroup, int queueId) {
    TopicMetadata topic = state.getQueueTable().findTopic(queueId);
    if (topic == null || successors.isHandoverComplete(consumerGroup, queueId)) {
      return Optional.empty();
    }
    SubscriptionId id = new SubscriptionId(consumerGroup, topic.topicId());
    waitingIds.add(id);
    return rounds.reversed().stream()
        .filter(round -> round.id.equals(id) && round.completeQueueIds.contains(queueId))
        .findFirst();
  }

  private boolean isSuspended(SubscriptionId id) {
    return successors.streamSuspensions(id).findAny().isPresent();
  }

  /** One query of the predecessors. A reset after its start voids the commands that it causes. */
  private final class Round {
    private final SubscriptionId id;
    private final TopicMetadata topic;
    private final long startMs;
    private final long subscriptionVersion = directory.getSubscriptionVersion();
    private final Map<QueueMetadata, Set<QueueMetadata>> unfinishedByQueue = new LinkedHashMap<>();
    private final Map<Long, Integer> versionsByMembershipId = new HashMap<>();
    private final Set<Integer> completeQueueIds = new HashSet<>();

    Round(Subscription subscription, long startMs) {
      this.startMs = startMs;
      id = subscription.getId();
      topic = Objects.requireNonNull(state.getQueueTable().findTopicById(id.topicId()));
      subscription
          .getMembers()
          .forEach(
              member -> versionsByMembershipId.put(member.getMembershipId(), member.getVersion()));
      topic.listQueues(context.groupId()).stream()
          .filter(queue -> successors.awaitsPredecessors(subscription, queue.queueId()))
          .forEach(
              queue ->
                  unfinishedByQueue.put(queue, new LinkedHashSet<>(topic.listPredecessors(queue))));
    }

    void sendRequests(NodeRequestSender sender) {
      unfinishedByQueue.values().stream()
          .flatMap(Set::stream)
          .distinct()
          .collect(Collectors.groupingBy(QueueMetadata::groupId, TreeMap::new, Collectors.toList()))
          .values()
          .stream()
          .flatMap(
              queues ->
                  queues.stream()
                      .gather(Gatherers.windowFixed(DescribeHandoverRequest.MAX_QUEUE_COUNT)))
          .forEach(batch -> sendBatch(sender, batch));
    }

    /** Asks every replica, since only the leader answers. */
    private void sendBatch(NodeRequestSender sender, List<QueueMetadata> batch) {
      for (NodeMetadata node :
          state.getQueueTable().getMetadata().listGroupNodes(batch.getFirst().groupId())) {
        sender.sendRequest(
            node.nodeId(),
            FrameType.DESCRIBE_HANDOVER,
            new DescribeHandoverRequest(
                topic.layoutVersion(),
                id.consumerGroup(),
                batch.stream().map(QueueMetadata::queueId).toList()),
            new NodeRequestSender.Callback() {
              @Override
              public void onResponse(ByteBuf body) {
                applyStates(batch, DescribeHandoverResponse.decode(body).queues());
              }

              @Override
              public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                // The waiting consumer's next request causes another round.
              }
            });
      }
    }

    private void applyStates(List<QueueMetadata> batch, List<HandoverState> states) {
      Subscription subscription = directory.findSubscription(id);
      if (subscription == null || !rounds.contains(this) || !context.log().isLeader()) {
        return;
      }
      Set<QueueMetadata> finished =
          IntStream.range(0, batch.size())
              .filter(index -> states.get(index).isComplete())
              .mapToObj(batch::get)
              .collect(Collectors.toSet());
      Map<Long, List<Integer>> queueIdsByOwner = new TreeMap<>();
      List<Integer> unownedQueueIds = new ArrayList<>();
      unfinishedByQueue.forEach(
          (queue, unfinished) -> {
            int queueId = queue.queueId();
            unfinished.removeIf(finished::contains);
            if (unfinished.isEmpty()
                && completeQueueIds.add(queueId)
                && subscription.getQueues().equals(directory.findTopicOfQueue(queueId))) {
              Member owner = subscription.getOwnership().findOwner(directory.getSlot(queueId));
              if (owner == null) {
                unownedQueueIds.add(queueId);
              } else {
                queueIdsByOwner
                    .computeIfAbsent(owner.getMembershipId(), _ -> new ArrayList<>())
                    .add(queueId);
              }
            }
          });
      if (!unownedQueueIds.isEmpty()
          && state.getQueueTable().getMetadata().getShards().isEnabled()) {
        new OldMemberGuard.Completion(id, subscriptionVersion, unownedQueueIds)
            .proposeTo(context.proposer());
      }
      queueIdsByOwner.forEach(
          (membershipId, queueIds) ->
              context
                  .proposer()
                  .proposeCommand(
                      CommandType.COMPLETE_HANDOVERS,
                      new CompleteHandoversRequest(
                          membershipId,
                          versionsByMembershipId.getOrDefault(membershipId, 0),
                          queueIds)));
    }
  }
}
