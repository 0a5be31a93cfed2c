package io.pomelo.client.consumer.source;

import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import java.util.List;

/** The part of a consumer that reads from one broker group. */
public interface MessageSource {
  /** Does the work that is due. Called every {@code ConsumerContext.POLL_INTERVAL} until closed. */
  void poll();

  /** Returns whether the start position in this broker group has been determined. */
  boolean hasStarted();

  /**
   * Returns whether the start has covered queues of an application topic. A join creates no
   * subscription to it in a group that has none, such as the target of a pending move.
   */
  default boolean hasSubscribed() {
    return hasStarted();
  }

  TopicSet getTopics();

  OwnedQueues getQueues();

  HandlerDispatcher getDispatcher();

  /**
   * Starts, continues or ends reading {@code topic}, according to its queues in this broker group.
   */
  void updateTopic(SubscribedTopic topic);

  /**
   * Follows {@link #updateTopic} in all sources, whose queues before it were {@code
   * previousQueues}.
   */
  default void continueQueues(SubscribedTopic topic, List<OwnedQueue> previousQueues) {}

  /** Starts to close; later polls complete it. */
  void beginClose();

  boolean isClosed();
}
