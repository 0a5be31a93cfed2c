package io.pomelo.protocol.inspection;

/** How far a stored message is on its way to consumers. */
public enum MessageState {
  /** Its transaction has no decision. */
  HALF,
  /** An earlier message with its topic and key is half. */
  WAITING,
  /** Its timer has not fired. */
  SCHEDULED,
  /** Its timer was cancelled. It is removed at its due time, or earlier to free space. */
  CANCELLED,
  /** It is in its queue. */
  VISIBLE
}
