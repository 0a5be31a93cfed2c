package io.pomelo.client.consumer;

/** The part of a consumer that reads from one broker group. */
interface MessageSource {
  /** Does the work that is due. Called every {@link DefaultConsumer#POLL_INTERVAL} until closed. */
  void poll();

  /** Returns whether the start position in this broker group has been determined. */
  boolean hasStarted();

  /** Returns whether any of the application's topics in this broker group still exists. */
  boolean hasTopics();

  /** Any thread may call this. */
  int getQueueCount();

  /** Starts to close; later polls complete it. */
  void beginClose();

  boolean isClosed();
}
