package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;

/**
 * The body of GET_NODE_HEALTH; the response is a {@link NodeHealth}.
 *
 * @param formatVersion the highest {@link FormatVersion} whose causes and metrics the sender
 *     decodes
 */
public record NodeHealthRequest(int formatVersion) implements Encodable {
  public static NodeHealthRequest decode(ByteBuf source) {
    return new NodeHealthRequest(Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, formatVersion);
  }
}
