package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to GET_KEY_USAGE, whose request is a topic id or {@link MessageFilter#ANY}: the
 * topics in which a broker group may have lookup keys that are not indexed.
 *
 * @param usingTopicIds the topics that have received such a key
 * @param untrackedTopicIds the topics that existed before the group began to track this
 */
public record KeyUsage(List<Integer> usingTopicIds, List<Integer> untrackedTopicIds)
    implements Encodable {
  public static KeyUsage decode(ByteBuf source) {
    return new KeyUsage(
        Wire.readList(source, Wire::readVarInt), Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, usingTopicIds, Wire::writeVarInt);
    Wire.writeList(target, untrackedTopicIds, Wire::writeVarInt);
  }
}
