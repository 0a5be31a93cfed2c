package io.pomelo.broker.admission;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.ApplyTimeline;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.machine.StateMachine;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Measures how long accepted work waits for this replica's own CPU, disk or network: from its
 * commit to its apply, and from its apply to its delivery.
 */
public final class ReplicaBacklog implements BrokerComponent {
  /** Well above the delay at which {@link BacklogWindow} holds a group that it throttles. */
  private static final long OUTPACED_DELAY_MS = 2 * BacklogWindow.TARGET_DELAY_MS;

  private static final long RECENT_PERIOD_MS = 100;

  /** Firing spreads a burst over this long, and only then has no more capacity to add. */
  private static final long FIRING_ALLOWANCE_MS = 3000;

  /** An adapter that has stopped reporting must not throttle sends indefinitely. */
  private static final long PULL_REPORT_TIMEOUT_MS = 1000;

  private final BrokerContext context;
  private final ReplicatedLog log;
  private final LongSupplier firingLagMs;
  private final CounterHistory commitPositions = new CounterHistory();
  private final CounterHistory appliedPositions = new CounterHistory();

  /** False while the replica has no leader or is recovering, when it serves no consumer. */
  private boolean isServing;

  private long deliveryDelayMs;

  /** What the RocketMQ adapter of this node has reported about its consumers. */
  private long pullDelayMs;

  private long pullReportMs;

  /** {@code firingLagMs} returns for how long the leader has left due timers unfired. */
  public ReplicaBacklog(BrokerContext context, LongSupplier firingLagMs) {
    this.firingLagMs = firingLagMs;
    this.context = context;
    log = context.log();
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.REPORT_PULL_DELAY,
            Wire::readVarInt,
            (request, delayMs) -> {
              pullDelayMs = delayMs;
              pullReportMs = context.clock().getMonotonicMs();
              request.sendResponse(createTimeline());
            });
  }

  @Override
  public void poll() {
    boolean wasServing = isServing;
    isServing = log.isLeader() || log.hasRecentLeaderContact();
    if (!isServing) {
      return;
    }
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs - pullReportMs > PULL_REPORT_TIMEOUT_MS) {
      pullDelayMs = 0;
    }
    long appliedPosition = log.getAppliedPosition();
    if (!wasServing) {
      // An outage is no sign of overload, so the log just before it counts as new.
      long recentPosition = appliedPosition - context.options().getMaxUnappliedBytes();
      commitPositions.reset(nowMs, recentPosition);
      appliedPositions.reset(nowMs, recentPosition);
    }
    commitPositions.recordValue(nowMs, appliedPosition + log.getApplyLagBytes());
    appliedPositions.recordValue(nowMs, appliedPosition);
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    samples.add(MetricSample.ofDuration(Metric.BACKLOG_DELAY_SECONDS, Math.max(0, getDelayMs())));
  }

  /** Returns the time since {@code position} was applied, up to about ten seconds. */
  public long computeAppliedAgeMs(long position) {
    return appliedPositions.computeAgeMs(position);
  }

  public boolean isLeader() {
    return log.isLeader();
  }

  public void setDeliveryDelayMs(long deliveryDelayMs) {
    this.deliveryDelayMs = deliveryDelayMs;
  }

  /** Returns the whole delay, or {@link StateMachine#UNKNOWN_DELAY} unless the replica serves. */
  public long getDelayMs() {
    return addApplyDelay(Math.max(deliveryDelayMs, pullDelayMs));
  }

  private long addApplyDelay(long delayMs) {
    if (!isServing || log.isRecovering()) {
      return StateMachine.UNKNOWN_DELAY;
    }
    long applyDelayMs =
        log.getApplyLagBytes() == 0 ? 0 : commitPositions.computeAgeMs(log.getAppliedPosition());
    return applyDelayMs + delayMs;
  }

  /** Returns, on the leader, the delay of firing and of the fastest majority that includes it. */
  public long computeGroupDelayMs() {
    long firingDelayMs = Math.max(0, firingLagMs.getAsLong() - FIRING_ALLOWANCE_MS);
    return firingDelayMs + Math.max(getDelayMs(), log.getFollowerBacklogDelayMs());
  }

  /**
   * Returns whether this is a follower that is far behind, and for which the leader does not slow
   * down. The leader admits what a majority can serve, so such a follower is the only slow replica.
   */
  public boolean isOutpaced() {
    // Closing a stream would not help the adapter, which moves its own consumers.
    return isOutpaced(addApplyDelay(deliveryDelayMs));
  }

  /** Returns the same for a part of the replica's work that has waited for {@code delayMs}. */
  public boolean isOutpaced(long delayMs) {
    return isServing
        && !log.isLeader()
        && delayMs > OUTPACED_DELAY_MS
        && 2 * commitPositions.computeMeanIncrease(delayMs, RECENT_PERIOD_MS)
            > commitPositions.computeMeanIncrease(delayMs, delayMs);
  }

  private ApplyTimeline createTimeline() {
    return new ApplyTimeline(
        LongStream.range(0, CounterHistory.SPAN_MS / ApplyTimeline.INTERVAL_MS)
            .map(index -> appliedPositions.getValue(index * ApplyTimeline.INTERVAL_MS))
            .mapToObj(context.recordIds()::toId)
            .toList());
  }
}
