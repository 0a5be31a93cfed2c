package io.pomelo.bench.checker;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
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
 * one memory access. A message that outlives its slot moves to a hash map.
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
    evictedMessages = new ConcurrentHashMap<>(4 * capacity);
  }

  /** The caller must not hold the monitor of a key. */
  void addMessage(TrackedMessage message) {
    messageCount.increment();
    int index = getIndex(message.id);
    for (TrackedMessage older = slots.compareAndExchange(index, null, message);
        older != null;
        older = slots.compareAndExchange(index, null, message)) {
      synchronized (older.key) {
        if (older.equals(slots.get(index))) {
          // In this order, a reader that misses the slot finds the entry.
          evictedMessages.put(older.id, older);
          slots.set(index, null);
        }
      }
    }
  }

  @Nullable TrackedMessage findMessage(long id) {
    TrackedMessage message = slots.get(getIndex(id));
    return message != null && message.id == id ? message : evictedMessages.get(id);
  }

  /** Removes the message if it is present. The caller must hold the monitor of its key. */
  void removeMessage(TrackedMessage message) {
    if (slots.compareAndSet(getIndex(message.id), message, null)
        || evictedMessages.remove(message.id) != null) {
      messageCount.decrement();
    }
  }

  int getMessageCount() {
    return messageCount.intValue();
  }

  /** A message that is evicted during the traversal can occur twice, but is never omitted. */
  Stream<TrackedMessage> streamMessages() {
    return Stream.concat(
        IntStream.range(0, slots.length()).mapToObj(slots::get).filter(Objects::nonNull),
        Stream.of(evictedMessages.values()).flatMap(Collection::stream));
  }

  private int getIndex(long id) {
    return (int) id & indexMask;
  }
}
