package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.fetch.Refetcher;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.source.TopicSet;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.metadata.QueueMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Describes the hung calls under one membership's key leases, so that an operator can end them. */
final class LeasedCallReporter {
  private final int groupId;
  private final HeldLeases leases;
  private final TopicSet topics;
  private final Refetcher refetcher;

  /** A message that has moved here has another position than where its call began. */
  private final Map<KeyFifo, Long> positionsByFifo = new HashMap<>();

  LeasedCallReporter(int groupId, HeldLeases leases, TopicSet topics, Refetcher refetcher) {
    this.groupId = groupId;
    this.leases = leases;
    this.topics = topics;
    this.refetcher = refetcher;
  }

  /** Returns the messages by topic id. A call is listed once its message has been found. */
  Map<Integer, List<BlockingMessage>> listMessages() {
    List<KeyFifo> fifos = leases.listRunningFifos();
    positionsByFifo.keySet().retainAll(Set.copyOf(fifos));
    Map<Integer, List<BlockingMessage>> messagesByTopicId = new TreeMap<>();
    for (KeyFifo fifo : fifos) {
      KeyFifo.HungCall call = fifo.findHungCall();
      QueueMetadata queue = call == null ? null : findQueue(fifo.getQueue(), call.message());
      if (call == null || queue == null) {
        continue;
      }
      long offset = call.message().getOffset();
      Long position =
          fifo.getQueue().getAssignmentId().groupId() == groupId
              ? Long.valueOf(call.message().getPosition())
              : positionsByFifo.get(fifo);
      if (position == null) {
        refetcher.findPosition(queue.queueId(), offset, found -> positionsByFifo.put(fifo, found));
      } else {
        positionsByFifo.put(fifo, position);
        messagesByTopicId
            .computeIfAbsent(fifo.getQueue().getTopicId(), id -> new ArrayList<>())
            .add(
                new BlockingMessage(
                    queue.queueId(),
                    BlockingMessage.LEASE_EPOCH,
                    offset,
                    position,
                    call.message().getKey(),
                    call.failure()));
      }
    }
    return messagesByTopicId;
  }

  /** Ends the call of a listed message, which an operator has acknowledged. */
  void abandonCall(long position) {
    positionsByFifo.entrySet().stream()
        .filter(entry -> entry.getValue() == position && entry.getKey().isRunning())
        .map(entry -> Objects.requireNonNull(entry.getKey().findHungCall()))
        .toList()
        .forEach(call -> call.abandonment().run());
  }

  /** Returns the queue that has {@code message} now, if it is in this group. */
  private @Nullable QueueMetadata findQueue(OwnedQueue assigned, BufferedMessage message) {
    SubscribedTopic topic = topics.findTopic(assigned.getTopicId());
    long routingHash =
        message.getKeyHash() == KeyHash.NO_KEY
            ? assigned.getHashRange().start()
            : KeyHash.getRoutingHash(message.getKeyHash());
    return topic == null
        ? null
        : topic.metadata().listQueues(groupId).stream()
            .filter(queue -> queue.hashRange().contains(routingHash))
            .findFirst()
            .orElse(null);
  }
}
