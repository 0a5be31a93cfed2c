package io.pomelo.client;

/** Thrown by a {@link MessageHandler} to close its consumer without acknowledging the message. */
public final class StopConsumingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StopConsumingException(String reason) {
    super(reason);
  }
}
