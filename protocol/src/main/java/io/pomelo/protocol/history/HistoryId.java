package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * Names a queue in the group that has handed it over. That group reuses {@code queueId}, so it does
 * not suffice.
 *
 * @param queueIndex the queue's number in its topic
 */
public record HistoryId(int topicId, int queueIndex, int queueId) implements Encodable {
  public static HistoryId decode(ByteBuf source) {
    return new HistoryId(Wire.readVarInt(source), Wire.readVarInt(source), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeVarInt(target, queueIndex);
    Wire.writeVarInt(target, queueId);
  }
}
