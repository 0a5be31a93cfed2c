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
  /** Counted when the checker detects it. */
  VIOLATION;

  public static final List<CountMetric> FAILED_SENDS = List.of(REFUSED, UNKNOWN, UNSENT);
}
