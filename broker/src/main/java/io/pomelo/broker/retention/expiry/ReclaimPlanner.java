package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.AgeCorrection;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.HistoryMeter;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.measurement.MoveSizeMeter;
import io.pomelo.broker.retention.measurement.PendingSizeMeter;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, for one term of leadership, how far acknowledged messages expire at any age. They free
 * the disk's excess and no more. Normally that is a prefix of the log of the same size, and
 * otherwise the result of a {@link ReclaimSearch}. Each topic stops at the limit that the last
 * {@link HistoryLimitPass} has found.
 */
final class ReclaimPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReclaimPlanner.class);

  /** A search follows the previous one after this time, or after the duration of that one. */
  private static final long MIN_DELAY_MS = 100;

  // These multiply the delay while the log hardly grows, so that only acknowledgements matter.
  private static final int SHORTAGE_DELAY_FACTOR = 4;
  private static final int IDLE_DELAY_FACTOR = 100;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final DiskUsage diskUsage;
  private final LiveRecords liveRecords;
  private final HistoryMeter historyMeter;
  private final PendingSizeMeter pendingSizes;
  private final MoveSizeMeter moveSizes;
  private final AgeCorrection ageCorrection;

  private @Nullable HistoryLimitPass limitPass;
  private @Nullable AgeCutoffs limitAges;
  private Long2LongHashMap limitsByTopicId = new Long2LongHashMap(0);

  /** The {@link HistoryMeter#getPassCount} with which the last limit pass began. */
  private long meterPassCount;

  private @Nullable ReclaimSearch search;
  private @Nullable ReclaimCutoffs searchResult;
  private long searchLogEndPosition;
  private long searchStartMs;
  private long searchEndMs;

  ReclaimPlanner(
      BrokerContext context,
      QueueTable queues,
      ConsumerService consumers,
      DiskUsage diskUsage,
      LiveRecords liveRecords,
      HistoryMeter historyMeter,
      PendingSizeMeter pendingSizes,
      MoveSizeMeter moveSizes,
      AgeCorrection ageCorrection) {
    this.historyMeter = historyMeter;
    this.pendingSizes = pendingSizes;
    this.moveSizes = moveSizes;
    this.ageCorrection = ageCorrection;
    this.context = context;
    this.queues = queues;
    this.consumers = consumers;
    this.diskUsage = diskUsage;
    this.liveRecords = liveRecords;
    searchStartMs = context.clock().getMonotonicMs();
    searchEndMs = searchStartMs;
  }

  void poll() {
    updateLimits();
    long nowMs = context.clock().getMonotonicMs();
    if (search == null && limitAges != null && !limitsByTopicId.isEmpty() && isSearchDue(nowMs)) {
      search =
          new ReclaimSearch(
              context.logRetention(),
              queues,
              consumers,
              diskUsage,
              liveRecords,
              limitsByTopicId,
              limitAges);
      searchLogEndPosition = context.logRetention().getEndPosition();
      searchStartMs = nowMs;
    }
    if (search != null && advanceSearch(search)) {
      search = null;
      searchEndMs = nowMs;
    }
  }

  /**
   * Returns the cutoffs for one expiry scan. The result of a search is used only once, because each
   * later acknowledgement below it would expire more than the excess.
   */
  ReclaimCutoffs takeCutoffs() {
    ReclaimCutoffs result = searchResult;
    searchResult = null;
    long excessBytes = diskUsage.getExcessBytes();
    if (excessBytes > 0 && result != null) {
      return result;
    }
    return createCutoffs(
        excessBytes <= 0 || hasManyCompactedBytes()
            ? 0
            : diskUsage.getMeter().findPrefixEnd(excessBytes));
  }

  /** Returns cutoffs that expire all acknowledged messages, for a group that is being removed. */
  ReclaimCutoffs createDrainingCutoffs() {
    Long2LongHashMap unlimited = new Long2LongHashMap(Long.MAX_VALUE);
    return new ReclaimCutoffs(queues.getTimeline().findPositionByRecord(Long.MAX_VALUE), unlimited);
  }

  /** Stays within the timeline, so that later messages become visible above the cutoff. */
  private ReclaimCutoffs createCutoffs(long position) {
    return new ReclaimCutoffs(
        Math.min(position, queues.getTimeline().findPositionByRecord(position)), limitsByTopicId);
  }

  private void updateLimits() {
    if (limitPass == null && historyMeter.getPassCount() != meterPassCount) {
      long nowMs = context.log().getMajorityWallTimeMs();
      // Limits are ready before the excess arises, and are not kept from an earlier shortage.
      if (historyMeter.getPassCount() == 0
          || diskUsage.getExcessBytes() < -2 * diskUsage.getNormalExcessBytes()) {
        limitsByTopicId = new Long2LongHashMap(0);
      } else if (nowMs != Long.MIN_VALUE) {
        limitPass =
            new HistoryLimitPass(
                context,
                queues,
                consumers,
                diskUsage,
                historyMeter,
                pendingSizes,
                moveSizes,
                new AgeCutoffs(queues, ageCorrection, nowMs));
      }
      meterPassCount = historyMeter.getPassCount();
    }
    if (limitPass != null && limitPass.advancePass()) {
      limitsByTopicId = limitPass.getLimitsByTopicId();
      limitAges = limitPass.getAges();
      limitPass = null;
    }
  }

  /** Any cutoff in the log would expire all acknowledged messages of the compacted files. */
  private boolean hasManyCompactedBytes() {
    return liveRecords.getCompactedStore().getDiskBytes() > diskUsage.getNormalExcessBytes();
  }

  private boolean isSearchDue(long nowMs) {
    long delayCount = (nowMs - searchEndMs) / Math.max(MIN_DELAY_MS, searchEndMs - searchStartMs);
    long normalExcessBytes = diskUsage.getNormalExcessBytes();
    if (delayCount < 1 || diskUsage.getExcessBytes() <= normalExcessBytes) {
      return false;
    }
    return context.logRetention().getEndPosition() - searchLogEndPosition >= normalExcessBytes
        || delayCount >= (diskUsage.isShortOfSpace() ? SHORTAGE_DELAY_FACTOR : IDLE_DELAY_FACTOR);
  }

  /** Returns whether {@code current} has ended. */
  private boolean advanceSearch(ReclaimSearch current) {
    try {
      ScanStatus status = current.runStep();
      if (status == ScanStatus.COMPLETE) {
        searchResult = current.getCutoffs();
      } else if (status == ScanStatus.YIELDED) {
        context.requestPoll();
      }
      return status == ScanStatus.COMPLETE;
    } catch (IOException e) {
      LOGGER.warn("Expiry is postponed, because references are unreadable: {}", e.getMessage());
      return true;
    }
  }
}
