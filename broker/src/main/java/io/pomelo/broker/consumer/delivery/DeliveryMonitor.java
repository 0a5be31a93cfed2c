package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.admission.ReplicaBacklog;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StreamDelay;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reports the longest {@link StreamDelay} to the {@link ReplicaBacklog}, and moves streams off a
 * follower that is slower than the rest of its group.
 *
 * <p>A network that is slightly too slow fills only the busiest connections, just as their
 * consumers' own networks would. That must not throttle sends, but a follower can move those
 * streams to the leader. There, replication is the largest flow, so a full network delays commits
 * and admission follows. See journal/late-timers.md.
 */
final class DeliveryMonitor {
  private static final long SAMPLE_INTERVAL_MS = 10;

  /** Long enough for the effect of one closed stream to show. */
  private static final long SHED_INTERVAL_MS = 100;

  /** A connection that has accepted no record for this long belongs to a stopped client. */
  private static final long STALL_MS = 200;

  /** A slow network frees the socket buffer in large steps, up to this far apart. */
  private static final long MAX_DRAIN_INTERVAL_MS = 2000;

  private static final String OUTPACED_MESSAGE = "the replica is slower than the rest of its group";

  private final Clock clock;
  private final StreamTable streams;
  private final GroupState groups;
  private final ReplicaBacklog backlog;
  private long sampleMs;
  private long nextShedMs;

  DeliveryMonitor(Clock clock, StreamTable streams, GroupState groups, ReplicaBacklog backlog) {
    this.clock = clock;
    this.streams = streams;
    this.groups = groups;
    this.backlog = backlog;
    sampleMs = clock.getMonotonicMs();
    nextShedMs = sampleMs;
  }

  void poll() {
    long nowMs = clock.getMonotonicMs();
    long elapsedMs = nowMs - sampleMs;
    if (elapsedMs < SAMPLE_INTERVAL_MS) {
      return;
    }
    sampleMs = nowMs;
    boolean isNetworkSaturated = isNetworkSaturated(elapsedMs);
    DeliveryStream slowest = null;
    for (DeliveryStream stream : streams.getStreams()) {
      measureDelays(stream, elapsedMs, isNetworkSaturated);
      if (slowest == null || stream.getDelay().getDelayMs() > slowest.getDelay().getDelayMs()) {
        slowest = stream;
      }
    }
    backlog.setDeliveryDelayMs(slowest == null ? 0 : slowest.getDelay().getDelayMs());
    if (nowMs >= nextShedMs) {
      DeliveryStream outpaced = backlog.isOutpaced() ? slowest : findStreamWithSlowPath();
      if (outpaced != null) {
        nextShedMs = nowMs + SHED_INTERVAL_MS;
        outpaced.fail(ErrorCode.REPLICA_UNAVAILABLE, OUTPACED_MESSAGE);
      }
    }
  }

  /** Skips idle streams, because another replica would not help a stopped client. */
  private @Nullable DeliveryStream findStreamWithSlowPath() {
    for (DeliveryStream stream : streams.getStreams()) {
      if (stream.getOutput().getIdleMs() < STALL_MS
          && backlog.isOutpaced(stream.getPathDelay().getDelayMs())) {
        return stream;
      }
    }
    return null;
  }

  void checkCapacityForNewStream() {
    if (backlog.isOutpaced()) {
      throw new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, OUTPACED_MESSAGE);
    }
  }

  private void measureDelays(DeliveryStream stream, long elapsedMs, boolean isNetworkSaturated) {
    BacklogHead head = stream.findHead();
    long lagMs = head == null ? 0 : backlog.computeAppliedAgeMs(head.visiblePosition());
    StreamOutput output = stream.getOutput();
    boolean isDeferred = head != null && head.isDeferred();
    boolean lacksCredit = output.takeCreditShortage();
    boolean isBlocked = output.getBlockedAgeMs() < STALL_MS;
    boolean isBlockedByConsumer =
        isBlocked && !(isNetworkSaturated && output.getIdleMs() < STALL_MS);
    boolean isStopped = isBlocked && output.getIdleMs() >= MAX_DRAIN_INTERVAL_MS;
    // A stream without a membership feeds the node's own adapter, whose credit only its CPU limits.
    boolean hasConsumer = stream.getMembershipId() > FetchRequest.NO_MEMBERSHIP;
    stream
        .getDelay()
        .recordInterval(
            elapsedMs, lagMs, isDeferred, hasConsumer && (lacksCredit || isBlockedByConsumer));
    stream.getPathDelay().recordInterval(elapsedMs, lagMs, isDeferred, lacksCredit || isStopped);
  }

  /**
   * A full connection may be due to either end's network. It is attributed to this node's if most
   * active streams have one, and they belong to several consumer groups. That says nothing on the
   * leader, which gets the slow streams of the followers and few others.
   */
  private boolean isNetworkSaturated(long elapsedMs) {
    int activeCount = 0;
    int blockedCount = 0;
    Set<String> blockedGroups = new HashSet<>();
    for (DeliveryStream stream : streams.getStreams()) {
      StreamOutput output = stream.getOutput();
      output.sampleActivity(elapsedMs);
      if (output.getIdleMs() < STALL_MS) {
        activeCount++;
        if (output.getBlockedAgeMs() < STALL_MS) {
          blockedCount++;
          groups.findGroupName(stream.getMembershipId()).ifPresent(blockedGroups::add);
        }
      }
    }
    return !backlog.isLeader() && blockedGroups.size() > 1 && 2 * blockedCount > activeCount;
  }
}
