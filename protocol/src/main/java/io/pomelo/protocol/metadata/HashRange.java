package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import org.jspecify.annotations.Nullable;

/** The non-empty interval of routing hashes from {@code start} up to but excluding {@code end}. */
public record HashRange(long start, long end) implements Encodable {
  public static final HashRange ALL = new HashRange(0, KeyHash.ROUTING_HASH_COUNT);

  public HashRange {
    if (start < 0 || start >= end || end > KeyHash.ROUTING_HASH_COUNT) {
      throw Wire.newMalformedException("hash range [" + start + ", " + end + ") is invalid");
    }
  }

  public static HashRange decode(ByteBuf source) {
    return new HashRange(source.readUnsignedInt(), source.readUnsignedInt() + 1);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt((int) start).writeInt((int) (end - 1));
  }

  public long getWidth() {
    return end - start;
  }

  /** Returns the hashes that are in both ranges, or null if there are none. */
  public @Nullable HashRange findOverlap(HashRange other) {
    return start < other.end && other.start < end
        ? new HashRange(Math.max(start, other.start), Math.min(end, other.end))
        : null;
  }

  /** Returns the hashes from this range's start to the end of {@code later}. */
  public HashRange extendTo(HashRange later) {
    return new HashRange(start, later.end);
  }

  /** Returns what remains without {@code part}, which lies at exactly one end of this range. */
  public HashRange removeEnd(HashRange part) {
    return part.start == start ? new HashRange(part.end, end) : new HashRange(start, part.start);
  }

  public boolean contains(long routingHash) {
    return start <= routingHash && routingHash < end;
  }

  /** Returns part {@code index} of this range divided into {@code partCount} equal parts. */
  public HashRange getPart(int index, int partCount) {
    return new HashRange(getPartStart(index, partCount), getPartStart(index + 1, partCount));
  }

  /** Returns the index of the {@link #getPart part} that contains {@code routingHash}. */
  public int getPartIndex(long routingHash, int partCount) {
    return (int) ((routingHash - start) * partCount / (end - start));
  }

  /** Rounds up, which makes it the inverse of the rounded-down {@link #getPartIndex}. */
  public long getPartStart(int index, int partCount) {
    return start + ((end - start) * index + partCount - 1) / partCount;
  }
}
