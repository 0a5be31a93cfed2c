package io.pomelo.server.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether the cluster has removed this node, which no other node then contacts. While its
 * group has no leader, the node asks the nodes of its topology for theirs, in turn.
 */
public final class RemovalProbe implements NodeRequestSender.Callback {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemovalProbe.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_NODES_PER_INTERVAL = 6;

  private final int nodeId;
  private final Supplier<BootstrapPlan> plan;
  private final BooleanSupplier hasLeaderContact;
  private final NodeRequestSender sender;
  private final Clock clock;

  /** The newest topology that another node has reported, or else that of this node's start. */
  private Topology reportedTopology;

  private long nextQueryNanos;
  private int nextNodeIndex;

  public RemovalProbe(
      int nodeId,
      Supplier<BootstrapPlan> plan,
      BooleanSupplier hasLeaderContact,
      NodeRequestSender sender,
      Clock clock) {
    this.nodeId = nodeId;
    this.plan = plan;
    this.hasLeaderContact = hasLeaderContact;
    this.sender = sender;
    this.clock = clock;
    reportedTopology = plan.get().topology();
    nextQueryNanos = clock.getMonotonicNanos();
    // The nodes of a starting cluster must not all ask the same ones.
    nextNodeIndex = nodeId;
  }

  public void poll() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - nextQueryNanos >= 0) {
      nextQueryNanos = nowNanos + INTERVAL_NANOS;
      if (!hasLeaderContact.getAsBoolean() && !isRemoved()) {
        queryNextNodes();
      }
    }
  }

  /** Returns whether the node has no leader, and the newest known topology lacks it. */
  public boolean isRemoved() {
    return !hasLeaderContact.getAsBoolean()
        && plan.get().mergeTopology(reportedTopology).topology().findNode(nodeId) == null;
  }

  private void queryNextNodes() {
    List<NodeMetadata> peers =
        plan.get().topology().nodes().stream().filter(node -> node.nodeId() != nodeId).toList();
    for (int count = 0; count < Math.min(peers.size(), MAX_NODES_PER_INTERVAL); count++) {
      nextNodeIndex %= peers.size();
      sender.sendRequest(
          peers.get(nextNodeIndex++).nodeId(),
          FrameType.GET_NODE_STATUS,
          new NodeStatusRequest(/* includePlan= */ true),
          this);
    }
  }

  @Override
  public void onResponse(ByteBuf body) {
    BootstrapPlan reported = NodeStatus.decode(body).plan();
    if (reported != null
        && reported.clusterId().equals(plan.get().clusterId())
        && reported.topology().version() > reportedTopology.version()) {
      reportedTopology = reported.topology();
      if (isRemoved()) {
        LOGGER.warn(
            "Topology version {} lacks node {}: it has been removed, and can be stopped",
            reportedTopology.version(),
            nodeId);
      }
    }
  }

  @Override
  public void onFailure(ErrorCode errorCode, ErrorResponse error) {
    // A later interval asks again.
  }
}
