package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * Sets how many more checks of {@code producerGroup} the leader may push on this connection. The
 * response is empty. Credits end with the connection or the leadership.
 */
public record GrantCheckCreditsRequest(String producerGroup, int credits) implements Encodable {
  public GrantCheckCreditsRequest {
    Limits.checkName("producer group", producerGroup);
  }

  public static GrantCheckCreditsRequest decode(ByteBuf source) {
    return new GrantCheckCreditsRequest(Wire.readString(source), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, producerGroup);
    Wire.writeVarInt(target, credits);
  }
}
