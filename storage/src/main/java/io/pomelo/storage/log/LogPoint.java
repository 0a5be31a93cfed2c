package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.storage.file.Blocks;

/**
 * Identifies the log up to and including one entry. It is the same on all replicas.
 *
 * @param endPosition the position of the next entry, a multiple of the block size
 * @param checksum the entry's checksum, which the next entry repeats
 */
public record LogPoint(long term, long index, long endPosition, int checksum) implements Encodable {
  /** The point before the first entry, whose index is 1. */
  public static final LogPoint ORIGIN = new LogPoint(0, 0, 0, 0);

  public static LogPoint decode(ByteBuf source) {
    return new LogPoint(source.readLong(), source.readLong(), source.readLong(), source.readInt());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(term).writeLong(index).writeLong(endPosition).writeInt(checksum);
  }

  /** Compares by term and then by index, as a Raft election does. */
  public boolean isNewerThan(LogPoint other) {
    return term != other.term ? term > other.term : index > other.index;
  }

  /** Returns whether one log can have {@code earlier} and, there or later, this point. */
  boolean canFollow(LogPoint earlier) {
    return equals(earlier)
        || (term >= earlier.term
            && index > earlier.index
            && endPosition > earlier.endPosition
            && endPosition % Blocks.SIZE == 0);
  }
}
