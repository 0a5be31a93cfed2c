package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.consumer.StreamDelay;

/**
 * One client's backlog in one queue. A client has one pull of a queue in flight, so its rate falls
 * as the node takes longer to answer. The growth of its lag is the node's delay if the node is
 * congested, and takes most of the time from one response to the next.
 */
final class PullCursor {
  /** A node that answers sooner is not congested, and fewer sends would hardly help the client. */
  private static final long MIN_SERVICE_TIME_MS = 5;

  private final StreamDelay delay = new StreamDelay();
  private long responseMs;

  PullCursor(long nowMs) {
    responseMs = nowMs;
  }

  long getDelayMs() {
    return delay.getDelayMs();
  }

  /** Returns the monotonic time of the latest response. */
  long getResponseMs() {
    return responseMs;
  }

  /** {@code lagMs} is the age of the response's newest message. */
  void recordResponse(long nowMs, long serviceTimeMs, long lagMs) {
    long elapsedMs = nowMs - responseMs;
    responseMs = nowMs;
    boolean isLimitedByConsumer =
        serviceTimeMs < MIN_SERVICE_TIME_MS || 2 * serviceTimeMs < elapsedMs;
    delay.recordInterval(elapsedMs, lagMs, false, isLimitedByConsumer);
  }
}
