package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.staging.TimerBodyStore;
import org.agrona.collections.LongArrayQueue;

/**
 * Brings the message bodies of one approaching bucket into memory: first the staged copies, then
 * the others in log order. Log reads are spread over the available time, because a burst of them
 * would delay log syncs.
 */
final class BodyPrefetcher {
  private static final int EVENTS_PER_STEP = 4096;

  /** Small, so that one request occupies a cold-read thread only briefly. */
  private static final int BODIES_PER_READ = 256;

  /** Pacing aims to finish this long before the bucket's start. */
  private static final long RESERVE_MS = 1000;

  /** The share of the time until then over which reads are spread. */
  private static final double PACED_SHARE = 0.75;

  /** Tells whether a timer will be delivered, as far as that is known. */
  interface LiveTimerFilter {
    boolean isLive(EntryBatch events, int index);
  }

  private final Bucket bucket;
  private final TimerBodyStore bodies;
  private final LiveTimerFilter filter;
  private final EventReader eventReader;

  /** Two elements for each body that awaits its read: its position, and (checksum, size). */
  private final LongArrayQueue missingBodies = new LongArrayQueue();

  private final long deadlineMs;
  private long latestCallMs;

  /** How many more bodies may be requested now; it may be negative. */
  private double allowedBodyCount;

  BodyPrefetcher(
      QueueStore queues, Bucket bucket, TimerBodyStore bodies, LiveTimerFilter filter, long nowMs) {
    this.bucket = bucket;
    this.bodies = bodies;
    this.filter = filter;
    eventReader =
        new EventReader(
            queues, bucket.getQueueId(), bucket.getReplayOffset(), this::collectMissingBodies);
    latestCallMs = nowMs;
    deadlineMs = nowMs + (long) (PACED_SHARE * (double) (bucket.getStartMs() - RESERVE_MS - nowMs));
  }

  static long countUncopiedBodies(Bucket bucket, TimerBodyStore bodies) {
    return Math.max(0, bucket.getPendingCount() - bodies.countCopiedBodies(bucket.getStartMs()));
  }

  /** Does a bounded amount of the work that is due at {@code nowMs}. */
  void advancePrefetch(long nowMs) {
    if (bodies.advanceLoad(bucket.getStartMs())) {
      // The rate follows the remaining count, because the bucket may still be growing.
      double remainingCount =
          (double)
              Math.min(
                  countUncopiedBodies(bucket, bodies),
                  eventReader.countRemainingEvents() + missingBodies.size() / 2);
      allowedBodyCount +=
          nowMs >= deadlineMs
              ? Double.POSITIVE_INFINITY
              : remainingCount
                  * (double) Math.max(0, nowMs - latestCallMs)
                  / (double) (deadlineMs - Math.min(nowMs, latestCallMs));
      latestCallMs = nowMs;
      startReads();
    }
  }

  void close() {
    eventReader.close();
    missingBodies.clear();
  }

  private void startReads() {
    if (missingBodies.size() / 2 < EVENTS_PER_STEP / 4) {
      eventReader.readUntil(eventReader.getOffset() + EVENTS_PER_STEP);
    }
    while (!missingBodies.isEmpty() && bodies.canReadBodies() && allowedBodyCount >= 0) {
      readBodies(Math.min(missingBodies.size() / 2, BODIES_PER_READ));
    }
  }

  private void collectMissingBodies(EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      long position = events.getPosition(i);
      if (ScheduleEvents.getKind(events.getAttribute(i)) == ScheduleEvents.SCHEDULE
          && !bodies.containsBody(position)
          && filter.isLive(events, i)) {
        missingBodies.addLong(position);
        missingBodies.addLong((long) events.getChecksum(i) << Integer.SIZE | events.getSize(i));
      }
    }
  }

  private void readBodies(int count) {
    long[] positions = new long[count];
    int[] sizes = new int[count];
    int[] checksums = new int[count];
    for (int i = 0; i < count; i++) {
      positions[i] = missingBodies.pollLong();
      long checksumAndSize = missingBodies.pollLong();
      sizes[i] = (int) checksumAndSize;
      checksums[i] = (int) (checksumAndSize >> Integer.SIZE);
    }
    allowedBodyCount -= count;

    bodies.readBodies(bucket.getStartMs(), positions, sizes, checksums, this::startReads);
  }
}
