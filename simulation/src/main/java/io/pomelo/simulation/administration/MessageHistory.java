package io.pomelo.simulation.administration;

import io.pomelo.client.ReceivedMessage;
import io.pomelo.simulation.kernel.Kernel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What was sent to the administered topics, and what their consumers may and must handle. */
final class MessageHistory {
  /** Its settings change, but never to one that may lose a message. */
  static final String DURABLE_TOPIC = "invoices";

  /** It gets every setting, and is deleted and created again. */
  static final String DISPOSABLE_TOPIC = "clicks";

  /** One message. Its body begins with {@code index}. */
  static final class Entry {
    final int index;
    final String topic;
    final String key;
    final long dueAtMs;
    final boolean isTransactional;

    /** Whether the handler fails until an operator has made the message a dead letter. */
    boolean isPoisonous;

    boolean mayBeDeadLetter;

    /** False while the message is refused, undecided or rolled back. */
    boolean mayArrive;

    boolean mustArrive;
    private boolean isOrdered;
    private boolean hasArrived;

    private Entry(int index, String topic, String key, long dueAtMs, boolean isTransactional) {
      this.index = index;
      this.topic = topic;
      this.key = key;
      this.dueAtMs = dueAtMs;
      this.isTransactional = isTransactional;
    }

    @Override
    public String toString() {
      return "message "
          + index
          + " of "
          + topic
          + "/"
          + key
          + (isTransactional ? ", transactional" : "")
          + (dueAtMs > 0 ? ", delayed" : "");
    }
  }

  private final Kernel kernel;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Integer> lastIndexesByKey = new HashMap<>();

  MessageHistory(Kernel kernel) {
    this.kernel = kernel;
  }

  Entry addEntry(
      String topic, String key, long dueAtMs, boolean isTransactional, boolean isPoisonous) {
    Entry entry = new Entry(entries.size(), topic, key, dueAtMs, isTransactional);
    entry.isPoisonous = isPoisonous;
    entry.mayArrive = !isTransactional;
    entry.isOrdered =
        topic.equals(DURABLE_TOPIC) && dueAtMs == 0 && !isTransactional && !isPoisonous;
    entries.add(entry);
    return entry;
  }

  Entry getEntry(ReceivedMessage message) {
    return entries.get(ByteBuffer.wrap(message.getBody()).getInt());
  }

  void recordDelivery(Entry entry) {
    if (!entry.mayArrive) {
      kernel.failRun("P3: " + entry + " arrived although it is refused or not committed");
    }
    if (kernel.getWallTimeMs() < entry.dueAtMs) {
      kernel.failRun("P4: " + entry + " arrived early");
    }
    if (entry.isOrdered
        && !entry.hasArrived
        && lastIndexesByKey.merge(entry.key, entry.index, Math::max) > entry.index) {
      kernel.failRun("P2: " + entry + " first arrived after a successor");
    }
    entry.hasArrived = true;
  }

  void clearPoison() {
    entries.forEach(entry -> entry.isPoisonous = false);
  }

  Optional<Entry> findMissingEntry() {
    return entries.stream().filter(entry -> entry.mustArrive && !entry.hasArrived).findFirst();
  }
}
