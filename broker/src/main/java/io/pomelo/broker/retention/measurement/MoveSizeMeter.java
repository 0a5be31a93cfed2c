package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueMoves;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the messages of the hidden and the given-up queues during one term of leadership. They
 * belong to no topic's size, and this group cannot expire them. A pass reads all their entries, so
 * it runs only after a change.
 */
public final class MoveSizeMeter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveSizeMeter.class);

  /** Below it, no topic exceeds an automatic quota, and nothing expires early. */
  private static final double MIN_RETAINED_SHARE = 0.40;

  /** The pause after a pass, as a multiple of its duration. */
  private static final int PAUSE_FACTOR = 8;

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final BrokerContext context;
  private final QueueMoves moves;

  private long recordBytes;
  private long messageCount;

  /** The counters when the pass of the result began; null without a result. */
  private QueueMoves.@Nullable Counters resultCounters;

  // The running or the last pass.
  private @Nullable ReferenceScan scan;
  private QueueMoves.Counters startCounters;
  private long partialBytes;
  private long partialCount;
  private long startNanos;
  private long nextPassNanos;

  public MoveSizeMeter(BrokerContext context, QueueMoves moves) {
    this.context = context;
    this.moves = moves;
    startCounters = moves.getCounters();
    nextPassNanos = context.clock().getMonotonicNanos();
  }

  /** Returns the last pass's result, or 0 without one. */
  public long getRecordBytes() {
    return recordBytes;
  }

  /** Like {@link #getRecordBytes}, with the index entries. */
  public long getDiskBytes() {
    return recordBytes + messageCount * EntryBatch.ENTRY_BYTES;
  }

  /** Returns whether whole queues may be missing from the result. */
  public boolean hasUnmeasuredQueues() {
    return moves.hasUnexpirableQueues()
        && (resultCounters == null
            || resultCounters.handoverCount() != moves.getCounters().handoverCount());
  }

  /** Does a bounded amount of work, and returns whether the result has changed. */
  public boolean advanceMeasurement(long capacityBytes, long retainedBytes) {
    long previousBytes = recordBytes;
    if (!moves.hasUnexpirableQueues()
        || retainedBytes < (long) (capacityBytes * MIN_RETAINED_SHARE)) {
      discardResult();
      return previousBytes > 0;
    }
    QueueMoves.Counters counters = moves.getCounters();
    if (counters.activationCount() != startCounters.activationCount()) {
      // The messages of the activated queues would count twice.
      discardResult();
    }
    long nowNanos = context.clock().getMonotonicNanos();
    if (scan == null && !counters.equals(resultCounters) && nowNanos - nextPassNanos >= 0) {
      scan = moves.scanUnexpirableMessages();
      startCounters = counters;
      startNanos = nowNanos;
      partialBytes = 0;
      partialCount = 0;
    }
    if (scan != null && advancePass(scan)) {
      scan = null;
      nextPassNanos = nowNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (nowNanos - startNanos));
    }
    return recordBytes != previousBytes;
  }

  private void discardResult() {
    if (resultCounters != null || scan != null) {
      nextPassNanos = context.clock().getMonotonicNanos();
    }
    scan = null;
    resultCounters = null;
    recordBytes = 0;
    messageCount = 0;
  }

  /** Returns whether the pass has ended. */
  private boolean advancePass(ReferenceScan current) {
    try {
      ScanStatus status =
          current.advanceScan(
              (_, size, _) -> {
                partialBytes += size;
                partialCount++;
              });
      if (status == ScanStatus.COMPLETE) {
        resultCounters = startCounters;
        recordBytes = partialBytes;
        messageCount = partialCount;
      } else if (status == ScanStatus.YIELDED) {
        context.requestPoll();
      }
      return status == ScanStatus.COMPLETE;
    } catch (IOException e) {
      LOGGER.debug("Measuring the hidden and the given-up queues is postponed", e);
      return true;
    }
  }
}
