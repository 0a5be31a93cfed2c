package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The queues that a {@link LockQueuesRequest} has locked or released. */
public record LockQueuesResponse(List<Integer> queueIds) implements Encodable {
  public static LockQueuesResponse decode(ByteBuf source) {
    return new LockQueuesResponse(Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queueIds, Wire::writeVarInt);
  }
}
