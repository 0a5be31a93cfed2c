package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * One consumer group's committed progress for one visible message.
 *
 * @param failure present while a member of the group retries the message in place
 */
public record GroupDelivery(
    String consumerGroup, boolean acknowledged, @Nullable HandlerFailure failure)
    implements Encodable {
  public static GroupDelivery decode(ByteBuf source) {
    return new GroupDelivery(
        Wire.readString(source),
        source.readBoolean(),
        source.readBoolean() ? HandlerFailure.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    target.writeBoolean(acknowledged).writeBoolean(failure != null);
    if (failure != null) {
      failure.encode(target);
    }
  }
}
