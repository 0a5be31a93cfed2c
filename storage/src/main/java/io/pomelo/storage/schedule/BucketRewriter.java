package io.pomelo.storage.schedule;

import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.staging.TimerBodyStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies splits and purges. It reads one step ahead, so that they rarely stall apply. */
final class BucketRewriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketRewriter.class);

  private final QueueStore queues;
  private final BucketTable table;
  private final TimerBodyStore bodies;
  private @Nullable EventStep nextSplitStep;
  private @Nullable EventStep nextPurgeStep;

  BucketRewriter(QueueStore queues, BucketTable table, TimerBodyStore bodies) {
    this.queues = queues;
    this.table = table;
    this.bodies = bodies;
  }

  boolean trySplitBucket(long startMs) {
    Bucket bucket = table.findBucket(startMs);
    if (bucket == null || !bucket.needsSplit()) {
      return true;
    }
    nextSplitStep = loadStep(nextSplitStep, bucket, bucket.getReplayOffset());
    if (!nextSplitStep.tryLoad()) {
      return false;
    }
    table.splitEvents(bucket, nextSplitStep.getEvents());
    nextSplitStep = loadStep(null, bucket, bucket.getReplayOffset());
    return true;
  }

  boolean tryPurgeEvents(PurgeStep step) {
    Bucket bucket = table.findBucket(step.startMs());
    if (bucket == null
        || bucket.getQueueId() != step.queueId()
        || !table.isPurgeable(bucket)
        || (step.offset() != bucket.getReplayOffset()
            && step.offset() != table.getPurgeOffset(bucket))) {
      return true;
    }
    nextPurgeStep = loadStep(nextPurgeStep, bucket, step.offset());
    if (!nextPurgeStep.tryLoad()) {
      return false;
    }
    if (table.purgeEvents(bucket, nextPurgeStep.getEvents(), step.droppedEvents())) {
      LOGGER.debug(
          RecoveryEvent.TIMERS_PURGED.getMarker(),
          "Purged the dead timers that are due from {}",
          bucket.getStartMs());
      nextPurgeStep = null;
      // A second without timers never fires, so nothing else would release its copies.
      bodies.discardSeconds(bucket.getStartMs(), bucket.getEndMs());
      queues.releaseObsoleteFiles();
    } else {
      nextPurgeStep = loadStep(null, bucket, table.getPurgeOffset(bucket));
    }
    return true;
  }

  private EventStep loadStep(@Nullable EventStep prepared, Bucket bucket, long offset) {
    EventStep step =
        prepared != null && prepared.startsAt(bucket, offset)
            ? prepared
            : new EventStep(queues, bucket, offset);
    step.tryLoad();
    return step;
  }
}
