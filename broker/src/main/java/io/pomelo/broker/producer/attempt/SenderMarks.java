package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * An upper bound, for each sender, on the times of the rows that a table has evicted. An eviction
 * thus makes an answer uncertain, but never wrong.
 */
final class SenderMarks {
  private static final int MAX_SENDERS = 4096;

  /** The least recently raised mark is the first. */
  private final SequencedMap<Long, Long> marksBySenderId = new LinkedHashMap<>();

  /** The highest mark that is no longer in the table. It applies to every sender. */
  private long sharedMarkMs = Long.MIN_VALUE;

  /** Returns {@link Long#MIN_VALUE} if no row of the sender can have been evicted. */
  long getMarkMs(long senderId) {
    return Math.max(sharedMarkMs, marksBySenderId.getOrDefault(senderId, Long.MIN_VALUE));
  }

  void raiseMark(long senderId, long timeMs) {
    marksBySenderId.putLast(senderId, Math.max(timeMs, getMarkMs(senderId)));
    if (marksBySenderId.size() > MAX_SENDERS) {
      sharedMarkMs =
          Math.max(
              sharedMarkMs, Objects.requireNonNull(marksBySenderId.pollFirstEntry()).getValue());
    }
  }

  /** Raises each mark to at least that of {@code other}. */
  void raiseMarks(SenderMarks other) {
    sharedMarkMs = Math.max(sharedMarkMs, other.sharedMarkMs);
    other.marksBySenderId.forEach(this::raiseMark);
  }

  /** Like {@link #raiseMarks}, for marks that {@link #captureState} has encoded. */
  void importState(ByteBuf source) {
    SenderMarks imported = new SenderMarks();
    imported.restoreState(source);
    raiseMarks(imported);
  }

  Encodable captureState() {
    long capturedMarkMs = sharedMarkMs;
    Map<Long, Long> marks = new LinkedHashMap<>(marksBySenderId);
    return target -> {
      Wire.writeVarInt(target.writeLong(capturedMarkMs), marks.size());
      marks.forEach((senderId, markMs) -> target.writeLong(senderId).writeLong(markMs));
    };
  }

  void restoreState(ByteBuf source) {
    sharedMarkMs = source.readLong();
    for (int remainingCount = Wire.readCount(source); remainingCount > 0; remainingCount--) {
      marksBySenderId.put(source.readLong(), source.readLong());
    }
  }
}
