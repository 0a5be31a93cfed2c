package io.pomelo.connector.cluster;

import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeRole;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the clocks of the other nodes of this broker group into a {@link MedianWallClock}, and
 * decides when those suffice.
 */
final class ClockPoller {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Two clocks that disagree wait this long for a third. It is within a send's timeout. */
  private static final long MAX_TIE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A node that leads this long without an answer from a peer is its group's only voter. */
  private static final long SOLE_LEADER_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record MajorityWait(CompletableFuture<Void> result, long deadlineNanos) {}

  private final Gateway gateway;
  private final MedianWallClock clock;
  private final ArrayDeque<CompletableFuture<Void>> waitingCalls = new ArrayDeque<>();
  private final ArrayDeque<MajorityWait> majorityWaits = new ArrayDeque<>();
  private boolean isPolling;
  private boolean hasPolled;
  private boolean hasMajority;
  private int substituteIndex;

  /** When the clocks of a majority were first known. */
  private @Nullable Long majorityStartNanos;

  /** Since when each poll without a majority has found that this node leads. */
  private @Nullable Long leadershipStartNanos;

  ClockPoller(Gateway gateway, MedianWallClock clock) {
    this.gateway = gateway;
    this.clock = clock;
  }

  boolean hasMajority() {
    return hasMajority;
  }

  boolean hasStarted() {
    return isPolling || hasPolled;
  }

  boolean isFirstPollRunning() {
    return isPolling && !hasPolled;
  }

  /** Completes once each peer has been asked. The futures complete in call order. */
  CompletableFuture<Void> awaitFirstPoll() {
    if (hasPolled) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    waitingCalls.add(result);
    startPoll();
    return result;
  }

  /** Succeeds, in call order, once {@link #hasMajority}. Fails after {@code deadlineNanos}. */
  CompletableFuture<Void> awaitMajority(long deadlineNanos) {
    if (hasMajority && majorityWaits.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    MajorityWait wait = new MajorityWait(new CompletableFuture<>(), deadlineNanos);
    majorityWaits.add(wait);
    if (majorityWaits.size() == 1) {
      startPoll();
    }
    return wait.result();
  }

  void startPoll() {
    if (isPolling) {
      return;
    }
    isPolling = true;
    var _ =
        gateway
            .loadMetadata()
            .thenCompose(this::readPeerClocks)
            .whenComplete((_, failure) -> finishPoll(failure));
  }

  private void finishPoll(@Nullable Throwable failure) {
    finishMajorityWaits();
    while (!waitingCalls.isEmpty()) {
      if (failure == null) {
        waitingCalls.remove().complete(null);
      } else {
        waitingCalls.remove().completeExceptionally(failure);
      }
    }
    isPolling = false;
    hasPolled |= failure == null;
    if (!majorityWaits.isEmpty()) {
      gateway.getRuntime().schedule(RETRY_INTERVAL, this::startPoll);
    }
  }

  private void finishMajorityWaits() {
    for (int count = majorityWaits.size(); count > 0; count--) {
      MajorityWait wait = majorityWaits.remove();
      if (hasMajority) {
        wait.result().complete(null);
      } else if (gateway.getMonotonicNanos() - wait.deadlineNanos() < 0) {
        majorityWaits.add(wait);
      } else {
        wait.result()
            .completeExceptionally(
                new RefusalException(
                    RefusalException.Reason.UNAVAILABLE,
                    "node %d cannot start a delay: it has not read the clocks of a majority of broker group %d"
                        .formatted(gateway.getNodeId(), gateway.getGroupId())));
      }
    }
  }

  /**
   * A node whose group is removed, or has too few reachable nodes, still serves the other groups'
   * queues. It takes the time of one of those.
   */
  private CompletableFuture<Void> readPeerClocks(ClusterMetadata metadata) {
    List<Integer> peerIds = listPeerIds(metadata, gateway.getGroupId());
    List<Integer> otherGroupIds =
        BrokerNames.listPlacementGroupIds(metadata).stream()
            .filter(groupId -> groupId != gateway.getGroupId())
            .toList();
    return readClocks(peerIds)
        .thenCompose(
            _ -> {
              if (otherGroupIds.isEmpty() || (!peerIds.isEmpty() && hasEnoughReadings(peerIds))) {
                return updateMajority(peerIds);
              }
              List<Integer> substituteIds =
                  listPeerIds(
                      metadata,
                      otherGroupIds.get(Math.floorMod(substituteIndex, otherGroupIds.size())));
              return readClocks(substituteIds)
                  .thenCompose(
                      _ -> {
                        substituteIndex += hasEnoughReadings(substituteIds) ? 0 : 1;
                        return updateMajority(substituteIds);
                      });
            });
  }

  private List<Integer> listPeerIds(ClusterMetadata metadata, int groupId) {
    return metadata.listGroupNodes(groupId).stream()
        .map(NodeMetadata::nodeId)
        .filter(nodeId -> nodeId != gateway.getNodeId())
        .toList();
  }

  private CompletableFuture<?> readClocks(List<Integer> nodeIds) {
    return ClientFuture.afterAll(
        gateway.getRuntime(), nodeIds.stream().map(this::readPeerClock).toList());
  }

  /** During a replacement, one of four nodes does not vote. */
  private boolean hasEnoughReadings(List<Integer> peerIds) {
    return clock.countReadings(peerIds)
        >= Math.max(peerIds.size() / 2, Math.min(peerIds.size(), 1));
  }

  private CompletableFuture<Void> readPeerClock(int nodeId) {
    long requestedAtMs = gateway.getRuntime().getClock().getMonotonicMs();
    return gateway
        .callNode(nodeId, BrokerDirectory.PROBE, BrokerDirectory.PROBE_TIMEOUT)
        .thenAccept(status -> clock.recordReading(nodeId, status.wallTimeMs(), requestedAtMs));
  }

  private CompletableFuture<Void> updateMajority(List<Integer> peerIds) {
    clock.retainNodes(peerIds);
    if (!hasEnoughReadings(peerIds)) {
      majorityStartNanos = null;
      hasMajority = hasLasted(leadershipStartNanos, SOLE_LEADER_NANOS);
      return readLeadership();
    }
    leadershipStartNanos = null;
    if (majorityStartNanos == null) {
      majorityStartNanos = gateway.getMonotonicNanos();
    }
    hasMajority |= !clock.isTied() || hasLasted(majorityStartNanos, MAX_TIE_NANOS);
    return CompletableFuture.completedFuture(null);
  }

  /** The metadata can list the lost peers of a promoted survivor. */
  private CompletableFuture<Void> readLeadership() {
    return gateway
        .callNode(gateway.getNodeId(), BrokerDirectory.PROBE, BrokerDirectory.PROBE_TIMEOUT)
        .thenApply(status -> status.broker() != null && status.broker().role() == NodeRole.LEADER)
        .exceptionally(_ -> false)
        .thenAccept(
            isLeader -> {
              if (!isLeader) {
                leadershipStartNanos = null;
                hasMajority = false;
              } else if (leadershipStartNanos == null) {
                leadershipStartNanos = gateway.getMonotonicNanos();
              }
            });
  }

  private boolean hasLasted(@Nullable Long startNanos, long durationNanos) {
    return startNanos != null && gateway.getMonotonicNanos() - startNanos >= durationNanos;
  }
}
