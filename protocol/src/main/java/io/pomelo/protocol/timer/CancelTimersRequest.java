package io.pomelo.protocol.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** Cancels delayed messages. It is idempotent and needs no session. */
public record CancelTimersRequest(List<Timer> timers) implements Encodable {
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

  public static CancelTimersRequest decode(ByteBuf source) {
    return new CancelTimersRequest(Wire.readList(source, MAX_TIMERS, Timer::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, timers);
  }
}
