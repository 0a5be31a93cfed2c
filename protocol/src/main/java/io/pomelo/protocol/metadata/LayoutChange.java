package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The ranges of a topic that were opened or sealed after some version. Moving one group's ranges
 * thus takes a few bytes for each topic, however many groups the cluster has.
 */
public record LayoutChange(String topicName, long layoutVersion, List<QueueRange> ranges)
    implements Encodable {
  public static LayoutChange decode(ByteBuf source) {
    return new LayoutChange(
        Wire.readString(source),
        Wire.readVarLong(source),
        Wire.readList(source, QueueRange::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, topicName);
    Wire.writeVarLong(target, layoutVersion);
    Wire.writeList(target, ranges);
  }
}
