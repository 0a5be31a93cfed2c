package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The response to DESCRIBE_GROWTH, whose request is empty.
 *
 * @param movingGroupIds the groups that have yet to hand shards to other groups
 * @param drainingGroupIds the groups that are being removed
 */
public record GrowthStatus(
    long metadataVersion,
    List<Integer> movingGroupIds,
    List<Integer> drainingGroupIds,
    long sealedQueueCount,
    List<GrowthWait> waits,
    List<MoveProgress> moves)
    implements Encodable {
  public GrowthStatus {
    waits = waits.stream().sorted(Comparator.comparing(wait -> !wait.hasOriginalCause())).toList();
  }

  public static GrowthStatus decode(ByteBuf source) {
    long metadataVersion = source.readLong();
    List<Integer> movingGroupIds = Wire.readList(source, Wire::readVarInt);
    List<Integer> drainingGroupIds = Wire.readList(source, Wire::readVarInt);
    long sealedQueueCount = source.readLong();
    List<GrowthWait> waits = new ArrayList<>(Wire.readList(source, GrowthWait::decode));
    if (source.isReadable()) {
      waits.addAll(Wire.readList(source, GrowthWait::decode));
    }
    return new GrowthStatus(
        metadataVersion,
        movingGroupIds,
        drainingGroupIds,
        sealedQueueCount,
        waits,
        source.isReadable() ? Wire.readList(source, MoveProgress::decode) : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(metadataVersion), movingGroupIds, Wire::writeVarInt);
    Wire.writeList(target, drainingGroupIds, Wire::writeVarInt);
    Wire.writeList(
        target.writeLong(sealedQueueCount),
        waits.stream().filter(GrowthWait::hasOriginalCause).toList());
    Wire.writeList(target, waits.stream().filter(wait -> !wait.hasOriginalCause()).toList());
    Wire.writeList(target, moves);
  }
}
