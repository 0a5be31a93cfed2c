package io.pomelo.bench.report;

import java.util.List;

/** The counted events. */
public enum CountMetric {
  ACKNOWLEDGED,
  REFUSED,
  UNKNOWN,
  /** Messages that were scheduled but never sent, because the sends had fallen too far behind. */
  UNSENT,
  /** First deliveries, summed over the consumer groups. */
  DELIVERED,
  /** Order-keyed flow executions whose every message was acknowledged. */
  ORDER_COMPLETED,
  TRANSACTION_COMMITTED,
  TRANSACTION_ROLLED_BACK,
  TRANSACTION_UNREPORTED,
  CHECK_ANSWERED,
  TIMER_CANCELLED,
  REDELIVERED,
  /** Timers of the flows that could still arrive on time when the run ended. */
  TIMER_PENDING,
  /** Timers that the preload was to store. */
  TIMER_PLANNED,
  TIMER_PRELOADED,
  BURST_TIMER_PRELOADED,
  BYTE_EVICTED,
  /** Prepare calls that were in progress when their producer was killed. */
  TRANSACTION_INTERRUPTED,
  /** Transactions that were scheduled between the kill and the return of their producers. */
  TRANSACTION_SKIPPED,
  TRANSACTION_OPEN_AT_RETURN,
  /** Those of {@link #TRANSACTION_OPEN_AT_RETURN}, once all of a shard's are resolved. */
  TRANSACTION_RESOLVED,
  /** The {@link Progress#lag} at the end of a second. It adds up over shards, but not over time. */
  LAG,
  /** Counted when the checker detects it. */
  VIOLATION;

  public static final List<CountMetric> FAILED_SENDS = List.of(REFUSED, UNKNOWN, UNSENT);
}
