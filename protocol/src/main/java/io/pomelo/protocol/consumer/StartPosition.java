package io.pomelo.protocol.consumer;

/** Where a new subscription begins. An existing subscription ignores it. */
public enum StartPosition {
  /** The oldest retained message. */
  EARLIEST,
  /** The first message that becomes visible after the subscription is created. */
  LATEST
}
