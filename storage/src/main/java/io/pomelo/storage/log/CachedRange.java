package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;

/**
 * Consecutive log bytes in memory. The buffer is borrowed. While it is retained, the bytes do not
 * change, and any thread may read them by absolute index.
 *
 * @param startIndex the index in {@code buffer} of {@code startPosition}
 */
public record CachedRange(ByteBuf buffer, int startIndex, long startPosition, int size) {
  public boolean containsBytes(long position, int length) {
    return position >= startPosition && position + length <= startPosition + size;
  }

  public int getIndex(long position) {
    return startIndex + (int) (position - startPosition);
  }
}
