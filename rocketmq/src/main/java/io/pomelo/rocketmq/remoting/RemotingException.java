package io.pomelo.rocketmq.remoting;

/** Refuses a request with a {@link ResponseCode}. */
public final class RemotingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int responseCode;

  public RemotingException(int responseCode, String message) {
    super(message, null, false, false);
    this.responseCode = responseCode;
  }

  public int getResponseCode() {
    return responseCode;
  }
}
