package io.pomelo.client;

/** The state of a transaction in the producer's own database. */
public enum TransactionState {
  COMMITTED,
  ROLLED_BACK,
  /** Not known yet. The broker asks again later. */
  UNKNOWN
}
