package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.time.Instant;
import java.util.Map;
import java.util.stream.Collectors;

/** Where a reader starts or continues. An offset that has expired means the oldest message. */
public sealed interface ReadPosition {
  /** Each queue's first message that was sent, was due or became visible since {@code time}. */
  static ReadPosition ofTime(Instant time) {
    return new Time(Math.max(0, time.toEpochMilli()));
  }

  /** One offset in all queues, or the end of a shorter queue. */
  static ReadPosition ofOffset(long offset) {
    return new Offset(offset);
  }

  /**
   * A checkpoint: for each topic and queue index, the offset of the next message. A queue that it
   * lacks, such as one from a later split, starts at its oldest message, so nothing is skipped. An
   * offset beyond its queue's end is refused, as is an unknown queue.
   */
  static ReadPosition ofOffsets(Map<String, Map<Integer, Long>> offsetsByTopic) {
    return new Offsets(offsetsByTopic);
  }

  /** See {@link #ofTime}. */
  record Time(long timeMs) implements ReadPosition {}

  /** See {@link #ofOffset}. */
  record Offset(long offset) implements ReadPosition {
    public Offset {
      checkOffset(offset);
    }
  }

  /** See {@link #ofOffsets}. */
  record Offsets(Map<String, Map<Integer, Long>> offsetsByTopic) implements ReadPosition {
    public Offsets {
      offsetsByTopic =
          offsetsByTopic.entrySet().stream()
              .collect(
                  Collectors.toUnmodifiableMap(
                      Map.Entry::getKey, entry -> Map.copyOf(entry.getValue())));
      offsetsByTopic.values().forEach(queues -> queues.values().forEach(ReadPosition::checkOffset));
    }
  }

  private static void checkOffset(long offset) {
    if (offset < 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "offset is " + offset + ", but must not be negative");
    }
  }
}
