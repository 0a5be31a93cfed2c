package io.pomelo.bench.checker;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * What remains known about a message after its {@link TrackedMessage} is freed: its successor in
 * its key, or why it must not be delivered. A fixed ring indexed by message id, in which a newer
 * message overwrites an older one. Thread-safe.
 */
final class RecentMessages {
  private static final List<ViolationType> TYPES = List.of(ViolationType.values());

  // A slot is: u24 id / capacity | u1 independent | u7 index in TYPES + 1, or 0
  // | i32 successor id - id, or 0.
  private static final int GENERATION_SHIFT = 40;
  private static final int PROHIBITION_SHIFT = 32;
  private static final long INDEPENDENT_BIT = 1L << 39;

  private final AtomicLongArray slots;

  RecentMessages(int capacity) {
    slots = new AtomicLongArray(capacity);
  }

  /** Both messages are independent, or neither is. */
  void setSuccessorId(long id, long successorId) {
    long distance = successorId - id;
    if (distance == (int) distance) {
      writeSlot(
          id, (readSlot(successorId) & INDEPENDENT_BIT) | Integer.toUnsignedLong((int) distance));
    }
  }

  /** Returns {@link TrackedMessage#NO_ID} if the message has no successor or was overwritten. */
  long getSuccessorId(long id) {
    int distance = (int) readSlot(id);
    return distance == 0 ? TrackedMessage.NO_ID : id + distance;
  }

  /** Notes that the message is ordered only with the timers of its key and queue. */
  void markIndependent(long id) {
    writeSlot(id, INDEPENDENT_BIT);
  }

  boolean isIndependent(long id) {
    return (readSlot(id) & INDEPENDENT_BIT) != 0;
  }

  void setProhibition(long id, ViolationType type) {
    writeSlot(id, (TYPES.indexOf(type) + 1L) << PROHIBITION_SHIFT);
  }

  @Nullable ViolationType getProhibition(long id) {
    int code = (int) ((readSlot(id) & ~INDEPENDENT_BIT) >>> PROHIBITION_SHIFT);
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
