package io.pomelo.client.consumer.queue;

import java.util.concurrent.TimeUnit;

/**
 * The release of one revoked queue without key leases, which must not happen during a handler call:
 * the next owner would run that key concurrently.
 *
 * <p>The queue is paused, so that its calls end. While a call has outlasted the drain timeout, the
 * queue runs here instead, and only that call's key waits. The timeout doubles whenever such a call
 * returns, so a queue whose calls are all slow is released too.
 */
public final class Revocation {
  private static final long INITIAL_DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OwnedQueue queue;
  private long drainTimeoutNanos = INITIAL_DRAIN_TIMEOUT_NANOS;
  private boolean wasDraining;

  Revocation(OwnedQueue queue) {
    this.queue = queue;
  }

  public OwnedQueue getQueue() {
    return queue;
  }

  /** Pauses the queue at once, since the key's next call may take as long. */
  void onCallReturned(long durationNanos) {
    if (durationNanos >= drainTimeoutNanos) {
      drainTimeoutNanos *= 2;
      queue.setPaused(true);
    }
  }

  /** Pauses or resumes the queue, and returns whether that is a change. */
  public boolean updatePause(long longestCallNanos) {
    boolean isDraining = longestCallNanos < drainTimeoutNanos;
    boolean isChange = isDraining != wasDraining || isDraining == queue.isDispatchable();
    wasDraining = isDraining;
    queue.setPaused(isDraining);
    return isChange;
  }
}
