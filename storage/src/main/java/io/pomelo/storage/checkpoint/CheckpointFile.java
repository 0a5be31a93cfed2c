package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** The first {@code length} bytes of a file, whose path is relative to the state directory. */
public record CheckpointFile(String relativePath, long length) implements Encodable {
  public static CheckpointFile decode(ByteBuf source) {
    return new CheckpointFile(Wire.readString(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, relativePath);
    Wire.writeVarLong(target, length);
  }
}
