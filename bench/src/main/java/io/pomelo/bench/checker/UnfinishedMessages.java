package io.pomelo.bench.checker;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a consumer group may still receive, by id. Thread-safe.
 *
 * <p>Ids are consecutive and most messages finish within milliseconds, so a ring finds them with
 * one memory access. A message that outlives its slot moves to a hash map. A finished message stays
 * in its slot, because clearing it would invalidate a cache line that all handlers are reading.
 */
final class UnfinishedMessages {
  private final AtomicReferenceArray<@Nullable TrackedMessage> slots;
  private final int indexMask;
  private final Map<Long, TrackedMessage> evictedMessages;
  private final LongAdder messageCount = new LongAdder();

  /** {@code capacity} is rounded down to a power of two. */
  UnfinishedMessages(int capacity) {
    slots = new AtomicReferenceArray<>(Integer.highestOneBit(capacity));
    indexMask = slots.length() - 1;
    // Sized in advance, because a resize would pause the senders that take part in it.
    evictedMessages = new ConcurrentHashMap<>(32 * capacity);
  }

  /** The caller must not hold the monitor of a key. */
  void addMessage(TrackedMessage message) {
    messageCount.increment();
    int index = getIndex(message.id);
    TrackedMessage older;
    do {
      older = slots.get(index);
      // This precedes the replacement, so a reader that misses the slot finds the map's entry.
      if (older != null && !older.isFinished) {
        evictMessage(older);
      }
    } while (!slots.compareAndSet(index, older, message));
  }

  @Nullable TrackedMessage findMessage(long id) {
    TrackedMessage message = slots.get(getIndex(id));
    if (message == null || message.id != id) {
      return evictedMessages.get(id);
    }
    return message.isFinished ? null : message;
  }

  /** Removes the message if it is present. The caller must hold the monitor of its key. */
  void removeMessage(TrackedMessage message) {
    if (!message.isFinished) {
      message.isFinished = true;
      messageCount.decrement();
      if (message.isEvicted) {
        evictedMessages.remove(message.id);
      }
    }
  }

  int getMessageCount() {
    return messageCount.intValue();
  }

  /** A message that is evicted during the traversal can occur twice, but is never omitted. */
  Stream<TrackedMessage> streamMessages() {
    return Stream.concat(
        IntStream.range(0, slots.length())
            .mapToObj(slots::get)
            .filter(message -> message != null && !message.isFinished),
        Stream.of(evictedMessages.values()).flatMap(Collection::stream));
  }

  private void evictMessage(TrackedMessage message) {
    synchronized (message.key) {
      if (!message.isFinished) {
        message.isEvicted = true;
        evictedMessages.put(message.id, message);
      }
    }
  }

  private int getIndex(long id) {
    return (int) id & indexMask;
  }
}
