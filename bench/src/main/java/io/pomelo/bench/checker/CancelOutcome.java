package io.pomelo.bench.checker;

/** What a producer was told about the cancellation of a timer. */
public enum CancelOutcome {
  CANCELLED,
  NOT_CANCELLED,
  UNKNOWN
}
