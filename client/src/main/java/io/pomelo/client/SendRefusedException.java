package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/** The message is not stored and will never be delivered, so sending it again adds no duplicate. */
public final class SendRefusedException extends PomeloException {
  private static final long serialVersionUID = 1;

  public SendRefusedException(ErrorCode errorCode, String message) {
    super(errorCode, message);
  }

  public SendRefusedException(PomeloException cause) {
    super(cause.getErrorCode(), cause.getMessage(), cause);
  }
}
