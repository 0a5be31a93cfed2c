package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * Opens a session, or fences an existing one by raising its epoch. Once the fence is answered, no
 * batch with an older epoch is stored. Repeating the current epoch changes nothing.
 *
 * @param sessionId {@link #NEW_SESSION}, or the session to fence
 * @param producerGroup the group that answers checks of the session's transactions; empty if it
 *     sends none. A fence ignores it.
 */
public record OpenSessionRequest(long sessionId, int epoch, String producerGroup)
    implements Encodable {
  public static final long NEW_SESSION = 0;

  public OpenSessionRequest {
    if (!producerGroup.isEmpty()) {
      Limits.checkName("producer group", producerGroup);
    }
  }

  public static OpenSessionRequest decode(ByteBuf source) {
    return new OpenSessionRequest(source.readLong(), source.readInt(), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(sessionId).writeInt(epoch);
    Wire.writeString(target, producerGroup);
  }
}
