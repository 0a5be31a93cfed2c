package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * Gives visible positions to the <i>prefix</i> of a moved queue: the offsets that it had before
 * this group activated it. They are spread over the positions just below the activating command, so
 * that visible positions ascend through the whole queue, and retention can expire a part of the
 * prefix by the same rules as other messages.
 *
 * @param stepLength the count of consecutive offsets that share a position
 * @param activatedAtMs the timestamp of the activating command
 */
public record PrefixScale(
    long startOffset, long endOffset, long firstPosition, long stepLength, long activatedAtMs)
    implements Encodable {
  public static final int MAX_STEP_COUNT = 1024;

  /** Of a hidden queue, none of whose messages expires. */
  static final PrefixScale HIDDEN = new PrefixScale(0, Long.MAX_VALUE, 1, Long.MAX_VALUE, 0);

  static PrefixScale create(
      long startOffset, long endOffset, long commandPosition, long timestampMs) {
    long length = endOffset - startOffset;
    // Position 0 marks an expired entry.
    long stepLength = Math.ceilDiv(length, Math.clamp(commandPosition - 1, 1, MAX_STEP_COUNT));
    return new PrefixScale(
        startOffset,
        endOffset,
        commandPosition - Math.ceilDiv(length, stepLength),
        stepLength,
        timestampMs);
  }

  /** Returns a prefix that records only the activation, which is its end position. */
  static PrefixScale createEmpty(long offset, long commandPosition, long timestampMs) {
    return new PrefixScale(offset, offset, commandPosition, 1, timestampMs);
  }

  static PrefixScale decode(ByteBuf source) {
    return new PrefixScale(
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        source.readLong());
  }

  /** Returns the visible position of an offset of the prefix. */
  public long toPosition(long offset) {
    return firstPosition + (offset - startOffset) / stepLength;
  }

  /** Returns the position that follows those of the prefix. */
  public long getEndPosition() {
    return toPosition(endOffset - 1) + 1;
  }

  /** Returns the first offset of the prefix from a visible position on, or else its end offset. */
  public long toOffset(long visiblePosition) {
    return visiblePosition >= getEndPosition()
        ? endOffset
        : startOffset + Math.max(0, visiblePosition - firstPosition) * stepLength;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
    Wire.writeVarLong(target, firstPosition);
    Wire.writeVarLong(target, stepLength);
    target.writeLong(activatedAtMs);
  }
}
