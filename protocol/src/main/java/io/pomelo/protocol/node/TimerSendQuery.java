package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The body of CONFIRM_TIMER_SEND. The response is a boolean: whether a Remoting client may have got
 * this node's acknowledgement of a timer with that unique key.
 *
 * @param ageMs the time since the client generated the key
 */
public record TimerSendQuery(long uniqueKeyHash, long ageMs) implements Encodable {
  public static TimerSendQuery decode(ByteBuf source) {
    return new TimerSendQuery(source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(uniqueKeyHash).writeLong(ageMs);
  }
}
