package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.ScheduledBytes;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.HeldMessageScan;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.schedule.TimerTargetScan;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures each topic's <i>pending</i> messages during one term of leadership: its live timers, its
 * half messages and the messages behind those. A pass reads all timers, so it runs only when their
 * size may have changed by a noticeable part of the capacity. The timers that were scheduled since
 * the start of the last pass are added to its result.
 */
public final class PendingSizeMeter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingSizeMeter.class);

  /** All messages together must take 47% of the capacity before any exceed an automatic quota. */
  private static final double MIN_RETAINED_SHARE = 0.40;

  private static final int PASSES_PER_CAPACITY = 64;
  private static final int REPORTS_PER_CAPACITY = 256;

  // The pause after a pass, as a multiple of its duration. The log's growth shows no cancellation
  // or deletion, so those are found by the periodic passes, which are frequent at a quota.
  private static final int SHORT_PAUSE_FACTOR = 4;
  private static final int LONG_PAUSE_FACTOR = 100;
  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BrokerContext context;
  private final QueueTable queues;
  private final TimerService timers;
  private final TransactionService transactions;

  /** The counters at the start of the term. */
  private final ScheduledBytes initialScheduledBytes;

  /** The disk space of the records and their schedule events. */
  private Long2LongHashMap bytesByTopicId = new Long2LongHashMap(0);

  private boolean hasResult;
  private long totalBytes;
  private long resultUnpublishedBytes;
  private long resultEventBytes;
  private ScheduledBytes resultScheduledBytes = new ScheduledBytes();
  private long reportedGrowthBytes;

  // The running or the last pass.
  private Long2LongHashMap partialBytesByTopicId = new Long2LongHashMap(0);
  private @Nullable TimerTargetScan timerScan;
  private long partialEventBytes;
  private long nextHeldRow;
  private long startUnpublishedBytes;
  private long startPosition;
  private ScheduledBytes startScheduledBytes = new ScheduledBytes();
  private long startNanos;
  private long endNanos;

  public PendingSizeMeter(
      BrokerContext context,
      QueueTable queues,
      TimerService timers,
      TransactionService transactions) {
    this.context = context;
    this.queues = queues;
    this.timers = timers;
    this.transactions = transactions;
    startNanos = context.clock().getMonotonicNanos() - MIN_PERIOD_NANOS;
    endNanos = startNanos;
    initialScheduledBytes = timers.getScheduledBytes().copyCounters();
  }

  public boolean hasResult() {
    return hasResult;
  }

  /**
   * Returns the last pass's result, adjusted for what has been scheduled or become visible since.
   */
  public PendingSizes getSizes() {
    List<TopicMetadata> topics = queues.getMetadata().listTopics();
    LongSummaryStatistics history =
        topics.stream()
            .mapToLong(topic -> timers.estimateHistoryBytes(topic.topicId()))
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    Long2LongHashMap weightsByTopicId = new Long2LongHashMap(0);
    long measuredBytes = 0;
    long growthBytes = 0;
    for (TopicMetadata topic : topics) {
      long topicBytes = bytesByTopicId.get(topic.topicId());
      measuredBytes += topicBytes;
      long topicGrowthBytes = getGrowthBytes(counters -> counters.getTopicBytes(topic.topicId()));
      growthBytes += topicGrowthBytes;
      // The busy topics share one limit on history. Separate ones would add up to a full disk.
      long historyBytes = timers.estimateHistoryBytes(topic.topicId());
      boolean isBusy = (double) historyBytes >= history.getAverage() / 2;
      long weight = topicBytes + topicGrowthBytes + (isBusy ? history.getSum() : historyBytes);
      if (weight > 0) {
        weightsByTopicId.put(topic.topicId(), weight);
      }
    }
    return new PendingSizes(
        Math.max(0, measuredBytes - getReleasedBytes())
            + Math.min(growthBytes, getGrowthBytes(ScheduledBytes::getTotalBytes))
            + getSharedBytes(),
        weightsByTopicId,
        measuredBytes + growthBytes + history.getSum());
  }

  /**
   * Returns the disk space of the topic's timers of this term, as if none had been cancelled. It
   * stands in for the first pass, which can take longer than the disk needs to fill.
   */
  public long estimateUnmeasuredBytes(int topicId) {
    long recordBytes = getTermGrowthBytes(counters -> counters.getTopicBytes(topicId));
    long allBytes = Math.max(recordBytes, getTermGrowthBytes(ScheduledBytes::getTotalBytes));
    return recordBytes
        + (long) ((double) recordBytes / Math.max(1, allBytes) * timers.getEventDiskBytes());
  }

  private long getTermGrowthBytes(ToLongFunction<ScheduledBytes> counter) {
    return getGrowthBytes(counter, initialScheduledBytes);
  }

  /** Returns the size of the pending records without their schedule events; 0 without a result. */
  public long getRecordBytes() {
    return hasResult
        ? Math.max(0, totalBytes - resultEventBytes - getReleasedBytes())
            + getGrowthBytes(ScheduledBytes::getTotalBytes)
        : 0;
  }

  /** Returns by how much a counter has risen since the start of the last pass. */
  private long getGrowthBytes(ToLongFunction<ScheduledBytes> counter) {
    return hasResult ? getGrowthBytes(counter, resultScheduledBytes) : 0;
  }

  private long getGrowthBytes(ToLongFunction<ScheduledBytes> counter, ScheduledBytes base) {
    return Math.max(0, counter.applyAsLong(timers.getScheduledBytes()) - counter.applyAsLong(base));
  }

  /** Returns what schedule queues take beyond the topics' sizes: history, journal and padding. */
  private long getSharedBytes() {
    return hasResult ? Math.max(0, timers.getEventDiskBytes() - resultEventBytes) : 0;
  }

  /** Returns about how much of the measured size has since become visible, and is backlog now. */
  private long getReleasedBytes() {
    return Math.max(0, resultUnpublishedBytes - getUnpublishedBytes());
  }

  /**
   * Does a bounded amount of work, and returns whether the sizes have changed. {@code
   * isQuotaReached} says whether sends are refused or messages may be dropped.
   */
  public boolean advanceMeasurement(
      long capacityBytes, long retainedBytes, boolean isQuotaReached) {
    boolean hasChanged = advancePassIfDue(capacityBytes, retainedBytes, isQuotaReached);
    long growthBytes =
        hasResult || retainedBytes < (long) (capacityBytes * MIN_RETAINED_SHARE)
            ? getGrowthBytes(ScheduledBytes::getTotalBytes)
            : getTermGrowthBytes(ScheduledBytes::getTotalBytes);
    if (hasChanged
        || Math.abs(growthBytes - reportedGrowthBytes) > capacityBytes / REPORTS_PER_CAPACITY) {
      reportedGrowthBytes = growthBytes;
      return true;
    }
    return false;
  }

  private boolean advancePassIfDue(long capacityBytes, long retainedBytes, boolean isQuotaReached) {
    if (timerScan == null
        && !isQuotaReached
        && retainedBytes < (long) (capacityBytes * MIN_RETAINED_SHARE)) {
      if (hasResult) {
        bytesByTopicId = new Long2LongHashMap(0);
        hasResult = false;
      }
      return false;
    }
    if (timerScan == null && isPassDue(capacityBytes / PASSES_PER_CAPACITY, isQuotaReached)) {
      timerScan = timers.scanTargets();
      partialBytesByTopicId = new Long2LongHashMap(0);
      partialEventBytes = 0;
      nextHeldRow = 0;
      startUnpublishedBytes = getUnpublishedBytes();
      startPosition = context.logRetention().getEndPosition();
      startScheduledBytes = timers.getScheduledBytes().copyCounters();
      startNanos = context.clock().getMonotonicNanos();
    }
    if (timerScan == null) {
      return false;
    }
    try {
      ScanStatus status = advancePass(timerScan);
      if (status == ScanStatus.YIELDED) {
        context.requestPoll();
      }
      if (timerScan.hasRepeatedBucket()) {
        startUnpublishedBytes = resultUnpublishedBytes;
        endPass();
        return false;
      }
      if (status != ScanStatus.COMPLETE) {
        return false;
      }
    } catch (IOException e) {
      LOGGER.debug("Measuring the pending timers is postponed", e);
      endPass();
      return false;
    }
    endPass();
    boolean hasChanged = !hasResult || !partialBytesByTopicId.equals(bytesByTopicId);
    hasResult = true;
    resultUnpublishedBytes = startUnpublishedBytes;
    resultEventBytes = partialEventBytes;
    resultScheduledBytes = startScheduledBytes;
    bytesByTopicId = partialBytesByTopicId;
    totalBytes = bytesByTopicId.values().stream().mapToLong(Long::longValue).sum();
    return hasChanged;
  }

  private boolean isPassDue(long thresholdBytes, boolean isQuotaReached) {
    long pauseNanos = context.clock().getMonotonicNanos() - endNanos;
    long durationNanos = endNanos - startNanos;
    if (pauseNanos < SHORT_PAUSE_FACTOR * durationNanos) {
      return false;
    }
    if (Math.abs(getUnpublishedBytes() - startUnpublishedBytes) >= thresholdBytes) {
      return true;
    }
    return pauseNanos >= MIN_PERIOD_NANOS
        && (!hasResult
            || (isQuotaReached && totalBytes > 0)
            || (totalBytes >= thresholdBytes && pauseNanos >= LONG_PAUSE_FACTOR * durationNanos));
  }

  /** Returns a counter that grows by at least as much as the pending records do. */
  private long getUnpublishedBytes() {
    return context.dispatcher().getCommandPosition() - queues.getTotalPublishedBytes();
  }

  /** A delayed half message becomes a timer, so this order misses none. */
  private ScanStatus advancePass(TimerTargetScan scan) throws IOException {
    if (nextHeldRow >= 0) {
      HeldMessageScan held = transactions.scanHeldMessages(nextHeldRow);
      while (held.nextMessage()) {
        addMessage(held.getQueueId(), held.getPosition(), held.getSize() + EntryBatch.ENTRY_BYTES);
      }
      if (!held.isComplete()) {
        nextHeldRow = held.getRow() + 1L;
        return ScanStatus.YIELDED;
      }
      nextHeldRow = -1;
    }
    // The scan includes the fired timers of a bucket until all have fired, but those are backlog.
    return scan.advanceRecordScan(
        Math.max(
            context.dispatcher().getCommandTimestampMs(), context.log().getMajorityWallTimeMs()),
        (queueId, position, recordBytes, eventBytes) -> {
          // A later timer counts as growth.
          if (position < startPosition) {
            partialEventBytes += eventBytes;
            addMessage(queueId, position, recordBytes + eventBytes);
          }
        });
  }

  private void addMessage(int queueId, long position, int size) {
    TopicMetadata topic = queues.findTopic(queueId, position);
    if (topic != null) {
      partialBytesByTopicId.put(topic.topicId(), partialBytesByTopicId.get(topic.topicId()) + size);
    }
  }

  private void endPass() {
    timerScan = null;
    endNanos = context.clock().getMonotonicNanos();
  }
}
