package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.consumer.ApplyTimeline;
import io.pomelo.protocol.consumer.StreamDelay;
import java.util.concurrent.TimeUnit;

/**
 * One client's backlog in one queue. A client has one pull of a queue in flight, so its rate falls
 * as the node takes longer to answer. The growth of its lag is the node's delay if the node takes
 * most of the time from one response to the next.
 */
final class PullCursor {
  // A client that asks for fewer messages than the default limits its own rate, unless the node
  // takes this long for a pull.
  private static final int DEFAULT_PULL_SIZE = 32;
  private static final long CONGESTED_SERVICE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A client's flow control alternates between fast pulls and pauses of 50 ms. */
  private static final double SHARE_PERIOD_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(200);

  private final StreamDelay delay = new StreamDelay();
  private long responseNanos;
  private long sampleNanos;
  private long newestRecordId;
  private long newestStoredAtMs;
  private long lagMs;
  private long highestOffset;

  /** The node's recent part of the time. */
  private double nodeShare = 0.5;

  PullCursor(long nowNanos) {
    responseNanos = nowNanos;
    sampleNanos = nowNanos;
  }

  long getDelayMs() {
    return delay.getDelayMs();
  }

  long getLagMs() {
    return lagMs;
  }

  /** Returns the monotonic time of the latest response. */
  long getResponseNanos() {
    return responseNanos;
  }

  void recordResponse(long nowNanos, long serviceNanos, int pullSize, long nextOffset) {
    double elapsedNanos = (double) Math.max(1, nowNanos - responseNanos);
    responseNanos = nowNanos;
    // A client that reads messages again causes its own lag.
    boolean isCounted =
        nextOffset > highestOffset
            && (pullSize >= DEFAULT_PULL_SIZE || serviceNanos >= CONGESTED_SERVICE_NANOS);
    highestOffset = Math.max(highestOffset, nextOffset);
    double share = isCounted ? Math.min(1, (double) serviceNanos / elapsedNanos) : 0;
    nodeShare += Math.min(1, elapsedNanos / SHARE_PERIOD_NANOS) * (share - nodeShare);
  }

  void recordMessage(long recordId, long storedAtMs) {
    newestRecordId = Math.max(newestRecordId, recordId);
    newestStoredAtMs = Math.max(newestStoredAtMs, storedAtMs);
  }

  /** Updates the lag and the delay, if there has been a response since the previous update. */
  void measureLag(long nowNanos, long wallTimeMs, ApplyTimeline timeline) {
    if (responseNanos - sampleNanos > 0) {
      // A message enters its queue after both its apply and its store time, which is a timer's due
      // time.
      lagMs = Math.clamp(wallTimeMs - newestStoredAtMs, 0, timeline.computeAgeMs(newestRecordId));
      delay.recordInterval(
          TimeUnit.NANOSECONDS.toMillis(nowNanos - sampleNanos), lagMs, false, nodeShare <= 0.5);
      sampleNanos = nowNanos;
    }
  }
}
