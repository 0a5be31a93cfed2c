package io.pomelo.grpc.session;

import io.pomelo.client.cluster.Callback;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.grpc.transport.GrpcConnections;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.rocketmq.cluster.Gateway;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends clients to their next address while this node reaches no broker group's leader. A client
 * moves only if its connection ends and the next one is refused. The cause may also be an outage of
 * all majorities, so the refusals are short: longer ones would raise the clients' reconnection
 * backoff.
 */
public final class IsolationMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** Outlasts an election. Checks are counted, so that a pause of this process counts once. */
  private static final int CHECKS_BEFORE_REFUSAL = 8;

  /** Covers the second after which a client reopens its telemetry stream. */
  private static final int CHECKS_DURING_REFUSAL = 2;

  private final Gateway gateway;
  private final GrpcConnections connections;
  private final PeriodicTask check;
  private int checkCountWithoutLeader;
  private boolean isProbing;

  public IsolationMonitor(Gateway gateway, GrpcConnections connections) {
    this.gateway = gateway;
    this.connections = connections;
    check = new PeriodicTask(gateway.getRuntime(), CHECK_INTERVAL, this::checkLeaders);
  }

  /** Returns false if a new connection must be refused. */
  public boolean admitConnection() {
    check.ensureScheduled();
    return !isRefusing();
  }

  private boolean isRefusing() {
    return checkCountWithoutLeader >= CHECKS_BEFORE_REFUSAL;
  }

  private boolean checkLeaders() {
    if (connections.isEmpty() && !isRefusing()) {
      checkCountWithoutLeader = 0;
      return false;
    }
    checkCountWithoutLeader =
        (checkCountWithoutLeader + 1) % (CHECKS_BEFORE_REFUSAL + CHECKS_DURING_REFUSAL);
    if (isRefusing()) {
      connections.closeConnections();
    }
    if (!isProbing) {
      isProbing = true;
      var _ =
          gateway
              .loadMetadata()
              .thenCompose(this::probeNodes)
              .whenComplete((_, _) -> isProbing = false);
    }
    return true;
  }

  /** Asks the other groups' nodes only after this node's own group has shown no leader. */
  private CompletableFuture<Void> probeNodes(ClusterMetadata metadata) {
    List<CompletableFuture<?>> probes =
        metadata.getGroups().stream()
            .filter(group -> checkCountWithoutLeader > 1 || group.groupId() == gateway.getGroupId())
            .flatMap(group -> metadata.listGroupNodes(group.groupId()).stream())
            .<CompletableFuture<?>>map(this::probeNode)
            .toList();
    return ClientFuture.afterAll(gateway.getRuntime(), probes);
  }

  private CompletableFuture<?> probeNode(NodeMetadata node) {
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    gateway
        .getCluster()
        .getConnections()
        .sendRequest(
            node.nodeId(),
            UpgradeStatus.STATUS_QUERY,
            PROBE_TIMEOUT,
            Callback.of(
                status -> {
                  ReplicaSummary replica = status.broker();
                  if (replica != null && replica.role() == NodeRole.LEADER) {
                    checkCountWithoutLeader = 0;
                  }
                  completion.complete(true);
                },
                _ -> completion.complete(false)));
    return completion;
  }
}
