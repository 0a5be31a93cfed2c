package io.pomelo.client.consumer.options;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;

/** The messages that a consumer handles serially. */
public enum Ordering {
  /** Those of one key. The keyless messages of a queue count as one key. */
  BY_KEY,
  /** Those of one queue. */
  BY_QUEUE,
  NONE;

  /** Returns the value that the current record shares with those that it is ordered with. */
  public long getFifoKey(DeliveryEntries entries, ByteBuf buffer) {
    return switch (this) {
      // Two keys with one 64-bit hash are merely handled serially.
      case BY_KEY -> MessageRecord.getKeyHash(buffer, entries.getRecordIndex());
      case BY_QUEUE -> 0;
      case NONE -> entries.getStartOffset();
    };
  }

  /** Returns whether no message of a queue may be handled while {@code keys} are leased. */
  public boolean isBlockedBy(LeasedKeys keys) {
    return switch (this) {
      case BY_KEY -> keys.isAll() || !keys.offsets().isEmpty();
      case BY_QUEUE -> !keys.isEmpty();
      case NONE -> false;
    };
  }

  /** Returns what a member leases for the running calls of {@code fifoKeys}. */
  public LeasedKeys toLeasedKeys(List<Long> fifoKeys) {
    return switch (this) {
      case BY_KEY -> new LeasedKeys(false, fifoKeys, List.of());
      case BY_QUEUE -> fifoKeys.isEmpty() ? LeasedKeys.NONE : LeasedKeys.ALL;
      case NONE -> new LeasedKeys(false, List.of(), fifoKeys);
    };
  }

  /** Returns whether {@code keys} include the FIFO with {@code fifoKey}. */
  public boolean isLeased(long fifoKey, LeasedKeys keys) {
    return this == NONE ? keys.containsOffset(fifoKey) : keys.containsKeyHash(fifoKey);
  }
}
