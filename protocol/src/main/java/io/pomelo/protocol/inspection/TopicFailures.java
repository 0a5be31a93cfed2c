package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The keys of one topic that are blocked at one member.
 *
 * @param messages those of the keys that have been blocked longest
 */
public record TopicFailures(int topicId, int blockedKeyCount, List<BlockingMessage> messages)
    implements Encodable {
  public static TopicFailures decode(ByteBuf source) {
    return new TopicFailures(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readList(source, ReportFailuresRequest.MAX_MESSAGES, BlockingMessage::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeVarInt(target, blockedKeyCount);
    Wire.writeList(target, messages);
  }
}
