package io.pomelo.broker.consumer.delivery;

import java.util.concurrent.TimeUnit;

/**
 * Sets the time between two rounds over the streams. A frame costs both ends tens of microseconds
 * whatever it holds, so rounds wait during a steady flow of records: longer for more streams, and
 * while CPU time or packets are short. During such a shortage, many streams make them wait without
 * a flow too. See journal/delivery-path.md and journal/self-clocked-batching.md.
 */
final class RoundPacer {
  private static final long NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(150);

  /** A shorter interval would last until the next poll, which an idle replica delays far longer. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(18);

  /**
   * During a steady flow, a round starts with the first record that is published after this time.
   */
  private static final long FLOW_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(7);

  /** The round also waits this long for each stream with records, even at a pacing share of 0. */
  private static final long FLOW_NANOS_PER_STREAM = TimeUnit.MICROSECONDS.toNanos(250);

  /** Fewer streams would wait for less than a commit, which saves no frame. */
  private static final int MIN_FLOW_STREAM_COUNT = 5;

  private static final long MAX_FLOW_STREAM_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** A pacing share of 1 lengthens that wait by this part, to at most 20 ms. */
  private static final double PACED_STREAM_EXTENSION = 2.0 / 3;

  /** If there is none for this much longer, the senders may be waiting for the deliveries. */
  private static final long FLOW_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(11);

  /** After this many rounds of a flow without a timeout, one timeout counts as a stall. */
  private static final int MIN_ROUNDS_PER_STALL = 3;

  /** Such senders then lose one timeout in this long. */
  private static final long FLOW_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The deliveries of one period of that length that make a steady flow. */
  private static final int MIN_FLOW_RECORD_COUNT = 10_000;

  private double pacingShare;
  private long roundStartNanos;
  private long intervalNanos;
  private boolean isFrameFull;
  private boolean hasNewRecord;
  private boolean isFlowSteady;
  private long roundsSinceTimeout;
  private long periodStartNanos;
  private int periodRecordCount;

  RoundPacer(long nowNanos) {
    roundStartNanos = nowNanos;
    periodStartNanos = nowNanos;
  }

  void onRecordAdded() {
    hasNewRecord = true;
    periodRecordCount++;
  }

  /** Makes the next round due, because waiting would not let frames grow any further. */
  void onFrameFull() {
    isFrameFull = true;
  }

  /** See {@link io.pomelo.raft.machine.ReplicatedLog#getPacingShare}. */
  void setPacingShare(double share) {
    pacingShare = share;
  }

  /** Returns whether a round over {@code streamCount} streams starts now. */
  boolean tryStartRound(int streamCount, long nowNanos) {
    long elapsedNanos = nowNanos - roundStartNanos;
    long flowIntervalNanos = computeFlowIntervalNanos(streamCount);
    boolean isFlowDue = hasNewRecord && elapsedNanos >= flowIntervalNanos;
    hasNewRecord = false;
    boolean hasTimedOut =
        isFlowSteady
            && !isFlowDue
            && elapsedNanos >= flowIntervalNanos + FLOW_TIMEOUT_NANOS + intervalNanos;
    if (hasTimedOut && streamCount > 0) {
      recordTimeout(nowNanos);
    } else if (nowNanos - periodStartNanos >= FLOW_RETRY_NANOS) {
      startPeriod(periodRecordCount >= MIN_FLOW_RECORD_COUNT, nowNanos);
    }
    boolean waitsForFlow =
        isFlowSteady && !isFlowDue && !hasTimedOut && intervalNanos < flowIntervalNanos;
    if (!isFrameFull && (waitsForFlow || elapsedNanos < intervalNanos)) {
      return false;
    }
    roundsSinceTimeout += isFlowSteady && isFlowDue ? 1 : 0;
    isFrameFull = false;
    roundStartNanos = nowNanos;
    long streamNanos =
        (long)
            (pacingShare * (double) Math.min(streamCount * NANOS_PER_STREAM, MAX_INTERVAL_NANOS));
    intervalNanos = streamNanos < MIN_INTERVAL_NANOS ? 0 : streamNanos;
    return true;
  }

  private long computeFlowIntervalNanos(int streamCount) {
    long streamNanos =
        streamCount < MIN_FLOW_STREAM_COUNT
            ? 0
            : Math.min(streamCount * FLOW_NANOS_PER_STREAM, MAX_FLOW_STREAM_NANOS);
    return (long)
        Math.max(
            pacingShare * (double) FLOW_INTERVAL_NANOS,
            (1 + pacingShare * PACED_STREAM_EXTENSION) * (double) streamNanos);
  }

  private void recordTimeout(long nowNanos) {
    if (roundsSinceTimeout < MIN_ROUNDS_PER_STALL) {
      startPeriod(false, nowNanos);
    }
    roundsSinceTimeout = 0;
  }

  private void startPeriod(boolean isSteady, long nowNanos) {
    isFlowSteady = isSteady;
    periodStartNanos = nowNanos;
    periodRecordCount = 0;
  }
}
