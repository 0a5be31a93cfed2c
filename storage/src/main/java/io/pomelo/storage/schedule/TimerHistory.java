package io.pomelo.storage.schedule;

/** What a bucket's events say of one timer. */
public record TimerHistory(StoredTimer timer, State state) {
  /** The first cancellation or firing after a timer's scheduling decides its state. */
  public enum State {
    PENDING,
    CANCELLED,
    /** Firing has passed it. It was published only if its queue existed then. */
    FIRED
  }
}
