package io.pomelo.broker.retention;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.queue.QueueTable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader decides what expires and replicates the decision, so every replica serves the same
 * messages. Each replica then deletes the segments that nothing references.
 */
public final class RetentionService implements BrokerComponent {
  private static final int EXPIRE_MESSAGES = 80;
  private static final long AGE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SIZE_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final BrokerContext context;
  private final QueueTable queues;
  private final ConsumerService consumers;
  private final DiskUsage diskUsage;
  private @Nullable ExpiryScan scan;
  private long lastScanNanos;

  public RetentionService(
      BrokerContext context, QueueTable queues, ConsumerService consumers, DiskUsage diskUsage) {
    this.context = context;
    this.queues = queues;
    this.consumers = consumers;
    this.diskUsage = diskUsage;
    lastScanNanos = context.clock().getMonotonicNanos();
    context.dispatcher().registerCommandHandler(EXPIRE_MESSAGES, this::applyExpiry);
  }

  @Override
  public void poll() {
    if (scan == null && context.log().isLeader()) {
      scan = startScanIfDue();
    }
    if (scan != null && scan.advance()) {
      scan.getResult()
          .ifPresent(command -> context.proposer().proposeCommand(EXPIRE_MESSAGES, command));
      scan = null;
      lastScanNanos = context.clock().getMonotonicNanos();
    }
  }

  @Override
  public void onLeadershipLost() {
    scan = null;
  }

  private @Nullable ExpiryScan startScanIfDue() {
    long reclaimPosition = diskUsage.getReclaimPosition();
    long elapsedNanos = context.clock().getMonotonicNanos() - lastScanNanos;
    if (elapsedNanos < (reclaimPosition > 0 ? SIZE_SCAN_INTERVAL_NANOS : AGE_SCAN_INTERVAL_NANOS)) {
      return null;
    }
    long nowMs = context.log().getMajorityWallTimeMs();
    if (nowMs == Long.MIN_VALUE) {
      return null;
    }
    long sizeCutoff =
        reclaimPosition == 0 ? 0 : queues.getTimeline().findPositionByRecord(reclaimPosition);
    return new ExpiryScan(queues, consumers, nowMs, sizeCutoff);
  }

  private boolean applyExpiry(Command command) {
    ExpireCommand expiry = ExpireCommand.decode(command.body());
    // A subscription created or rewound since the scan may need these messages.
    if (expiry.getSubscriptionVersion() == consumers.getSubscriptionVersion()) {
      queues.expireMessages(expiry.getPositions());
    }
    return true;
  }
}
