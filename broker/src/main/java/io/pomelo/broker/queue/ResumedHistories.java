package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.history.RetainedHistory;
import java.util.List;

/**
 * What other groups store of the queues whose moves to this group it has lost.
 *
 * @param queues those that this group still owns
 * @param relays those that it has handed over again, and whose owners read through it
 */
public record ResumedHistories(List<Queue> queues, List<Relay> relays) implements Encodable {
  /** {@code history} becomes the remote prefix of {@code queueId}. */
  public record Queue(int queueId, RetainedHistory history) implements Encodable {
    static Queue decode(ByteBuf source) {
      return new Queue(source.readInt(), RetainedHistory.decode(source));
    }

    @Override
    public void encode(ByteBuf target) {
      history.encode(target.writeInt(queueId));
    }
  }

  /** {@code queueIndex} is the first of the owner's queues with hashes of {@code history}. */
  public record Relay(int ownerGroupId, int queueIndex, RetainedHistory history)
      implements Encodable {
    static Relay decode(ByteBuf source) {
      return new Relay(source.readInt(), source.readInt(), RetainedHistory.decode(source));
    }

    @Override
    public void encode(ByteBuf target) {
      history.encode(target.writeInt(ownerGroupId).writeInt(queueIndex));
    }
  }

  static ResumedHistories decode(ByteBuf source) {
    return new ResumedHistories(
        Wire.readList(source, Queue::decode), Wire.readList(source, Relay::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queues);
    Wire.writeList(target, relays);
  }
}
