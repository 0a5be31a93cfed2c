package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The queues that a {@link LockQueuesRequest} has locked or released.
 *
 * @param subscriptionVersion increases with each reset; {@link #NO_VERSION} below format version 3
 * @param position the log position of the request; 0 below format version 3
 */
public record LockQueuesResponse(List<Integer> queueIds, long subscriptionVersion, long position)
    implements Encodable {
  public static final long NO_VERSION = -1;

  public static LockQueuesResponse decode(ByteBuf source) {
    return new LockQueuesResponse(
        Wire.readList(source, Wire::readVarInt),
        source.isReadable() ? source.readLong() : NO_VERSION,
        source.isReadable() ? source.readLong() : 0);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queueIds, Wire::writeVarInt);
    target.writeLong(subscriptionVersion).writeLong(position);
  }
}
