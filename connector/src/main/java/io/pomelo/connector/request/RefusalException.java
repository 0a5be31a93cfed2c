package io.pomelo.connector.request;

/** Refuses a request. Each connector translates the reason into a code of its protocol. */
public final class RefusalException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Reason {
    ILLEGAL_MESSAGE,
    ILLEGAL_OPERATION,
    INVALID_PARAMETER,
    /** The client may repeat the request. */
    UNAVAILABLE
  }

  private final Reason reason;

  public RefusalException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
