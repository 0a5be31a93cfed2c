package io.pomelo.broker.retention.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every threshold on a replica's disk use, as pure functions. Each row of the decision table takes
 * effect above its share of the capacity, or of the budget where it says so. {@link
 * io.pomelo.broker.retention.measurement.DiskMeter} defines the measures. For compaction, the
 * retained bytes include {@link #estimateGrowthDuringCopy}.
 *
 * <pre>
 * Measure   Share       Condition                  Decision
 * retained  70%                                    acknowledged messages expire early
 * retained  71%                                    the leader searches for what frees the excess
 * retained  73% (80%)   (if the log start moves)   compact a prefix that is at most 50% live
 * retained  75% (87%)                              compact a prefix that is at most 89% live
 * retained  81% (92%)                              compact a prefix that is at most 98% live
 * retained  82%                                    no space for outages or for snapshots' files
 * retained  85%                                    compaction is neither postponed nor paced
 * retained  87%                                    whole segments above 89% live are copied too
 * retained  88%         copying                    bulk sends reach this only at the copy's end
 * used      87%                                    space is short: checkpoints are frequent
 * used      89%         freeing space, not copying bulk sends wait
 * used      90%         not freeing space          sends are refused
 * used      92%         copying                    bulk sends wait
 * used      92% budget                             a follower pauses replication
 * used      93%                                    sends are refused
 * used      94%                                    compaction has only its minimum of space
 * used      95% budget                             a follower asks its leader to refuse sends
 * </pre>
 */
public final class DiskPolicy {
  /** The copy cost at which compaction starts: it copies at most as much as it frees. */
  public static final double BASE_COPY_COST = 1;

  private static final double RECLAIM_SHARE = 0.70;
  private static final double OUTAGE_SHARE = 0.82;
  private static final double URGENT_SHARE = 0.85;
  private static final double SHORTAGE_SHARE = 0.87;

  /** The rest is for decisions, firing, offset commits, compaction and recycled segments. */
  private static final double SEND_SHARE = 0.90;

  // While space is being freed, bulk sends wait from the first share on, and the others are refused
  // only from the second. A compaction pass adds its copies before it frees anything.
  private static final double THROTTLE_SHARE = 0.89;
  private static final double TRANSIENT_SEND_SHARE = 0.93;

  /** A copy may free nothing before its end. */
  private static final double COPY_END_SHARE = 0.88;

  private static final double REPLICATION_SHARE = 0.92;
  private static final double COMPACTION_SHARE = 0.94;
  private static final double FOLLOWER_SEND_SHARE = 0.95;

  /**
   * Normally expiry releases the log at once, and the excess stays below this share. Behind a live
   * record it grows. The range that is searched for space then grows with its cube, so that it
   * passes any backlog well before sends are refused.
   */
  private static final double NORMAL_EXCESS_SHARE = 0.01;

  /** In a shortage, retired index and schedule files of this share are worth two checkpoints. */
  private static final double MIN_PROTECTED_SHARE = 0.01;

  /** The rate at which compaction is assumed to copy timers, with its scans. */
  private static final double COPIED_TIMERS_PER_SECOND = 200_000;

  /** Replaces that rate with links, when only the two scans precede the first freed segment. */
  private static final double SCANNED_TIMERS_PER_SECOND = 2_000_000;

  /**
   * Above {@code retainedShare} of the capacity, copying one byte must free {@code copyCost} bytes.
   *
   * @param advancingRetainedShare replaces {@code retainedShare} while the start of the log
   *     advances without compaction
   */
  public record CompactionLevel(
      double retainedShare, double advancingRetainedShare, double copyCost) {}

  private static final List<CompactionLevel> DESCENDING_LEVELS =
      List.of(
          new CompactionLevel(0.81, 0.92, 1.0 / 64),
          new CompactionLevel(0.75, 0.87, 1.0 / 8),
          new CompactionLevel(0.73, 0.80, BASE_COPY_COST));

  /** What compaction is copying, compared with the space that remains for sends. */
  public enum CopyState {
    IDLE,
    COPYING,
    /** The remaining space is needed for the sends during the rest of the copy. */
    BEHIND_SENDS
  }

  private DiskPolicy() {}

  public static boolean refusesSends(long usedBytes, long capacityBytes, boolean isFreeingSpace) {
    return usedBytes
        > computeBytes(capacityBytes, isFreeingSpace ? TRANSIENT_SEND_SHARE : SEND_SHARE);
  }

  public static boolean delaysBulkSends(
      long usedBytes, long capacityBytes, boolean isFreeingSpace, CopyState copy) {
    return switch (copy) {
      case IDLE -> isFreeingSpace && usedBytes > computeBytes(capacityBytes, THROTTLE_SHARE);
      case COPYING -> usedBytes > computeBytes(capacityBytes, REPLICATION_SHARE);
      case BEHIND_SENDS -> true;
    };
  }

  /** Returns the bytes until space is short; negative if sends are refused or soon will be. */
  public static long computeHeadroomBytes(long usedBytes, long capacityBytes) {
    return computeBytes(capacityBytes, SHORTAGE_SHARE) - usedBytes;
  }

  /** Returns whether a follower should pause replication. A full device pauses it anyway. */
  public static boolean isNearBudget(long usedBytes, long budgetBytes) {
    return usedBytes > computeBytes(budgetBytes, REPLICATION_SHARE);
  }

  /** Returns whether a follower should ask its leader to refuse sends. */
  public static boolean isAtBudget(long usedBytes, long budgetBytes) {
    return usedBytes > computeBytes(budgetBytes, FOLLOWER_SEND_SHARE);
  }

  /**
   * Returns whether space is short, and {@code protectedBytes} of retired files await checkpoints.
   * They are not retained, so they start neither expiry nor compaction, and refused sends cause no
   * checkpoint.
   */
  public static boolean needsCheckpoint(long usedBytes, long capacityBytes, long protectedBytes) {
    return computeHeadroomBytes(usedBytes, capacityBytes) < 0
        && protectedBytes > computeBytes(capacityBytes, MIN_PROTECTED_SHARE);
  }

  /** Returns how much should be freed by early expiry; it may be negative. */
  public static long computeExcessBytes(long retainedBytes, long capacityBytes) {
    return retainedBytes - computeBytes(capacityBytes, RECLAIM_SHARE);
  }

  /** Returns the excess above which expiry has evidently released no log. */
  public static long computeNormalExcessBytes(long capacityBytes) {
    return computeBytes(capacityBytes, NORMAL_EXCESS_SHARE);
  }

  /** Returns the size of the log prefix in which expiry and compaction search for space. */
  public static long computeSearchedBytes(long retainedBytes, long capacityBytes) {
    double excessShare =
        Math.max(0, (double) retainedBytes / Math.max(1, capacityBytes) - RECLAIM_SHARE);
    double searchedShare =
        excessShare * Math.max(1, Math.pow(excessShare / NORMAL_EXCESS_SHARE, 2));
    return (long) Math.min(searchedShare * capacityBytes, (double) retainedBytes);
  }

  /**
   * Returns what remains for topics whose expiry another group's outage has stopped, and for the
   * files that a snapshot transfer keeps; it may be negative.
   */
  public static long computeOutageSpaceBytes(long retainedBytes, long capacityBytes) {
    return computeBytes(capacityBytes, OUTAGE_SHARE) - retainedBytes;
  }

  /**
   * Returns how much the log grows while {@code timerCount} pending timers are copied out of it.
   * The count includes timers that are already compacted, so {@code retainedLogBytes} bounds the
   * result.
   */
  public static long estimateGrowthDuringCopy(
      long timerCount, long retainedLogBytes, double logBytesPerSecond) {
    double copySeconds = (double) timerCount / COPIED_TIMERS_PER_SECOND;
    return Math.min(retainedLogBytes, (long) (copySeconds * logBytesPerSecond));
  }

  /** Replaces {@link #estimateGrowthDuringCopy} if mostly live segments are linked. */
  public static long estimateGrowthDuringScans(
      long timerCount, long retainedLogBytes, double logBytesPerSecond) {
    return estimateGrowthDuringCopy(
        (long) (timerCount * COPIED_TIMERS_PER_SECOND / SCANNED_TIMERS_PER_SECOND),
        retainedLogBytes,
        logBytesPerSecond);
  }

  /**
   * Returns the least that copying one live byte of a segment must free, if it could be linked
   * instead. {@code retainedShare} includes no estimate of growth.
   */
  public static double findMinSegmentCopyCost(double retainedShare) {
    return retainedShare > SHORTAGE_SHARE ? 1.0 / 64 : 1.0 / 8;
  }

  /** Returns null if the disk needs no compaction. */
  public static @Nullable CompactionLevel findCompactionLevel(
      double retainedShare, boolean isLogAdvancing) {
    for (CompactionLevel level : DESCENDING_LEVELS) {
      if (retainedShare
          > (isLogAdvancing ? level.advancingRetainedShare() : level.retainedShare())) {
        return level;
      }
    }
    return null;
  }

  /** Returns the share of the capacity that remains until compaction is urgent, or less than 0. */
  public static double computeCompactionSlack(double retainedShare) {
    return URGENT_SHARE - retainedShare;
  }

  /** Returns the space for copies whose originals still exist; it may be negative. */
  public static long computeCompactionSpaceBytes(long usedBytes, long capacityBytes) {
    return computeBytes(capacityBytes, COMPACTION_SHARE) - usedBytes;
  }

  /** Returns the space for bulk sends until the end of a copy; it may be negative. */
  public static double computeCopyHeadroomBytes(long retainedBytes, long capacityBytes) {
    return (double) capacityBytes * COPY_END_SHARE - (double) retainedBytes;
  }

  private static long computeBytes(long capacityBytes, double share) {
    return (long) (capacityBytes * share);
  }
}
