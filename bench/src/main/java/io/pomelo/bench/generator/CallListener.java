package io.pomelo.bench.generator;

/**
 * Observes each message of a run, on the client's threads. Start times are {@link System#nanoTime}
 * just before the client call.
 */
public interface CallListener {
  default void onSendCompleted(long startNanos, boolean acknowledged) {}

  /** Called for each group's first delivery of an event that waits for no timer or check. */
  default void onEventDelivered(long startNanos) {}
}
