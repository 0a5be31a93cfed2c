package io.pomelo.broker.core;

import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.storage.staging.StagingLimits;

/**
 * Local budgets. They bound caches and admission, and affect replicated state only through the log.
 *
 * @param memoryBudgetBytes the whole node's budget, of which the broker uses the shares below
 * @param diskBudgetBytes for the log, the indexes and the schedule queues together
 * @param copiesTimerBodies see {@link StagingLimits#isCopyEnabled}
 * @param minLinkCount how many segments compaction links however few of their records are live. It
 *     only wastes space, and lets the simulator's small, padded logs reach the linked files: see
 *     journal/log-holes.md
 */
public record BrokerOptions(
    long memoryBudgetBytes, long diskBudgetBytes, boolean copiesTimerBodies, int minLinkCount) {
  public BrokerOptions(long memoryBudgetBytes, long diskBudgetBytes, boolean copiesTimerBodies) {
    this(memoryBudgetBytes, diskBudgetBytes, copiesTimerBodies, /* minLinkCount= */ 0);
  }

  public BrokerOptions(long memoryBudgetBytes, long diskBudgetBytes) {
    this(memoryBudgetBytes, diskBudgetBytes, /* copiesTimerBodies= */ true);
  }

  public StagingLimits getStagingLimits() {
    return new StagingLimits(memoryBudgetBytes / 32 * 7, diskBudgetBytes / 16, copiesTimerBodies);
  }

  /**
   * Returns the off-heap budget of index tails. Their journal takes three times as much disk, so
   * the disk budget bounds it too.
   */
  public long getIndexMemoryBytes() {
    return Math.min(memoryBudgetBytes / 8, diskBudgetBytes / 24);
  }

  /** Returns the same as {@link #getIndexMemoryBytes} for schedule queues. */
  public long getTimerMemoryBytes() {
    // With less, an hour of fine buckets writes mostly padding, which takes more than the journal.
    long preferredBytes = 8L << 20;
    long minBytes = preferredBytes <= diskBudgetBytes / 24 ? preferredBytes : 0;
    return Math.min(memoryBudgetBytes / 32, Math.max(diskBudgetBytes / 96, minBytes));
  }

  /** Returns the heap for the timers of one second. More of them are loaded in parts. */
  public long getTimerBucketBytes() {
    return getStateBudgetBytes() / 4;
  }

  public long getDeliveryMemoryBytes() {
    return memoryBudgetBytes / 16;
  }

  /**
   * Returns the budget that the node reports for replicated state. A node has at least 256MiB;
   * smaller budgets only shrink the caches of tests.
   */
  public long getStateBudgetBytes() {
    return Math.max(memoryBudgetBytes, 256L << 20);
  }

  /** Returns the heap of open transactions above which this node, as leader, admits no more. */
  public long getTransactionMemoryBytes() {
    return MemoryUse.TRANSACTIONS.getLimitBytes(memoryBudgetBytes);
  }

  /** Returns the heap budget of the references that one compaction pass collects. */
  public long getCompactionMemoryBytes() {
    return memoryBudgetBytes / 64;
  }

  /** Returns the proposed and unapplied bytes above which the leader admits no send. */
  public long getMaxUnappliedBytes() {
    return Math.min(memoryBudgetBytes / 32, 64L << 20);
  }

  /** Returns the budget of the sends that wait for admission. */
  public long getWaitingSendBytes() {
    return getMaxUnappliedBytes() / 2;
  }
}
