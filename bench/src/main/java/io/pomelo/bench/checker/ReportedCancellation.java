package io.pomelo.bench.checker;

/** What a producer was told about the cancellation of a timer. */
public enum ReportedCancellation {
  CANCELLED,
  NOT_CANCELLED,
  UNKNOWN
}
