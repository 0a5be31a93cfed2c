package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.record.GlobalRecordId;

/**
 * The id that the producer has received for an imported transaction. A list of these follows a page
 * of {@link FoundMessage}s that names any.
 *
 * @param position a {@link FoundMessage#transactionPosition} of the page
 */
public record MovedTransaction(long position, GlobalRecordId originalId) implements Encodable {
  public static MovedTransaction decode(ByteBuf source) {
    return new MovedTransaction(source.readLong(), GlobalRecordId.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    originalId.encode(target.writeLong(position));
  }
}
