package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The end of a committed log entry of {@code term}. The log of every later leader contains it,
 * unless a majority of the group has lost data.
 */
public record CommitPoint(long term, long endPosition) implements Encodable {
  public static final CommitPoint NONE = new CommitPoint(0, 0);

  public static CommitPoint decode(ByteBuf source) {
    return new CommitPoint(source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(term).writeLong(endPosition);
  }

  /** Compares by term and then by position, as an election compares logs. */
  public boolean isNewerThan(CommitPoint other) {
    return term != other.term ? term > other.term : endPosition > other.endPosition;
  }

  @Override
  public String toString() {
    return "position " + endPosition + " of term " + term;
  }
}
