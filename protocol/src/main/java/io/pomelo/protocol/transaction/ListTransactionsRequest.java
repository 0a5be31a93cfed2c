package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * Asks the leader for a {@link TransactionList} of the open transactions after {@code
 * afterPosition}, in log order. The leader chooses the page size; an empty page is the last.
 */
public record ListTransactionsRequest(long afterPosition) implements Encodable {
  public static ListTransactionsRequest decode(ByteBuf source) {
    return new ListTransactionsRequest(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(afterPosition);
  }
}
