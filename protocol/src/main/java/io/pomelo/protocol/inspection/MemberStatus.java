package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * One member of a subscription.
 *
 * @param address of the connection of its last heartbeat; empty before the first at this leader
 */
public record MemberStatus(long memberId, String address, TopicFailures failures)
    implements Encodable {
  public static MemberStatus decode(ByteBuf source) {
    return new MemberStatus(
        source.readLong(), Wire.readString(source), TopicFailures.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(memberId);
    Wire.writeString(target, address);
    failures.encode(target);
  }
}
