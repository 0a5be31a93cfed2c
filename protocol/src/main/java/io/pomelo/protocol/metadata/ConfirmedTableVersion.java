package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The response to CONFIRM_SUBSCRIPTIONS, whose body is the cluster id.
 *
 * @param version that of the controller's {@link SubscriptionTable}, at some time after the request
 *     arrived
 * @param timeMs the controller's majority time then
 */
public record ConfirmedTableVersion(long version, long timeMs) implements Encodable {
  public static ConfirmedTableVersion decode(ByteBuf source) {
    return new ConfirmedTableVersion(source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(version).writeLong(timeMs);
  }
}
