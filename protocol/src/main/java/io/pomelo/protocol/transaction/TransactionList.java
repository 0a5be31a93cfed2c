package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The body of a LIST_TRANSACTIONS response, and of a CHECK_TRANSACTIONS push. A push names one
 * producer group and spends one credit per transaction.
 *
 * @param unreadablePositions the listed transactions whose key is empty because the leader cannot
 *     read their record. A broker before version 0.3 sends none
 */
public record TransactionList(
    List<TransactionDescription> transactions, List<Long> unreadablePositions)
    implements Encodable {
  public TransactionList(List<TransactionDescription> transactions) {
    this(transactions, List.of());
  }

  public static TransactionList decode(ByteBuf source) {
    return new TransactionList(
        Wire.readList(source, TransactionDescription::decode),
        source.isReadable() ? Wire.readList(source, ByteBuf::readLong) : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, transactions);
    if (!unreadablePositions.isEmpty()) {
      Wire.writeList(target, unreadablePositions, ByteBuf::writeLong);
    }
  }
}
