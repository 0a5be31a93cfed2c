package io.pomelo.client.consumer.source;

import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.queue.Handover;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Connects a consumer's handovers to the pollers of their predecessors. Those pairs grow with the
 * square of the number of generations, so each poll connects only some, and the lease is renewed
 * meanwhile.
 */
final class HandoverScheduler {
  private static final int PREDECESSORS_PER_POLL = 16_384;

  private final ConsumerContext context;
  private final Function<QueueMetadata, Optional<OwnedQueue>> readerQueues;
  private final HeldKeys heldKeys = new HeldKeys();
  private final Map<Integer, PredecessorPoller> pollersByGroupId = new TreeMap<>();
  private final Deque<Handover> unconnectedHandovers = new ArrayDeque<>();

  /** By id, the topics whose new handovers need the held keys of all sealed queues. */
  private final Map<Integer, TopicMetadata> unwatchedTopics = new TreeMap<>();

  HandoverScheduler(
      ConsumerContext context, Function<QueueMetadata, Optional<OwnedQueue>> readerQueues) {
    this.context = context;
    this.readerQueues = readerQueues;
  }

  /** Makes {@code queue} wait for its predecessors, if it has any and the consumer is ordered. */
  void beginHandover(OwnedQueue queue, HandlerDispatcher dispatcher, Handover.Listener listener) {
    Ordering ordering = context.options().ordering();
    TopicMetadata topic = queue.getTopic().metadata();
    if (ordering == Ordering.NONE || !topic.hasPredecessors(queue.getMetadata())) {
      return;
    }
    Handover handover =
        new Handover(
            queue,
            key -> heldKeys.containsKey(topic.topicId(), key),
            context.options(),
            dispatcher,
            listener);
    queue.setHandover(handover);
    unconnectedHandovers.add(handover);
    if (ordering == Ordering.BY_QUEUE) {
      unwatchedTopics.put(topic.topicId(), topic);
    }
  }

  void poll() {
    int predecessorCount = 0;
    while (predecessorCount < PREDECESSORS_PER_POLL && !unconnectedHandovers.isEmpty()) {
      predecessorCount += connectHandover(unconnectedHandovers.remove());
    }
    if (unconnectedHandovers.isEmpty()) {
      unwatchedTopics.values().forEach(this::watchSealedQueues);
      unwatchedTopics.clear();
    }
    pollersByGroupId.values().forEach(PredecessorPoller::poll);
    pollersByGroupId.values().removeIf(PredecessorPoller::isIdle);
  }

  /** Returns the number of predecessors. */
  private int connectHandover(Handover handover) {
    OwnedQueue queue = handover.getQueue();
    if (queue.isStopped()) {
      return 0;
    }
    TopicMetadata topic = queue.getTopic().metadata();
    List<QueueMetadata> predecessors = topic.listPredecessors(queue.getMetadata());
    handover.setPredecessorCount(predecessors.size());
    predecessors.forEach(
        predecessor -> getPoller(predecessor).watchQueue(topic, predecessor, handover));
    return predecessors.size();
  }

  private void watchSealedQueues(TopicMetadata topic) {
    topic.listQueues().stream()
        .filter(QueueMetadata::isSealed)
        .forEach(queue -> getPoller(queue).watchQueue(topic, queue, null));
  }

  private PredecessorPoller getPoller(QueueMetadata queue) {
    return pollersByGroupId.computeIfAbsent(
        queue.groupId(),
        groupId ->
            new PredecessorPoller(
                context, groupId, readerQueues, heldKeys, this::finishPredecessor));
  }

  private void finishPredecessor(QueueMetadata predecessor, Handover handover) {
    PredecessorPoller poller = pollersByGroupId.get(predecessor.groupId());
    if (poller != null) {
      poller.finishQueue(predecessor, handover);
    }
  }
}
