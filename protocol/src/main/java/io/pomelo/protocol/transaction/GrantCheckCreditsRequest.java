package io.pomelo.protocol.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * Sets how many more checks of {@code producerGroup} the leader may push on this connection. The
 * response is empty. Credits end with the connection or the leadership.
 *
 * @param readsOrigins whether the client takes a moved transaction's id from {@link
 *     TransactionList#origins}, which release 0.3.0 does not
 */
public record GrantCheckCreditsRequest(String producerGroup, int credits, boolean readsOrigins)
    implements Encodable {
  public GrantCheckCreditsRequest {
    Limits.checkName("producer group", producerGroup);
  }

  public GrantCheckCreditsRequest(String producerGroup, int credits) {
    this(producerGroup, credits, /* readsOrigins= */ true);
  }

  public static GrantCheckCreditsRequest decode(ByteBuf source) {
    return new GrantCheckCreditsRequest(
        Wire.readString(source),
        Wire.readVarInt(source),
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, producerGroup);
    Wire.writeVarInt(target, credits);
    target.writeBoolean(readsOrigins);
  }
}
