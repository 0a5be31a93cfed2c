package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import java.util.List;

/**
 * COMPLETE_HANDOVERS: records that a subscription has finished all predecessors of some queues, so
 * that their later owners do not depend on the predecessors' groups. The response is empty.
 *
 * @param knownVersion the member's assignment version; a queue that was granted after it is ignored
 */
public record CompleteHandoversRequest(long membershipId, int knownVersion, List<Integer> queueIds)
    implements Encodable {
  public static CompleteHandoversRequest decode(ByteBuf source) {
    return new CompleteHandoversRequest(
        source.readLong(),
        source.readInt(),
        Wire.readList(source, UpdateStreamRequest.MAX_QUEUE_COUNT, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(
        target.writeLong(membershipId).writeInt(knownVersion), queueIds, Wire::writeVarInt);
  }
}
