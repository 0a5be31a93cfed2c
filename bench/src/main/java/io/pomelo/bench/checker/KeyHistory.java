package io.pomelo.bench.checker;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The order state of one topic and key, guarded by its own monitor. The sender uses one instance
 * for all sends of the key. The checker references it only through unfinished messages, so it is
 * garbage once the sender drops it.
 */
public final class KeyHistory {
  private final String topic;
  private final String key;

  // Most keys are idle, and each object that they hold is work for the collector. The lists are
  // therefore null while they are empty.
  private @Nullable UndeliveredList immediateMessages;
  private @Nullable UndeliveredList delayedMessages;

  long lastRegisteredId = TrackedMessage.NO_ID;

  /** The number of messages that at least one consumer group has received, and the last of them. */
  long deliveredCount;

  long lastDeliveredId = TrackedMessage.NO_ID;

  /** The queue of the last delivered message and its offsets, which saves the next one a lookup. */
  int latestQueue;

  @Nullable SeenOffsets latestOffsets;

  /**
   * For each consumer group, the highest {@link TrackedMessage#indexInKey} that it received. It is
   * null while all of those equal {@link #commonHighestIndex}.
   */
  private long @Nullable [] highestIndexByGroup;

  private long commonHighestIndex;
  private final int groupCount;

  KeyHistory(String topic, String key, int groupCount) {
    this.topic = topic;
    this.key = key;
    this.groupCount = groupCount;
  }

  public String getTopic() {
    return topic;
  }

  public String getKey() {
    return key;
  }

  long getHighestIndex(int groupIndex) {
    return highestIndexByGroup == null ? commonHighestIndex : highestIndexByGroup[groupIndex];
  }

  void setHighestIndex(int groupIndex, long index) {
    if (highestIndexByGroup == null) {
      highestIndexByGroup = new long[groupCount];
      Arrays.fill(highestIndexByGroup, commonHighestIndex);
    }
    highestIndexByGroup[groupIndex] = index;
    for (long otherIndex : highestIndexByGroup) {
      if (otherIndex != index) {
        return;
      }
    }
    commonHighestIndex = index;
    highestIndexByGroup = null;
  }

  /**
   * Applies {@code operation} to the message and its list. Delayed and immediate messages have no
   * order relative to each other, hence two lists.
   */
  void updateUndeliveredList(
      TrackedMessage message, BiConsumer<UndeliveredList, TrackedMessage> operation) {
    UndeliveredList list =
        Objects.requireNonNullElseGet(
            message.isDelayed() ? delayedMessages : immediateMessages, UndeliveredList::new);
    operation.accept(list, message);
    if (message.isDelayed()) {
      delayedMessages = list.isEmpty() ? null : list;
    } else {
      immediateMessages = list.isEmpty() ? null : list;
    }
  }
}
