package io.pomelo.client.consumer.source;

import io.pomelo.client.cluster.Callback;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.Handover;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.PredecessorKeys;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeHandoverResponse;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

  /** Bounds the responses that the event loop processes before the next heartbeat. */
  private static final int MAX_REQUESTS_IN_FLIGHT = 2;

  /** A queue that is polled until it holds no key and no handover waits for it. */
  private static final class SealedQueue {
    final TopicMetadata topic;
    final QueueMetadata metadata;
    final List<Handover> handovers = new ArrayList<>();
    List<Integer> heldKeys = List.of();

    /** How many of the handovers began before the request in flight. */
    int requestedCount;

    SealedQueue(TopicMetadata topic, QueueMetadata metadata) {
      this.topic = topic;
      this.metadata = metadata;
    }
  }

  /** After a restore, a queue id may be in use again, but with another {@code openedVersion}. */
  private record QueueKey(int queueId, long openedVersion) {
    QueueKey(QueueMetadata queue) {
      this(queue.queueId(), queue.openedVersion());
    }
  }

  private final ConsumerContext context;
  private final int groupId;
  private final Function<QueueMetadata, Optional<OwnedQueue>> readerQueues;
  private final HeldKeys heldKeys;

  /** Calls {@link #finishQueue} at the poller of the queue's group. */
  private final BiConsumer<QueueMetadata, Handover> finishListener;

  private final Map<QueueKey, SealedQueue> queuesByKey = new LinkedHashMap<>();

  /** The rest of the current round. */
  private final List<SealedQueue> unrequestedQueues = new ArrayList<>();

  private final Deadline nextRound;
  private long intervalMs;
  private int requestCount;

  PredecessorPoller(
      ConsumerContext context,
      int groupId,
      Function<QueueMetadata, Optional<OwnedQueue>> readerQueues,
      HeldKeys heldKeys,
      BiConsumer<QueueMetadata, Handover> finishListener) {
    this.context = context;
    this.groupId = groupId;
    this.readerQueues = readerQueues;
    this.heldKeys = heldKeys;
    this.finishListener = finishListener;
    nextRound = new Deadline(context.getClock());
  }

  /**
   * Polls the held keys of {@code queue}, and reports all its keys to {@code handover} if there is
   * one.
   */
  void watchQueue(TopicMetadata topic, QueueMetadata queue, @Nullable Handover handover) {
    SealedQueue watched =
        queuesByKey.computeIfAbsent(new QueueKey(queue), key -> new SealedQueue(topic, queue));
    if (handover != null) {
      watched.handovers.add(handover);
    }
    intervalMs = 0;
    nextRound.setAfter(Duration.ZERO);
  }

  /** Ends the wait of {@code handover} for {@code queue}, if it has one, without a request. */
  void finishQueue(QueueMetadata queue, Handover handover) {
    SealedQueue watched = queuesByKey.get(new QueueKey(queue));
    if (watched == null || handover.getQueue().isStopped()) {
      return;
    }
    int index = watched.handovers.indexOf(handover);
    if (index >= 0) {
      watched.handovers.remove(index);
      if (index < watched.requestedCount) {
        watched.requestedCount--;
      }
      handover.updatePredecessor(watched.metadata.index(), PredecessorKeys.NONE);
    }
  }

  boolean isIdle() {
    return queuesByKey.isEmpty();
  }

  void poll() {
    if (requestCount > 0 || !nextRound.hasPassed()) {
      return;
    }
    intervalMs = Math.min(MAX_INTERVAL_MS, intervalMs + INTERVAL_STEP_MS);
    nextRound.setAfter(Duration.ofMillis(intervalMs));
    unrequestedQueues.addAll(queuesByKey.values());
    // The broker lists keys until a limit is reached, so the same queues must not always come last.
    Collections.shuffle(unrequestedQueues, new Random(context.getRuntime().getRandom().nextLong()));
    continueRound();
  }

  private void continueRound() {
    ClusterMetadata metadata = context.cluster().getMetadataCache().getMetadata();
    while (requestCount < MAX_REQUESTS_IN_FLIGHT && !unrequestedQueues.isEmpty()) {
      List<SealedQueue> queues = new ArrayList<>();
      while (queues.size() < DescribeHandoverRequest.MAX_QUEUE_COUNT
          && !unrequestedQueues.isEmpty()) {
        SealedQueue queue = unrequestedQueues.remove(unrequestedQueues.size() - 1);
        queue.handovers.removeIf(handover -> handover.getQueue().isStopped());
        queue.requestedCount = queue.handovers.size();
        if (isRemoved(queue, metadata)) {
          updateHeldKeys(queue, List.of());
          updateHandovers(queue, PredecessorKeys.NONE);
        } else {
          queues.add(queue);
        }
      }
      if (!queues.isEmpty()) {
        sendRequest(queues);
      }
    }
  }

  /** The group of a removed queue may be gone too. */
  private boolean isRemoved(SealedQueue queue, ClusterMetadata metadata) {
    TopicMetadata topic = metadata.findTopic(queue.topic.name());
    return topic == null || topic.findQueue(groupId, queue.metadata.queueId()) == null;
  }

  private void sendRequest(List<SealedQueue> queues) {
    Set<Integer> timerKeys = new HashSet<>();
    for (SealedQueue queue : queues) {
      queue.handovers.forEach(
          handover -> handover.collectTimerKeys(queue.metadata.index(), timerKeys));
    }
    DescribeHandoverRequest request =
        new DescribeHandoverRequest(
            queues.stream().mapToLong(queue -> queue.topic.layoutVersion()).max().orElseThrow(),
            context.options().consumerGroup(),
            queues.stream().map(queue -> queue.metadata.queueId()).toList(),
            timerKeys.stream().limit(DescribeHandoverRequest.MAX_TIMER_KEYS).toList());
    requestCount++;
    context
        .cluster()
        .getGroupLeader(groupId)
        .sendRequest(
            HandoverQuery.createCall(request),
            context.cluster().getRequestTimeout(),
            Callback.of(
                response -> {
                  applyResponse(queues, response);
                  requestCount--;
                  continueRound();
                },
                failure -> {
                  requestCount--;
                  unrequestedQueues.clear();
                }));
  }

  private void applyResponse(List<SealedQueue> queues, DescribeHandoverResponse response) {
    for (int index = 0; index < queues.size(); index++) {
      updateHeldKeys(queues.get(index), response.queues().get(index).heldKeys());
    }
    Set<Integer> handedOverQueueIds = Set.copyOf(response.handedOverQueueIds());
    for (int index = 0; index < queues.size(); index++) {
      SealedQueue queue = queues.get(index);
      if (queue.requestedCount > 0 && handedOverQueueIds.contains(queue.metadata.queueId())) {
        List<Handover> requested = queue.handovers.subList(0, queue.requestedCount);
        for (QueueMetadata older :
            HandoverQuery.listRemotePredecessors(queue.topic, queue.metadata)) {
          requested.forEach(handover -> finishListener.accept(older, handover));
        }
      }
      HandoverState state = response.queues().get(index);
      updateHandovers(
          queue,
          context.options().isReader()
              ? PredecessorKeys.forReader(
                  state,
                  readerQueues.apply(queue.metadata).orElse(null),
                  context.options().ordering())
              : PredecessorKeys.forSubscription(state, response.getTimerFreeKeys(index)));
    }
  }

  private void updateHeldKeys(SealedQueue queue, List<Integer> keys) {
    heldKeys.replaceKeys(queue.topic.topicId(), queue.heldKeys, keys);
    queue.heldKeys = keys;
  }

  /** {@code keys} is null while the queue has a backlog. */
  private void updateHandovers(SealedQueue queue, @Nullable PredecessorKeys keys) {
    if (keys != null) {
      List<Handover> requested = queue.handovers.subList(0, queue.requestedCount);
      for (Handover handover : requested) {
        if (!handover.getQueue().isStopped()) {
          handover.updatePredecessor(queue.metadata.index(), keys);
        }
      }
      if (keys.isEmpty()) {
        requested.clear();
      }
    }
    if (queue.handovers.isEmpty() && queue.heldKeys.isEmpty()) {
      queuesByKey.remove(new QueueKey(queue.metadata));
    }
  }
}
