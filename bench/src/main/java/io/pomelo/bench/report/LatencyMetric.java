package io.pomelo.bench.report;

/** The measured intervals. A sample belongs to the window in which its interval starts. */
public enum LatencyMetric {
  /** From the scheduled time to the acknowledgement of a send or a prepare call. */
  SEND_ACK,
  /** From the scheduled time, or a transaction's ledger commit, to a handler. */
  DELIVERY,
  /** The same for unreported transactions and the messages that P2 holds behind them. */
  UNREPORTED_DELIVERY,
  /** From the due time to a handler. */
  TIMER_LATENESS,
  /** The ledger's write and sync of one decision. */
  LEDGER_SYNC,
  /**
   * From the scheduled time to the client call: the generator's own part of the other intervals.
   */
  SCHEDULE_DELAY
}
