package io.pomelo.client;

import java.util.concurrent.CompletableFuture;

/** A running consumer or reader, started by a {@link ConsumerBuilder}. Thread-safe. */
public interface Consumer extends AutoCloseable {
  /** Returns the number of queues that this consumer owns, over all broker groups. */
  int getAssignedQueueCount();

  /**
   * Returns a future that completes when the consumer has stopped: normally after {@link #close} or
   * a {@link StopConsumingException}, and exceptionally after an error that no retry can resolve.
   */
  CompletableFuture<Void> getTermination();

  /**
   * Starts no further handler calls, waits for the running ones, commits progress and leaves the
   * group. Returns {@link #getTermination}. A handler may call this method; its message is
   * acknowledged when it returns. If calls are still running after {@link
   * ConsumerBuilder#closeTimeout}, the consumer leaves without them and terminates with TIMEOUT.
   *
   * <p>A queue cannot move while a call is running in it. If that lasts for 3 s, its other keys are
   * handled again until the call returns, unless a handler has closed the consumer. No call starts
   * after the termination.
   */
  CompletableFuture<Void> closeAsync();

  /**
   * Like {@link #closeAsync}, and waits for termination unless the caller is a handler of the same
   * client. A failure is logged, not thrown.
   */
  @Override
  void close();
}
