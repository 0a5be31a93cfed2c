package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The body of CONFIRM_TIMER_SEND. The response is a boolean: whether a Remoting client may get, or
 * have got, an acknowledgement of a timer or half message with that unique key.
 *
 * @param ageMs the time from the key's generation to the born time of the asking attempt
 * @param attemptId distinguishes the asking attempt from the others that are pending
 * @param acknowledgedKeyHashes unless empty, the request only reports that these timers are about
 *     to be acknowledged, and the response is true
 */
public record TimerSendQuery(
    long uniqueKeyHash, long ageMs, long attemptId, List<Long> acknowledgedKeyHashes)
    implements Encodable {
  public static TimerSendQuery createReport(List<Long> acknowledgedKeyHashes) {
    return new TimerSendQuery(0, 0, 0, acknowledgedKeyHashes);
  }

  public static TimerSendQuery decode(ByteBuf source) {
    return new TimerSendQuery(
        source.readLong(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, ByteBuf::readLong));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(uniqueKeyHash).writeLong(ageMs).writeLong(attemptId);
    Wire.writeList(target, acknowledgedKeyHashes, ByteBuf::writeLong);
  }
}
