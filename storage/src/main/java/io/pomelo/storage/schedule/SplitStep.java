package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;

/** Collects the events that the next split command moves out of a coarse bucket. */
final class SplitStep {
  /** Part of the meaning of the split command, so all replicas must agree on it. */
  private static final int MAX_EVENTS = 4096;

  private final Bucket bucket;
  private final EntryBatch events = new EntryBatch(MAX_EVENTS);
  private final EventReader reader;

  SplitStep(QueueStore queues, Bucket bucket) {
    this.bucket = bucket;
    events.reset(bucket.getReplayOffset());
    reader =
        new EventReader(queues, bucket.getQueueId(), bucket.getReplayOffset(), this::addEvents);
  }

  Bucket getBucket() {
    return bucket;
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
