package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The offsets that a queue shares with others through splits. A consumer that keeps its own offsets
 * derives its start in a new queue from them.
 *
 * @param parentIndex the index of the queue whose split opened this one, or {@link #NO_PARENT}
 * @param inheritedEndOffset the parent's end offset at that split, or 0
 * @param lastSplitOffset the queue's end offset when it was last split itself, or 0
 */
public record QueueAncestry(int parentIndex, long inheritedEndOffset, long lastSplitOffset)
    implements Encodable {
  public static final int NO_PARENT = -1;

  /** A queue that no split has opened or narrowed. */
  public static final QueueAncestry NONE = new QueueAncestry(NO_PARENT, 0, 0);

  public static QueueAncestry decode(ByteBuf source) {
    return new QueueAncestry(source.readInt(), Wire.readVarLong(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target.writeInt(parentIndex), inheritedEndOffset);
    Wire.writeVarLong(target, lastSplitOffset);
  }

  public boolean hasParent() {
    return parentIndex != NO_PARENT;
  }
}
