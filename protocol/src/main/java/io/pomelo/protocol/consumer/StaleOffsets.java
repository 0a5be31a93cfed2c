package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The offsets from {@code firstOffset} to below {@code endOffset}, which a pull consumer may still
 * commit for messages that it had received before it was moved.
 */
public record StaleOffsets(long firstOffset, long endOffset) implements Encodable {
  public static final StaleOffsets NONE = new StaleOffsets(0, 0);

  /** Returns the offsets between a client's last commit and its pull, including both. */
  public static StaleOffsets between(long reportedOffset, long pullOffset) {
    long lastOffset = Math.min(Math.max(reportedOffset, pullOffset), Long.MAX_VALUE - 1);
    return new StaleOffsets(Math.max(0, reportedOffset), lastOffset + 1);
  }

  public static StaleOffsets decode(ByteBuf source) {
    return new StaleOffsets(QueueProgress.readOffset(source), QueueProgress.readOffset(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, firstOffset);
    Wire.writeVarLong(target, endOffset);
  }

  /** Returns the smallest interval that contains this one and {@code other}. */
  public StaleOffsets spanWith(StaleOffsets other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return new StaleOffsets(
        Math.min(firstOffset, other.firstOffset), Math.max(endOffset, other.endOffset));
  }

  public boolean isEmpty() {
    return firstOffset >= endOffset;
  }

  public boolean containsOffset(long offset) {
    return offset >= firstOffset && offset < endOffset;
  }
}
