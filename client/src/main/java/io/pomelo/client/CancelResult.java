package io.pomelo.client;

/** The final outcome of a delayed message whose cancellation was requested. */
public enum CancelResult {
  /** The message is never delivered. */
  CANCELLED,
  /** The message has entered its queue. */
  ALREADY_FIRED
}
