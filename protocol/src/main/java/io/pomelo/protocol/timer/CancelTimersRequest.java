package io.pomelo.protocol.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.security.NamePatterns;
import java.util.List;

/**
 * Cancels delayed messages. It is idempotent and needs no session.
 *
 * @param topics the topics whose timers the request may cancel. For a credential, the broker
 *     replaces them with those of its permissions.
 */
public record CancelTimersRequest(List<Timer> timers, NamePatterns topics) implements Encodable {
  public static final int MAX_TIMERS = 4096;

  /** The delayed message whose record is at {@code position} and due at {@code deliverAtMs}. */
  public record Timer(long position, long deliverAtMs) implements Encodable {
    static Timer decode(ByteBuf source) {
      return new Timer(source.readLong(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(position).writeLong(deliverAtMs);
    }
  }

  public CancelTimersRequest(List<Timer> timers) {
    this(timers, NamePatterns.ALL);
  }

  public static CancelTimersRequest decode(ByteBuf source) {
    return new CancelTimersRequest(
        Wire.readList(source, MAX_TIMERS, Timer::decode), NamePatterns.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, timers);
    topics.encode(target);
  }
}
