package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to DESCRIBE_GROWTH, whose request is empty.
 *
 * @param movingGroupIds the groups that have yet to hand hash ranges to other groups
 * @param drainingGroupIds the groups that are being removed
 */
public record GrowthStatus(
    long metadataVersion,
    List<Integer> movingGroupIds,
    List<Integer> drainingGroupIds,
    long sealedQueueCount,
    List<GrowthWait> waits)
    implements Encodable {
  public static GrowthStatus decode(ByteBuf source) {
    return new GrowthStatus(
        source.readLong(),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, Wire::readVarInt),
        source.readLong(),
        Wire.readList(source, GrowthWait::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(metadataVersion), movingGroupIds, Wire::writeVarInt);
    Wire.writeList(target, drainingGroupIds, Wire::writeVarInt);
    Wire.writeList(target.writeLong(sealedQueueCount), waits);
  }
}
