package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The body of a LIST_TRANSACTIONS response, and of a CHECK_TRANSACTIONS push. A push names one
 * producer group and spends one credit per transaction.
 */
public record TransactionList(List<TransactionDescription> transactions) implements Encodable {
  public static TransactionList decode(ByteBuf source) {
    return new TransactionList(Wire.readList(source, TransactionDescription::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, transactions);
  }
}
