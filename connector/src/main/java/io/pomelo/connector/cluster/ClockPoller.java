package io.pomelo.connector.cluster;

import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the clocks of the other nodes of this broker group into a {@link MedianWallClock}. */
final class ClockPoller {
  private final Gateway gateway;
  private final MedianWallClock clock;
  private final ArrayDeque<CompletableFuture<Void>> waitingCalls = new ArrayDeque<>();
  private boolean isPolling;
  private boolean hasPolled;

  ClockPoller(Gateway gateway, MedianWallClock clock) {
    this.gateway = gateway;
    this.clock = clock;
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
    while (!waitingCalls.isEmpty()) {
      if (failure == null) {
        waitingCalls.remove().complete(null);
      } else {
        waitingCalls.remove().completeExceptionally(failure);
      }
    }
    isPolling = false;
    hasPolled |= failure == null;
  }

  private CompletableFuture<Void> readPeerClocks(ClusterMetadata metadata) {
    List<Integer> peerIds =
        metadata.listGroupNodes(gateway.getGroupId()).stream()
            .map(NodeMetadata::nodeId)
            .filter(nodeId -> nodeId != gateway.getNodeId())
            .toList();
    clock.retainNodes(peerIds);
    return ClientFuture.afterAll(
        gateway.getRuntime(), peerIds.stream().map(this::readPeerClock).toList());
  }

  private CompletableFuture<Void> readPeerClock(int nodeId) {
    long requestedAtMs = gateway.getRuntime().getClock().getMonotonicMs();
    return gateway
        .callNode(nodeId, BrokerDirectory.PROBE, BrokerDirectory.PROBE_TIMEOUT)
        .thenAccept(status -> clock.recordReading(nodeId, status.wallTimeMs(), requestedAtMs));
  }
}
