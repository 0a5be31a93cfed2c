package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;

/** Collects the events of a bucket that one split or purge command handles. */
final class EventStep {
  /** Part of the meaning of those commands, so all replicas must agree on it. */
  static final int MAX_EVENTS = 4096;

  private final Bucket bucket;
  private final EntryBatch events = new EntryBatch(MAX_EVENTS);
  private final EventReader reader;

  EventStep(QueueStore queues, Bucket bucket, long offset) {
    this.bucket = bucket;
    events.reset(offset);
    reader = new EventReader(queues, bucket.getQueueId(), offset, this::addEvents);
  }

  boolean startsAt(Bucket otherBucket, long offset) {
    return bucket.equals(otherBucket) && events.getFirstOffset() == offset;
  }

  /** Continues loading, and returns whether {@link #getEvents} is complete. */
  boolean tryLoad() {
    return reader.readUntil(events.getFirstOffset() + MAX_EVENTS);
  }

  EntryBatch getEvents() {
    return events;
  }

  private void addEvents(EntryBatch source) {
    for (int i = 0; i < source.getCount(); i++) {
      events.addEntry(source, i);
    }
  }
}
