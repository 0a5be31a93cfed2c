package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A result of FIND_MESSAGES.
 *
 * @param offset {@link #NONE} unless the message is VISIBLE
 * @param transactionPosition the transaction that a HALF or WAITING message waits for, or {@link
 *     #NONE}
 * @param deliveries one for each subscription if the message is VISIBLE, up to {@link
 *     #MAX_DELIVERIES}
 * @param recordPrefix a {@link io.pomelo.protocol.record.MessageRecord}, without the end of a
 *     truncated body
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are neither compared nor shared.
public record FoundMessage(
    MessageState state,
    long position,
    long offset,
    long transactionPosition,
    List<GroupDelivery> deliveries,
    byte[] recordPrefix)
    implements Encodable {
  public static final long NONE = -1;
  public static final int MAX_DELIVERIES = 256;

  public static FoundMessage decode(ByteBuf source) {
    return new FoundMessage(
        EnumCodec.readConstant(source, MessageState.class),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, GroupDelivery::decode),
        Wire.readBytes(source));
  }

  @Override
  public void encode(ByteBuf target) {
    EnumCodec.writeConstant(target, state);
    target.writeLong(position).writeLong(offset).writeLong(transactionPosition);
    Wire.writeList(target, deliveries);
    Wire.writeBytes(target, recordPrefix);
  }
}
