package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The body of a command that removes all events of buckets whose timers have lost their queues. */
public record ClearCommand(List<Target> targets) implements Encodable {
  /** A bucket, which is cleared only if its schedule queue still ends at {@code endOffset}. */
  public record Target(long startMs, int queueId, long endOffset) implements Encodable {
    static Target decode(ByteBuf source) {
      return new Target(source.readLong(), source.readInt(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(startMs).writeInt(queueId).writeLong(endOffset);
    }
  }

  public static ClearCommand decode(ByteBuf source) {
    return new ClearCommand(Wire.readList(source, Target::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, targets);
  }
}
