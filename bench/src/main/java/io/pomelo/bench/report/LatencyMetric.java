package io.pomelo.bench.report;

/** The measured intervals. A sample belongs to the window in which its interval starts. */
public enum LatencyMetric {
  /** From the scheduled time to the acknowledgement of a send or a prepare call. */
  SEND_ACK,
  /** From the scheduled time, or a transaction's ledger commit, to a handler. */
  DELIVERY,
  /** The part of {@link #SEND_ACK} for plain sends, which wait for no timer or transaction. */
  EVENT_ACK,
  /** The part of {@link #DELIVERY} for plain sends. */
  EVENT_DELIVERY,
  /** From the acknowledgement of a plain send to a handler, for a random part of the sends. */
  ACK_TO_DELIVERY,
  /** Any delivery to a consumer group that has offline periods. */
  REPLAY_DELIVERY,
  /** {@link #DELIVERY} for unreported transactions and the messages that P2 holds behind them. */
  UNREPORTED_DELIVERY,
  /** From the due time to a handler. */
  TIMER_LATENESS,
  /** The same for the preloaded timers of a burst. */
  BURST_LATENESS,
  /** From the return of a shard's killed producers until none of their transactions is open. */
  RESOLUTION,
  /** The ledger's write and sync of one decision. */
  LEDGER_SYNC,
  /** Two consecutive TCP handshakes with a node on another machine. */
  TWO_ROUND_TRIPS,
  /**
   * From the scheduled time to the client call: the generator's own part of the other intervals.
   */
  SCHEDULE_DELAY;

  /** Returns the metric under which this one's samples of plain sends are stored. */
  LatencyMetric getEventMetric() {
    return switch (this) {
      case SEND_ACK -> EVENT_ACK;
      case DELIVERY -> EVENT_DELIVERY;
      default -> this;
    };
  }
}
