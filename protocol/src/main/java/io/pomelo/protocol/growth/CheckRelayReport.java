package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Tells whether a draining group must stay to relay checks. A producer of release 0.3.0 accepts
 * those of a moved transaction only from the group that has prepared it.
 *
 * @param mayHaveOldProducer whether such a producer may be asking this group for checks
 * @param originGroupIds the draining groups that have prepared a transaction that is open here
 */
public record CheckRelayReport(boolean mayHaveOldProducer, List<Integer> originGroupIds)
    implements Encodable {
  public static final CheckRelayReport EMPTY = new CheckRelayReport(false, List.of());

  public static CheckRelayReport decode(ByteBuf source) {
    return new CheckRelayReport(source.readBoolean(), Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(mayHaveOldProducer), originGroupIds, Wire::writeVarInt);
  }
}
