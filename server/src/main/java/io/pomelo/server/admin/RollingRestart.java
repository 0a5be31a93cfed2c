package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Restarts all nodes in batches, each of which leaves every group its majority. It keeps no state,
 * so an interrupted restart leaves at most one batch to its supervisors.
 */
public final class RollingRestart {
  /** A batch waits for its nodes to stop, and then for the health of the cluster. */
  private static final int WAITS_PER_BATCH = 2;

  /** They do not weaken a majority, and a restart may be their remedy. */
  private static final Set<HealthCause> TOLERATED_CAUSES =
      EnumSet.of(
          HealthCause.BACKLOG_QUOTA_EXCEEDED,
          HealthCause.CLOCK_SKEW,
          HealthCause.DATA_LOST,
          HealthCause.DISK_FULL,
          HealthCause.HISTORY_EXPIRED_EARLY,
          HealthCause.STANDBY_LAGGING,
          HealthCause.STANDBY_UNAVAILABLE,
          HealthCause.SPARE_DOWN,
          HealthCause.OBJECT_STORE_FAILING,
          HealthCause.TRANSACTION_UNRESOLVED,
          HealthCause.ZONE_NOT_REDUNDANT);

  /** Restarts nodes at the same time, and returns when their old processes have stopped. */
  public interface Restarter {
    void restartNodes(List<Integer> nodeIds) throws IOException, InterruptedException;
  }

  private final NodeConnector connector;
  private final Duration timeout;
  private List<HostPort> servers;
  private ClusterView view;

  /** {@code timeout} limits each wait for a stop or for the cluster's health. */
  public RollingRestart(NodeConnector connector, List<HostPort> servers, Duration timeout)
      throws IOException {
    this.connector = connector;
    this.servers = servers;
    this.timeout = timeout;
    view = ClusterView.fetchView(connector, servers);
  }

  /** Waits until the cluster is healthy, since a node that is down does not report its zone. */
  public List<RestartPlan.Batch> planBatches() throws IOException {
    awaitHealth("no node was restarted");
    // Only a spare can be down now.
    List<NodeMetadata> nodes =
        view.plan().topology().nodes().stream()
            .filter(node -> view.reports().containsKey(node.nodeId()))
            .toList();
    servers = nodes.stream().map(node -> HostPort.parse(node.clientAddress())).toList();
    Map<Integer, String> zonesByNodeId = new HashMap<>();
    for (NodeMetadata node : nodes) {
      NodeHealth report = Objects.requireNonNull(view.reports().get(node.nodeId()));
      zonesByNodeId.put(node.nodeId(), report.zone());
    }
    return RestartPlan.planBatches(zonesByNodeId, listMemberIds());
  }

  private List<List<Integer>> listMemberIds() {
    return view.listRaftGroupIds().stream()
        .map(groupId -> view.listMembers(groupId).stream().map(NodeMetadata::nodeId).toList())
        .toList();
  }

  /** Pauses automatic replacement through {@code admin}. After a failure, that pause expires. */
  public void restartBatches(
      AdminClient admin,
      List<RestartPlan.Batch> batches,
      Restarter restarter,
      Consumer<RestartPlan.Batch> listener)
      throws IOException, InterruptedException {
    List<List<Integer>> plannedMemberIds = listMemberIds();
    ReplacementPause pause = new ReplacementPause(admin);
    List<Integer> restartedIds = new ArrayList<>();
    awaitHealth("no node was restarted");
    for (RestartPlan.Batch batch : batches) {
      if (!listMemberIds().equals(plannedMemberIds)) {
        throw new IOException(
            "the groups or the controller changed after the restart of nodes %s; repeat the command"
                .formatted(restartedIds));
      }
      pause.extendPause(view, timeout.multipliedBy(WAITS_PER_BATCH));
      listener.accept(batch);
      restarter.restartNodes(batch.nodeIds());
      restartedIds.addAll(batch.nodeIds());
      awaitHealth(
          "only nodes %s were stopped; check that a supervisor has started nodes %s again"
              .formatted(restartedIds, batch.nodeIds()));
    }
    pause.endPause();
  }

  /** A {@link Restarter} for nodes that a supervisor starts when they have exited. */
  public void stopSupervisedNodes(List<Integer> nodeIds) throws IOException {
    ConcurrentTasks.runForEach(nodeIds, nodeId -> stopNode(view.getNode(nodeId)));
  }

  /** A pid can repeat in a container, so the end of the connection is what shows the stop. */
  private void stopNode(NodeMetadata node) throws IOException {
    try (NodeSession session = view.createClient(node).openSession(timeout)) {
      session.sendRequest(FrameType.STOP_NODE, Encodable.EMPTY);
      Retries.runWithRetries(
          timeout,
          () -> {
            if (isConnected(session)) {
              throw new IOException("node " + node.nodeId() + " has not stopped");
            }
          });
    }
  }

  private static boolean isConnected(NodeSession session) {
    try {
      session.sendRequest(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false));
      return true;
    } catch (IOException e) {
      return e.getCause() instanceof SocketTimeoutException;
    }
  }

  private void awaitHealth(String state) throws IOException {
    Retries.runWithRetries(
        timeout,
        () -> {
          view = ClusterView.fetchView(connector, servers);
          for (ClusterHealth.Cause cause : ClusterHealth.evaluateView(view).causes()) {
            if (!TOLERATED_CAUSES.contains(cause.cause())) {
              throw new IOException(cause.message() + "; " + state);
            }
          }
        });
  }
}
