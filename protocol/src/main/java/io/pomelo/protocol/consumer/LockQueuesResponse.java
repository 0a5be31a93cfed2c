package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The queues that a {@link LockQueuesRequest} has locked or released.
 *
 * @param subscriptionVersion increases with each reset; {@link #NO_VERSION} below format version 3
 */
public record LockQueuesResponse(List<Integer> queueIds, long subscriptionVersion)
    implements Encodable {
  public static final long NO_VERSION = -1;

  public static LockQueuesResponse decode(ByteBuf source) {
    return new LockQueuesResponse(
        Wire.readList(source, Wire::readVarInt),
        source.isReadable() ? source.readLong() : NO_VERSION);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queueIds, Wire::writeVarInt);
    target.writeLong(subscriptionVersion);
  }
}
