package io.pomelo.storage.log;

import io.pomelo.protocol.Clock;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.DiskFullException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the {@link SegmentPool} from the replica thread. It keeps a constant distance of prepared
 * space ahead of the log's end, one step at a time, so zeros are written at the log's own rate
 * rather than in a burst per segment. That space is also the reserve that remains when the disk
 * fills.
 */
final class Preallocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Preallocator.class);
  private static final int PREPARED_SEGMENT_COUNT = 2;

  /** The interval of free space queries, and of retries on a full disk. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum StepOutcome {
    PROGRESS,
    IDLE,
    DISK_FULL
  }

  private final SegmentFiles files;
  private final SegmentPool pool;
  private final StorageExecutors executors;
  private final Clock clock;
  private final int maxRecycledSegments;

  private StepOutcome lastOutcome = StepOutcome.PROGRESS;
  private boolean isStepRunning;
  private boolean isDiskFull;
  private long preparedPosition;
  private long lastRetainedSegment;
  private long refreshedAtNanos;
  private volatile long usableBytes;

  Preallocator(
      SegmentFiles files,
      SegmentPool pool,
      int maxRecycledSegments,
      StorageExecutors executors,
      Clock clock)
      throws IOException {
    this.files = files;
    this.pool = pool;
    this.maxRecycledSegments = maxRecycledSegments;
    this.executors = executors;
    this.clock = clock;
    this.refreshedAtNanos = clock.getMonotonicNanos();
    refreshUsableBytes();
  }

  /** Returns true from a failed preallocation until the whole distance is prepared again. */
  boolean isDiskFull() {
    return isDiskFull;
  }

  long getUsableBytes() {
    return isDiskFull ? 0 : usableBytes;
  }

  /** Returns false if writing up to {@code endPosition} is expected to fail for lack of space. */
  boolean hasSpaceFor(long endPosition) {
    return !isDiskFull || endPosition <= preparedPosition;
  }

  /** Starts a step if one is due. Nothing below {@code retainedPosition} is needed any longer. */
  void poll(long retainedPosition, long endPosition) {
    if (isStepRunning) {
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    boolean isRefreshDue = nowNanos - refreshedAtNanos >= REFRESH_INTERVAL_NANOS;
    if (isRefreshDue) {
      refreshedAtNanos = nowNanos;
      executors.executeIo(executors.preallocation(), this::refreshUsableBytes);
    }
    long retainedSegment = files.getSegment(retainedPosition);
    long targetPosition = endPosition + PREPARED_SEGMENT_COUNT * files.segmentSize();
    boolean hasWork =
        switch (lastOutcome) {
          case PROGRESS -> true;
          case IDLE -> preparedPosition < targetPosition;
          case DISK_FULL -> isRefreshDue;
        };
    if (hasWork || retainedSegment != lastRetainedSegment) {
      isStepRunning = true;
      lastRetainedSegment = retainedSegment;
      executors.executeIo(
          executors.preallocation(),
          () -> {
            StepOutcome outcome = runStep(endPosition, targetPosition, retainedSegment);
            long newPreparedPosition = pool.getPreparedPosition(endPosition);
            executors
                .replica()
                .execute(() -> completeStep(outcome, newPreparedPosition, targetPosition));
          });
    }
  }

  private void refreshUsableBytes() throws IOException {
    usableBytes = files.fileSystem().getUsableBytes(files.directory());
  }

  private StepOutcome runStep(long endPosition, long targetPosition, long retainedSegment)
      throws IOException {
    try {
      return pool.runStep(endPosition, targetPosition, retainedSegment, maxRecycledSegments)
          ? StepOutcome.PROGRESS
          : StepOutcome.IDLE;
    } catch (DiskFullException e) {
      return StepOutcome.DISK_FULL;
    }
  }

  private void completeStep(StepOutcome outcome, long newPreparedPosition, long targetPosition) {
    isStepRunning = false;
    lastOutcome = outcome;
    preparedPosition = newPreparedPosition;
    if (outcome == StepOutcome.DISK_FULL && !isDiskFull) {
      isDiskFull = true;
      LOGGER.warn(
          "The disk of {} is full; the log is prepared up to position {}",
          files.directory(),
          preparedPosition);
    } else if (isDiskFull && preparedPosition >= targetPosition) {
      isDiskFull = false;
      LOGGER.info("The disk of {} has space again", files.directory());
    }
  }
}
