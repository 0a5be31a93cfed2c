package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/**
 * The message was transmitted but not acknowledged. It may be delivered, though never after a
 * message of its key that the same producer sends later.
 */
public final class SendOutcomeUnknownException extends PomeloException {
  private static final long serialVersionUID = 1;

  public SendOutcomeUnknownException(ErrorCode errorCode, String message) {
    super(errorCode, message);
  }
}
