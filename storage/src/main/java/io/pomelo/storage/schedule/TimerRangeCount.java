package io.pomelo.storage.schedule;

import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the live timers in a range of due times, by bucket, while apply continues. It reads only
 * the buckets that contain an end of the range.
 */
public final class TimerRangeCount {
  private final BucketScan.Factory scans;
  private final BucketTable table;
  private final long toMs;
  private final int maxCount;
  private final List<TimerCount> counts = new ArrayList<>();
  private @Nullable BucketScan scan;
  private long scannedTimerCount;

  /** The start of the part of the range that {@link #counts} does not cover. */
  private long nextDueMs;

  TimerRangeCount(BucketScan.Factory scans, long fromMs, long toMs, int maxCount) {
    this.scans = scans;
    this.toMs = toMs;
    this.maxCount = maxCount;
    table = scans.table();
    nextDueMs = fromMs;
  }

  /** Returns the first {@code maxCount} counts above 0, once the count is complete. */
  public List<TimerCount> getCounts() {
    return counts;
  }

  /**
   * Runs one step.
   *
   * @throws IOException if events are unreadable; the count cannot continue
   */
  public ScanStatus advanceCount() throws IOException {
    while (scan == null) {
      Bucket bucket = table.getLayout().findPendingBucketFrom(nextDueMs);
      if (bucket == null
          || Math.max(nextDueMs, bucket.getStartMs()) >= toMs
          || counts.size() == maxCount) {
        return ScanStatus.COMPLETE;
      }
      if (bucket.getStartMs() >= nextDueMs && bucket.getEndMs() <= toMs) {
        addCount(bucket, bucket.getLiveCount());
      } else {
        scan = scans.scanLiveTimers(bucket);
        scannedTimerCount = 0;
      }
    }
    Bucket bucket = scan.getBucket();
    // A scan also reports the fired timers of a bucket that is not drained yet.
    long minDueMs =
        bucket.getKind() == BucketKind.FINE
            ? Math.max(nextDueMs, table.getHighestFiredMs() + 1)
            : nextDueMs;
    ScanStatus status =
        scan.advanceScan(
            (_, _, dueMs) -> scannedTimerCount += dueMs >= minDueMs && dueMs < toMs ? 1 : 0);
    if (status != ScanStatus.COMPLETE) {
      return status;
    }
    if (!scan.hasLostEvents()) {
      addCount(bucket, scannedTimerCount);
    }
    scan = null;
    return ScanStatus.YIELDED;
  }

  private void addCount(Bucket bucket, long timerCount) {
    long endMs = Math.min(toMs, bucket.getEndMs());
    if (timerCount > 0) {
      counts.add(new TimerCount(Math.max(nextDueMs, bucket.getStartMs()), endMs, timerCount));
    }
    nextDueMs = endMs;
  }
}
