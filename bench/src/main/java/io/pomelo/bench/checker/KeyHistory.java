package io.pomelo.bench.checker;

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

  long lastRegisteredId = TrackedMessage.NO_ID;

  /** The number of messages that at least one consumer group has received, and the last of them. */
  long deliveredCount;

  long lastDeliveredId = TrackedMessage.NO_ID;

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
