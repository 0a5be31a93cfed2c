package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/** A transaction's messages route to different broker groups. None of them is stored. */
public final class CrossGroupTransactionException extends PomeloException {
  private static final long serialVersionUID = 1;

  public CrossGroupTransactionException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }
}
