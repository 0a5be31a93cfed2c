package io.pomelo.client.consumer.source;

import io.pomelo.client.consumer.options.SubscribedTopic;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.queue.PrefetchBudget;

/** The part of a consumer that reads from one broker group. */
public interface MessageSource {
  /** Does the work that is due. Called every {@code ConsumerContext.POLL_INTERVAL} until closed. */
  void poll();

  /** Returns whether the start position in this broker group has been determined. */
  boolean hasStarted();

  TopicSet getTopics();

  OwnedQueues getQueues();

  PrefetchBudget getBudget();

  /**
   * Starts, continues or ends reading {@code topic}, according to its queues in this broker group.
   */
  void updateTopic(SubscribedTopic topic);

  /** Starts to close; later polls complete it. */
  void beginClose();

  boolean isClosed();
}
