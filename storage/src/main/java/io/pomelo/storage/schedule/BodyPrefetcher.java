package io.pomelo.storage.schedule;

import io.pomelo.storage.log.RecordReader;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.function.LongPredicate;

/** Loads the message bodies of one approaching bucket into the page cache, in log order. */
final class BodyPrefetcher {
  /** Small, so that one request occupies a cold-read thread only briefly. */
  private static final int BATCH_EVENTS = 512;

  private static final int MAX_IN_FLIGHT_BATCHES = 2;

  private final RecordReader recordReader;
  private final LongPredicate isCancelled;
  private final EventReader eventReader;
  private int inFlightCount;

  BodyPrefetcher(
      QueueStore queues, Bucket bucket, RecordReader recordReader, LongPredicate isCancelled) {
    this.recordReader = recordReader;
    this.isCancelled = isCancelled;
    eventReader =
        new EventReader(
            queues, bucket.getQueueId(), bucket.getReplayOffset(), this::prefetchBodies);
  }

  /** Starts the next batch if the limit allows. Each completed batch starts another. */
  void startNextBatch() {
    if (inFlightCount < MAX_IN_FLIGHT_BATCHES) {
      eventReader.readUntil(eventReader.getOffset() + BATCH_EVENTS);
    }
  }

  void close() {
    eventReader.close();
  }

  private void prefetchBodies(EntryBatch events) {
    long[] positions = new long[events.getCount()];
    int[] sizes = new int[events.getCount()];
    int count = 0;
    for (int i = 0; i < events.getCount(); i++) {
      if (ScheduleEvents.getKind(events.getAttribute(i)) == ScheduleEvents.SCHEDULE
          && !isCancelled.test(events.getPosition(i))) {
        positions[count] = events.getPosition(i);
        sizes[count++] = events.getSize(i);
      }
    }
    inFlightCount++;
    recordReader.prefetchRecords(
        positions,
        sizes,
        count,
        () -> {
          inFlightCount--;
          startNextBatch();
        });
  }
}
