package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** Records that the topic {@code name} was deleted in metadata version {@code version}. */
public record TopicTombstone(String name, long version) implements Encodable {
  public static TopicTombstone decode(ByteBuf source) {
    return new TopicTombstone(Wire.readString(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, name);
    Wire.writeVarLong(target, version);
  }
}
