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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a node that has been started in a running cluster of a release that is too old for a
 * rolling upgrade. It asks the other nodes only while its own group's format version is that old.
 */
public final class ReleaseCheck {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A new group has the oldest version until its first election. If each of its nodes asked all
   * others, the requests of a large cluster would prevent that election.
   */
  private static final int MAX_OTHER_NODES_PER_INTERVAL = 6;

  private final int requiredVersion;
  private final int groupId;
  private final Supplier<BootstrapPlan> plan;
  private final NodeRequestSender sender;
  private final Clock clock;
  private long nextQueryNanos;
  private int nextOtherIndex;
  private @Nullable NodeStatus outdatedNode;

  public ReleaseCheck(
      int requiredVersion,
      int groupId,
      Supplier<BootstrapPlan> plan,
      NodeRequestSender sender,
      Clock clock) {
    this.groupId = groupId;
    nextOtherIndex = groupId * MAX_OTHER_NODES_PER_INTERVAL;
    this.requiredVersion = requiredVersion;
    this.plan = plan;
    this.sender = sender;
    this.clock = clock;
    nextQueryNanos = clock.getMonotonicNanos();
  }

  /** Throws once a node of this cluster has reported a release without the required version. */
  public void poll(int groupFormatVersion) {
    if (outdatedNode != null) {
      outdatedNode.version().checkSupport(outdatedNode.node().nodeId(), requiredVersion);
    }
    if (groupFormatVersion < requiredVersion && clock.getMonotonicNanos() - nextQueryNanos >= 0) {
      nextQueryNanos = clock.getMonotonicNanos() + INTERVAL_NANOS;
      Topology topology = plan.get().topology();
      topology.listGroupNodes(groupId).forEach(node -> queryNode(node.nodeId()));
      queryNextNodes(topology.nodes().stream().filter(node -> node.groupId() != groupId).toList());
    }
  }

  private void queryNextNodes(List<NodeMetadata> nodes) {
    for (int count = 0; count < Math.min(nodes.size(), MAX_OTHER_NODES_PER_INTERVAL); count++) {
      nextOtherIndex = (nextOtherIndex + 1) % nodes.size();
      queryNode(nodes.get(nextOtherIndex).nodeId());
    }
  }

  private void queryNode(int nodeId) {
    sender.sendRequest(
        nodeId,
        FrameType.GET_NODE_STATUS,
        new NodeStatusRequest(/* includePlan= */ false),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            NodeStatus status = NodeStatus.decode(body);
            if (plan.get().clusterId().equals(status.clusterId())
                && status.version().maxFormatVersion() < requiredVersion) {
              outdatedNode = status;
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The next interval repeats the request.
          }
        });
  }
}
