package io.pomelo.broker.retention;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.storage.log.LogRetention;

/** Compares this replica's files with its disk budget, or with the device if that has less room. */
public final class DiskUsage {
  private static final double RECLAIM_SHARE = 0.70;

  /** The rest is reserved for decisions, firing, offset commits, checkpoints and spare segments. */
  private static final double SEND_SHARE = 0.90;

  private final LogRetention log;
  private final QueueTable queues;
  private final TimerService timers;
  private final long budgetBytes;

  public DiskUsage(BrokerContext context, QueueTable queues, TimerService timers) {
    log = context.logRetention();
    this.queues = queues;
    this.timers = timers;
    budgetBytes = context.options().diskBudgetBytes();
  }

  /** Throws {@link ErrorCode#DISK_FULL} if only the reserved space is left. */
  public void checkSendSpace() {
    long usedBytes = getUsedBytes();
    long capacityBytes = getCapacityBytes(usedBytes);
    if (usedBytes > (long) (capacityBytes * SEND_SHARE)) {
      throw new PomeloException(
          ErrorCode.DISK_FULL,
          "the leader uses "
              + (usedBytes >> 20)
              + " of the "
              + (capacityBytes >> 20)
              + " MiB that its "
              + (capacityBytes < budgetBytes ? "disk" : "disk-budget")
              + " allows; sends resume when messages are consumed or expire, or space is added");
    }
  }

  /** Returns how many bytes retention should reclaim at any age; 0 if there is enough space. */
  long getExcessBytes() {
    long usedBytes = getUsedBytes();
    return Math.max(0, usedBytes - (long) (getCapacityBytes(usedBytes) * RECLAIM_SHARE));
  }

  private long getUsedBytes() {
    return log.getEndPosition()
        - log.getStartPosition()
        + queues.getIndexStore().getDiskBytes()
        + timers.getDiskBytes();
  }

  private long getCapacityBytes(long usedBytes) {
    return usedBytes + Math.min(budgetBytes - usedBytes, log.getUsableDiskBytes());
  }
}
