package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/**
 * The limits that each node applies to all connections of one credential together.
 *
 * @param messagesPerSecond sent messages
 * @param bytesPerSecond sent bytes
 * @param requestsPerSecond requests other than sends
 */
public record Quotas(
    long messagesPerSecond, long bytesPerSecond, long requestsPerSecond, long connectionCount)
    implements Encodable {
  public static final long NO_LIMIT = 0;

  /** In a change, keeps the credential's current value. */
  public static final long UNCHANGED = -1;

  public static final Quotas NONE = new Quotas(NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT);

  public Quotas {
    for (long value :
        new long[] {messagesPerSecond, bytesPerSecond, requestsPerSecond, connectionCount}) {
      if (value < UNCHANGED) {
        throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "quota " + value + " is negative");
      }
    }
  }

  public static Quotas decode(ByteBuf source) {
    return new Quotas(source.readLong(), source.readLong(), source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(messagesPerSecond).writeLong(bytesPerSecond);
    target.writeLong(requestsPerSecond).writeLong(connectionCount);
  }

  /** Returns these quotas with each value of {@code change} that is not {@link #UNCHANGED}. */
  public Quotas applyChange(Quotas change) {
    return new Quotas(
        selectValue(messagesPerSecond, change.messagesPerSecond),
        selectValue(bytesPerSecond, change.bytesPerSecond),
        selectValue(requestsPerSecond, change.requestsPerSecond),
        selectValue(connectionCount, change.connectionCount));
  }

  private static long selectValue(long current, long changed) {
    return changed == UNCHANGED ? current : changed;
  }
}
