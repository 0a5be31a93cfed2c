package io.pomelo.bench.checker;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The order state of one topic and key, guarded by its own monitor. The sender uses one instance
 * for all sends of the key. The checker references it only through unfinished messages, so it is
 * garbage once the sender drops it.
 */
public final class KeyHistory {
  private final String topic;
  private final String key;
  private final UndeliveredList immediateMessages = new UndeliveredList();
  private @Nullable UndeliveredList delayedMessages;

  private @Nullable Map<Integer, KeyHistory> timerHistoriesByQueue;

  /** In a result of {@link #getTimerHistory}, the delivered timer with the latest due time. */
  @Nullable TrackedMessage latestTimer;

  long lastRegisteredId = TrackedMessage.NO_ID;

  /** The number of messages that at least one consumer group has received, and the last of them. */
  long deliveredCount;

  long lastDeliveredId = TrackedMessage.NO_ID;

  /** The queue of the last delivered message and its offsets, which saves the next one a lookup. */
  int latestQueue;

  @Nullable SeenOffsets latestOffsets;

  /** For each consumer group, the highest {@link TrackedMessage#indexInKey} that it received. */
  final long[] highestIndexByGroup;

  KeyHistory(String topic, String key, int groupCount) {
    this.topic = topic;
    this.key = key;
    this.highestIndexByGroup = new long[groupCount];
  }

  public String getTopic() {
    return topic;
  }

  public String getKey() {
    return key;
  }

  /** Returns the order state of the timers of one queue, for a key that may have several queues. */
  KeyHistory getTimerHistory(int queue) {
    if (timerHistoriesByQueue == null) {
      timerHistoriesByQueue = new HashMap<>();
    }
    return timerHistoriesByQueue.computeIfAbsent(
        queue, _ -> new KeyHistory(topic, key, highestIndexByGroup.length));
  }

  /** Delayed and immediate messages have no order relative to each other, hence two lists. */
  UndeliveredList getUndeliveredList(TrackedMessage message) {
    if (!message.isDelayed()) {
      return immediateMessages;
    }
    if (delayedMessages == null) {
      delayedMessages = new UndeliveredList();
    }
    return delayedMessages;
  }
}
