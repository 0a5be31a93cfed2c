package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Selects a split queue's entries among those that it shares with its siblings. A message without a
 * key, or with one outside the range of the queue that its sender selected, stays in that queue.
 *
 * @param firstRange the queue's hash range when it was opened
 * @param openedOffset the queue's end offset when it was opened
 */
public record KeyFilter(HashRange range, HashRange firstRange, long openedOffset)
    implements Encodable {
  static KeyFilter decode(ByteBuf source) {
    HashRange range = HashRange.decode(source);
    HashRange firstRange = HashRange.decode(source);
    return new KeyFilter(
        range, firstRange.equals(range) ? range : firstRange, Wire.readVarLong(source));
  }

  /** Returns the hashes of all matching entries below an offset, or null if others can match. */
  public @Nullable HashRange findKeyRange(long endOffset) {
    return endOffset <= openedOffset ? range : null;
  }

  boolean matchesEntry(long offset, long keyHash) {
    long routingHash = KeyHash.getRoutingHash(keyHash);
    return (keyHash != KeyHash.NO_KEY && firstRange.contains(routingHash))
        ? range.contains(routingHash)
        : offset >= openedOffset;
  }

  @Override
  public void encode(ByteBuf target) {
    range.encode(target);
    firstRange.encode(target);
    Wire.writeVarLong(target, openedOffset);
  }
}
