package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import java.util.List;

/** One result per decision, in order: NONE, TRANSACTION_CONFLICT or TRANSACTION_NOT_FOUND. */
public record DecideTransactionsResponse(List<ErrorCode> results) implements Encodable {
  public static DecideTransactionsResponse decode(ByteBuf source) {
    return new DecideTransactionsResponse(Wire.readList(source, Wire::readErrorCode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, results, Wire::writeErrorCode);
  }
}
