package io.pomelo.client.consumer;

import io.pomelo.client.cluster.Callback;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;

/**
 * Asks one broker group about the sealed queues that a consumer's handovers wait for. A response is
 * used only for handovers that began before its request, since a subscription may have been reset.
 */
final class PredecessorPoller {
  private static final long MAX_INTERVAL_MS = 500;

  /**
   * Each round is followed by a pause this much longer, so that a key that keeps failing costs
   * little.
   */
  private static final long INTERVAL_STEP_MS = 5;

  private record Waiter(QueueMetadata predecessor, Handover handover) {}

  private final ConsumerContext context;
  private final int groupId;
  private final Function<QueueMetadata, Optional<OwnedQueue>> readerQueues;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private final Deadline nextRound;
  private long intervalMs;
  private int requestCount;

  PredecessorPoller(
      ConsumerContext context,
      int groupId,
      Function<QueueMetadata, Optional<OwnedQueue>> readerQueues) {
    this.context = context;
    this.groupId = groupId;
    this.readerQueues = readerQueues;
    nextRound = new Deadline(context.getClock());
  }

  void addHandover(QueueMetadata predecessor, Handover handover) {
    waiters.add(new Waiter(predecessor, handover));
    intervalMs = 0;
    nextRound.setAfter(Duration.ZERO);
  }

  boolean isIdle() {
    return waiters.isEmpty();
  }

  void poll() {
    if (requestCount > 0 || !nextRound.hasPassed()) {
      return;
    }
    intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs + INTERVAL_STEP_MS);
    nextRound.setAfter(Duration.ofMillis(intervalMs));
    ClusterMetadata metadata = context.cluster().getMetadataCache().getMetadata();
    Map<Integer, List<Waiter>> waitersByQueueId = new LinkedHashMap<>();
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.handover().getQueue().isStopped() || isRemoved(waiter, metadata)) {
        updateWaiter(waiter, PredecessorKeys.NONE);
      } else {
        waitersByQueueId
            .computeIfAbsent(waiter.predecessor().queueId(), queueId -> new ArrayList<>())
            .add(waiter);
      }
    }
    // The broker lists keys until a limit is reached, so the same queues must not always come last.
    List<List<Waiter>> queues = new ArrayList<>(waitersByQueueId.values());
    Collections.shuffle(queues, new Random(context.getRuntime().getRandom().nextLong()));
    for (int start = 0; start < queues.size(); start += DescribeHandoverRequest.MAX_QUEUE_COUNT) {
      sendRequest(
          queues.subList(
              start, Math.min(queues.size(), start + DescribeHandoverRequest.MAX_QUEUE_COUNT)));
    }
  }

  /** The group of a removed queue may be gone too. */
  private boolean isRemoved(Waiter waiter, ClusterMetadata metadata) {
    TopicMetadata topic =
        metadata.findTopic(waiter.handover().getQueue().getTopic().metadata().name());
    return topic == null || topic.findQueue(groupId, waiter.predecessor().queueId()) == null;
  }

  private void sendRequest(List<List<Waiter>> queues) {
    long metadataVersion =
        queues.stream()
            .mapToLong(
                queueWaiters ->
                    queueWaiters.get(0).handover().getQueue().getMetadata().openedVersion())
            .max()
            .orElseThrow();
    List<Integer> queueIds =
        queues.stream().map(queueWaiters -> queueWaiters.get(0).predecessor().queueId()).toList();
    requestCount++;
    context
        .cluster()
        .getGroupLeader(groupId)
        .sendRequest(
            HandoverQuery.createCall(metadataVersion, context.options().consumerGroup(), queueIds),
            context.cluster().getRequestTimeout(),
            Callback.of(
                response -> {
                  requestCount--;
                  for (int index = 0; index < queues.size(); index++) {
                    applyState(queues.get(index), response.queues().get(index));
                  }
                },
                failure -> requestCount--));
  }

  private void applyState(List<Waiter> queueWaiters, HandoverState state) {
    PredecessorKeys keys =
        context.options().isReader()
            ? PredecessorKeys.forReader(
                state,
                readerQueues.apply(queueWaiters.get(0).predecessor()).orElse(null),
                context.options().ordering())
            : PredecessorKeys.forSubscription(state);
    if (keys != null) {
      queueWaiters.forEach(waiter -> updateWaiter(waiter, keys));
    }
  }

  private void updateWaiter(Waiter waiter, PredecessorKeys keys) {
    if (!waiter.handover().getQueue().isStopped()) {
      waiter.handover().updatePredecessor(waiter.predecessor().index(), keys);
    }
    if (keys.equals(PredecessorKeys.NONE)) {
      waiters.remove(waiter);
    }
  }
}
