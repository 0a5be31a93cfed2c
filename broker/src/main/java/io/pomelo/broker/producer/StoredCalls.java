package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.util.Arrays;
import java.util.UUID;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently stored send calls that have an id. It is replicated state, and evicts by count,
 * so neither a clock nor a node's budget affects it.
 */
final class StoredCalls {
  static final int MAX_CALLS = 1 << 17;

  /** A row has both halves of the call id, and then the fields of an {@link Entry}. */
  private static final int ROW_LENGTH = 6;

  private static final int NO_ROW = -1;

  /** {@code bornAtMs} is the client's time or 0, and {@code storedAtMs} the command's timestamp. */
  record Entry(long position, long deliverAtMs, long bornAtMs, long storedAtMs) {}

  /** The keys are the high halves of the call ids without their sign, so none is NO_ROW. */
  private final Long2LongHashMap rowOffsets = new Long2LongHashMap(NO_ROW);

  /** A ring buffer, which grows to its capacity. */
  private long[] rows = new long[ROW_LENGTH];

  private long addedCount;

  @Nullable Entry findCall(UUID callId) {
    int offset = (int) rowOffsets.get(callId.getMostSignificantBits() & Long.MAX_VALUE);
    return offset == NO_ROW || rows[offset + 1] != callId.getLeastSignificantBits()
        ? null
        : new Entry(rows[offset + 2], rows[offset + 3], rows[offset + 4], rows[offset + 5]);
  }

  void addCall(UUID callId, Entry entry) {
    int offset = (int) (addedCount % MAX_CALLS) * ROW_LENGTH;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    if (addedCount++ >= MAX_CALLS && rowOffsets.get(getRowKey(offset)) == offset) {
      rowOffsets.remove(getRowKey(offset));
    }
    rows[offset] = callId.getMostSignificantBits();
    rows[offset + 1] = callId.getLeastSignificantBits();
    rows[offset + 2] = entry.position();
    rows[offset + 3] = entry.deliverAtMs();
    rows[offset + 4] = entry.bornAtMs();
    rows[offset + 5] = entry.storedAtMs();
    rowOffsets.put(getRowKey(offset), offset);
  }

  private long getRowKey(int offset) {
    return rows[offset] & Long.MAX_VALUE;
  }

  boolean isEmpty() {
    return addedCount == 0;
  }

  void clear() {
    rowOffsets.clear();
    addedCount = 0;
  }

  /** Returns a copy that any thread can encode, from the oldest call to the newest. */
  Encodable captureState() {
    int rowCount = (int) Math.min(addedCount, MAX_CALLS);
    int oldestOffset = (int) ((addedCount - rowCount) % MAX_CALLS) * ROW_LENGTH;
    long[] copy = Arrays.copyOf(rows, rowCount * ROW_LENGTH);
    return target -> {
      target.writeInt(rowCount);
      for (int i = 0; i < copy.length; i++) {
        target.writeLong(copy[(oldestOffset + i) % copy.length]);
      }
    };
  }

  void restoreState(ByteBuf source) {
    for (int remainingCount = source.readInt(); remainingCount > 0; remainingCount--) {
      addCall(
          new UUID(source.readLong(), source.readLong()),
          new Entry(source.readLong(), source.readLong(), source.readLong(), source.readLong()));
    }
  }
}
