package io.pomelo.bench.checker;

/** The ways in which a history can break a promise. */
public enum ViolationType {
  /** A saved message did not reach a consumer group. */
  LOST("P1"),
  REFUSED_BUT_DELIVERED("P1"),
  /** The body, topic or key differs from what was sent. */
  CORRUPT("P1"),
  /** The body is well-formed, but this run did not send it. */
  UNKNOWN_MESSAGE("P1"),
  /** One message is at two offsets. */
  STORED_TWICE("P1"),
  /** Two messages are at one offset. */
  OFFSET_REUSED("P1"),
  REORDERED("P2"),
  /** A later message of the key was delivered, and this one was omitted. */
  SKIPPED("P2"),
  UNCOMMITTED_DELIVERED("P3"),
  ROLLED_BACK_DELIVERED("P3"),
  COMMITTED_NOT_DELIVERED("P3"),
  /** The broker holds the opposite of the ledger's decision. */
  DECISION_CONFLICT("P3"),
  EARLY("P4"),
  LATE("P4"),
  CANCELLED_BUT_DELIVERED("P4");

  private final String promise;

  ViolationType(String promise) {
    this.promise = promise;
  }

  /** Returns the id of the broken promise, {@code P1} to {@code P4}. */
  public String getPromise() {
    return promise;
  }
}
