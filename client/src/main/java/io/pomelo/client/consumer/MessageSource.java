package io.pomelo.client.consumer;

/** The part of a consumer that reads from one broker group. */
interface MessageSource {
  /** Does the work that is due. Called every {@link DefaultConsumer#POLL_INTERVAL} until closed. */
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
