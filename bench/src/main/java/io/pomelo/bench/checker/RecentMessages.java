package io.pomelo.bench.checker;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What remains known about a message after its {@link TrackedMessage} is freed: its offset and its
 * successor in its key, or why it must not be delivered. A fixed ring indexed by message id, in
 * which a newer message overwrites an older one. Thread-safe.
 */
final class RecentMessages {
  private static final List<ViolationType> TYPES = List.of(ViolationType.values());

  // A slot is: u16 id / capacity | u1 delivered | u15 low bits of the offset if delivered, or else
  // the index in TYPES + 1, or 0 | i32 successor id - id, or 0.
  private static final int GENERATION_SHIFT = 48;
  private static final int DETAIL_SHIFT = 32;
  private static final long DELIVERED_BIT = 1L << 47;
  private static final long DETAIL_MASK = (1 << 15) - 1;

  private final AtomicLongArray slots;

  RecentMessages(int capacity) {
    slots = new AtomicLongArray(capacity);
  }

  void setSuccessorId(long id, long successorId) {
    long distance = successorId - id;
    if (distance == (int) distance) {
      writeSlot(
          id,
          (readSlot(id) >>> DETAIL_SHIFT << DETAIL_SHIFT) | Integer.toUnsignedLong((int) distance));
    }
  }

  /** Returns {@link TrackedMessage#NO_ID} if the message has no successor or was overwritten. */
  long getSuccessorId(long id) {
    int distance = (int) readSlot(id);
    return distance == 0 ? TrackedMessage.NO_ID : id + distance;
  }

  void setOffset(long id, long offset) {
    writeSlot(id, DELIVERED_BIT | (offset & DETAIL_MASK) << DETAIL_SHIFT);
  }

  /** Returns false if the message is known to have another offset. */
  boolean mayHaveOffset(long id, long offset) {
    long slot = readSlot(id);
    return (slot & DELIVERED_BIT) == 0 || ((slot >>> DETAIL_SHIFT ^ offset) & DETAIL_MASK) == 0;
  }

  void setProhibition(long id, ViolationType type) {
    writeSlot(id, (TYPES.indexOf(type) + 1L) << DETAIL_SHIFT);
  }

  @Nullable ViolationType getProhibition(long id) {
    long slot = readSlot(id);
    int code = (slot & DELIVERED_BIT) == 0 ? (int) (slot >>> DETAIL_SHIFT) : 0;
    return code == 0 ? null : TYPES.get(code - 1);
  }

  private void writeSlot(long id, long value) {
    slots.setRelease((int) (id % slots.length()), getGenerationBits(id) | value);
  }

  private long readSlot(long id) {
    long value = slots.get((int) (id % slots.length())) ^ getGenerationBits(id);
    return (value >>> GENERATION_SHIFT) == 0 ? value : 0;
  }

  private long getGenerationBits(long id) {
    return (id / slots.length()) << GENERATION_SHIFT;
  }
}
