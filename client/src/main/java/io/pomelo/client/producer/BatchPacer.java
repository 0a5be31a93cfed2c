package io.pomelo.client.producer;

import io.pomelo.client.producer.BatchQueue.Demand;
import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;

/**
 * Decides whether a session transmits a batch that is not full, or lets it grow. Nothing waits
 * while no batch is in flight.
 *
 * <p>A request costs both ends as much as ten messages. So a session with several sends in each
 * round trip transmits about one batch in each. Whatever lacks capacity, in this process, the
 * network or the leader, lengthens the round trip and thereby the batches. See
 * journal/self-clocked-batching.md.
 *
 * <p>A leader paces its commits only while that costs no throughput, and then stores several
 * batches of one commit interval no sooner than one. So a partial batch of any session then waits
 * for the response to its predecessor, but only for a little more than one interval, because the
 * round trip may be long. See journal/client-cost.md.
 */
final class BatchPacer {
  /** Beyond this many batches in flight, only full ones are sent. */
  private static final int PARTIAL_BATCH_WINDOW = 4;

  /** Below this mean number of sends in flight, a wait adds latency and saves few requests. */
  private static final int MIN_BATCHED_SEND_COUNT = 3;

  private static final double SAMPLE_WEIGHT = 1.0 / 16;
  private static final double PEAK_DECAY_PER_BATCH = 1 - 1.0 / 256;

  private static final double MAX_WAIT_INTERVALS = 1.5;

  // A response that takes longer than this no longer holds back a partial batch, up to this many in
  // flight. Otherwise an overloaded leader's latency would count one and a half times.
  private static final long MAX_WINDOW_WAIT_NANOS = Duration.ofMillis(8).toNanos();
  private static final int MAX_PARTIAL_BATCH_COUNT = 16;

  // A congested path shows as round trips above the shortest one, and needs fewer packets. A busy
  // session then waits for this multiple of the excess instead. A distant leader causes none.
  private static final double WAIT_PER_QUEUEING_DELAY = 1.5;
  private static final long MAX_CONGESTED_WAIT_NANOS = Duration.ofMillis(25).toNanos();

  private final ClientRuntime runtime;
  private final Runnable waitEndListener;
  private long transmittedAtNanos;
  private long maxWaitNanos;
  private long roundTripNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private double meanQueueingNanos;
  private boolean isTimerScheduled;

  /** The mean number of sends in flight at a response, which is about a round trip's sends. */
  private double meanSendCount;

  /** The highest recent number of sends in flight. */
  private double peakSendCount;

  /** {@code waitEndListener} runs when a wait has ended that no response was expected to end. */
  BatchPacer(ClientRuntime runtime, Runnable waitEndListener) {
    this.runtime = runtime;
    this.waitEndListener = waitEndListener;
  }

  /** {@code inFlightSendCount} includes the transmitted batch. */
  void recordTransmission(int inFlightSendCount, long nowNanos) {
    transmittedAtNanos = nowNanos;
    peakSendCount = Math.max(inFlightSendCount, PEAK_DECAY_PER_BATCH * peakSendCount);
  }

  /** {@code inFlightSendCount} includes the answered batch. */
  void recordResponse(int inFlightSendCount, long requestNanos, long commitIntervalNanos) {
    roundTripNanos = runtime.getClock().getMonotonicNanos() - requestNanos;
    maxWaitNanos = (long) (MAX_WAIT_INTERVALS * commitIntervalNanos);
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    long queueingNanos = Math.min(roundTripNanos - minRoundTripNanos, MAX_CONGESTED_WAIT_NANOS);
    meanQueueingNanos += SAMPLE_WEIGHT * ((double) queueingNanos - meanQueueingNanos);
    // One burst, or the backlog after a stall, must not make later batches wait for as many sends.
    double sample = Math.min(inFlightSendCount, 2 * meanSendCount + PARTIAL_BATCH_WINDOW);
    meanSendCount += SAMPLE_WEIGHT * (sample - meanSendCount);
  }

  /** Returns whether a partial batch normally waits while another is in flight. */
  boolean isBatching() {
    return maxWaitNanos > 0 || meanSendCount >= MIN_BATCHED_SEND_COUNT;
  }

  /**
   * Returns the kind of batch that may now follow {@code inFlightCount} unanswered ones, which hold
   * {@code inFlightSendCount} sends.
   */
  Demand selectDemand(int inFlightCount, int inFlightSendCount, long nowNanos) {
    if (inFlightCount >= MAX_PARTIAL_BATCH_COUNT) {
      return Demand.FULL_BATCH;
    }
    long elapsedNanos = nowNanos - transmittedAtNanos;
    boolean waitsForLeader = elapsedNanos < maxWaitNanos;
    int minSendCount =
        waitsForLeader || inFlightCount >= PARTIAL_BATCH_WINDOW
            ? Demand.FULL_BATCH.minSendCount()
            : computeMinSendCount(inFlightSendCount);
    long waitNanos = waitsForLeader ? maxWaitNanos : computeWindowWaitNanos();
    if (inFlightCount == 0 || minSendCount <= 1 || elapsedNanos >= waitNanos) {
      return Demand.ANY_BATCH;
    }
    // A timer costs a wake-up, and after a short round trip the response is likely to precede it.
    if (roundTripNanos > waitNanos && !isTimerScheduled) {
      isTimerScheduled = true;
      runtime.schedule(
          Duration.ofNanos(waitNanos - elapsedNanos),
          () -> {
            isTimerScheduled = false;
            waitEndListener.run();
          });
    }
    return new Demand(minSendCount);
  }

  private long computeWindowWaitNanos() {
    long waitNanos = (long) (WAIT_PER_QUEUEING_DELAY * meanQueueingNanos);
    return Math.max(MAX_WINDOW_WAIT_NANOS, Math.min(waitNanos, MAX_CONGESTED_WAIT_NANOS));
  }

  private int computeMinSendCount(int inFlightSendCount) {
    if (meanSendCount < MIN_BATCHED_SEND_COUNT) {
      return 1;
    }
    // At the peak, all senders may be waiting for their responses, so that no further send comes.
    return (int)
        Math.min(Math.round(meanSendCount), (long) Math.ceil(peakSendCount) - inFlightSendCount);
  }
}
