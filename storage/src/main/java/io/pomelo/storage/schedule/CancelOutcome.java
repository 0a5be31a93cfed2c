package io.pomelo.storage.schedule;

/** What the cancellation of a timer achieved. */
public enum CancelOutcome {
  /** The timer never fires. */
  CANCELLED,
  /** The timer fired before its first cancellation. */
  ALREADY_FIRED,
  /** No such timer was scheduled, or its history has been deleted. */
  NOT_FOUND,
  /** The timer never fires if it exists, which could not be verified. */
  UNVERIFIED
}
