package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/** The transaction already has the opposite decision, which is final. */
public final class TransactionConflictException extends PomeloException {
  private static final long serialVersionUID = 1;

  public TransactionConflictException(String message) {
    super(ErrorCode.TRANSACTION_CONFLICT, message);
  }
}
