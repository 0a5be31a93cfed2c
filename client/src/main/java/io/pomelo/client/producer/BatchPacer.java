package io.pomelo.client.producer;

import io.pomelo.client.producer.BatchQueue.Demand;
import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;

/**
 * Decides whether a session transmits a batch that is not full, or lets it grow. Nothing waits
 * while no batch is in flight.
 *
 * <p>A leader paces its commits only while that costs no throughput, and then stores several
 * batches of one commit interval no sooner than one. So a partial batch then waits for the response
 * to its predecessor, but only for a little more than one interval, because the round trip may be
 * long. See journal/client-cost.md.
 */
final class BatchPacer {
  /**
   * Beyond this many batches in flight, only full ones are sent. That wait is what batches sends.
   */
  private static final int PARTIAL_BATCH_WINDOW = 4;

  /**
   * The same once batches hold this many sends. A request costs both ends as much as ten messages,
   * so a busy producer gains more from larger batches than from a shorter wait.
   */
  private static final int BUSY_BATCH_WINDOW = 2;

  private static final int BUSY_BATCH_SEND_COUNT = 3;

  private static final double MAX_WAIT_INTERVALS = 1.5;

  // A response that takes longer than this no longer holds back a partial batch, up to this many in
  // flight. Otherwise an overloaded leader's latency would count one and a half times.
  private static final long MAX_WINDOW_WAIT_NANOS = Duration.ofMillis(8).toNanos();
  private static final int MAX_PARTIAL_BATCH_COUNT = 16;

  private final ClientRuntime runtime;
  private final Runnable waitEndListener;
  private int partialBatchWindow = PARTIAL_BATCH_WINDOW;
  private long transmittedAtNanos;
  private long maxWaitNanos;
  private long roundTripNanos;
  private boolean isTimerScheduled;

  /** {@code waitEndListener} runs when a wait has ended that no response was expected to end. */
  BatchPacer(ClientRuntime runtime, Runnable waitEndListener) {
    this.runtime = runtime;
    this.waitEndListener = waitEndListener;
  }

  void recordTransmission(int sendCount, long nowNanos) {
    transmittedAtNanos = nowNanos;
    partialBatchWindow =
        sendCount >= BUSY_BATCH_SEND_COUNT ? BUSY_BATCH_WINDOW : PARTIAL_BATCH_WINDOW;
  }

  void recordResponse(long requestNanos, long commitIntervalNanos) {
    roundTripNanos = runtime.getClock().getMonotonicNanos() - requestNanos;
    maxWaitNanos = (long) (MAX_WAIT_INTERVALS * commitIntervalNanos);
  }

  /** Returns the kind of batch that may follow {@code inFlightCount} unanswered ones now. */
  Demand selectDemand(int inFlightCount, long nowNanos) {
    if (inFlightCount >= MAX_PARTIAL_BATCH_COUNT) {
      return Demand.FULL_BATCH;
    }
    long waitNanos = inFlightCount < partialBatchWindow ? maxWaitNanos : MAX_WINDOW_WAIT_NANOS;
    long remainingNanos = transmittedAtNanos + waitNanos - nowNanos;
    if (inFlightCount == 0 || remainingNanos <= 0) {
      return Demand.ANY_BATCH;
    }
    // A timer costs a wake-up, and after a short round trip the response is likely to precede it.
    if (roundTripNanos > waitNanos && !isTimerScheduled) {
      isTimerScheduled = true;
      runtime.schedule(
          Duration.ofNanos(remainingNanos),
          () -> {
            isTimerScheduled = false;
            waitEndListener.run();
          });
    }
    return Demand.FULL_BATCH;
  }
}
