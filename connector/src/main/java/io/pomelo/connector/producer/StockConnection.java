package io.pomelo.connector.producer;

import java.util.concurrent.CompletableFuture;

/** The connection of a RocketMQ client, in either protocol. */
public interface StockConnection {
  boolean isOpen();

  void addCloseListener(Runnable listener);

  /**
   * Completes with true once the client has answered, and has thus read all earlier responses. It
   * never fails.
   */
  CompletableFuture<Boolean> sendProbe();

  /** Returns how many calls the client has given up without closing the connection. */
  long getCancellationCount();
}
