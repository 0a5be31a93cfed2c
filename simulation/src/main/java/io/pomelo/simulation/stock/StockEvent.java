package io.pomelo.simulation.stock;

/** The situations of stock clients that a sweep counts. */
public enum StockEvent {
  CONNECTORS_STARTED,
  /** A timer or half message has been acknowledged. */
  TRACKED_SEND_ACKNOWLEDGED,
  SEND_REPEATED,
  SEND_REFUSED,
  ATTEMPT_REFUSED,
  MESSAGE_DUPLICATED,
  RECALL_SUCCEEDED,
  /** The call had stored more than one timer. */
  RECALL_CANCELLED_COPY,
  RECALL_FAILED,
  CHECK_ANSWERED
}
