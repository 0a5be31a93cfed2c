package io.pomelo.server.cluster;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.UpdateNodeRequest;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/**
 * Replaces a node by an empty one with the same id, usually on another machine. Only the address
 * needs an operation: the node's group, and the controller if the node hosts it, rebuild and
 * promote any empty directory that they find there. Repeating an interrupted replacement is
 * therefore safe.
 */
public final class NodeReplacement {
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterView view;
  private final NodeMetadata oldNode;
  private final NodeMetadata newNode;

  private NodeReplacement(ClusterView view, NodeMetadata newNode) {
    this.view = view;
    this.oldNode = view.getNode(newNode.nodeId());
    this.newNode = newNode;
  }

  /**
   * Checks, without changing anything, that the node at {@code address} can replace {@code nodeId}.
   */
  public static NodeReplacement prepareReplacement(ClusterView view, int nodeId, HostPort address)
      throws IOException {
    int groupId = view.getNode(nodeId).groupId();
    NodeStatus status = view.connector().createClient(address).fetchStatus(false);
    NodeMetadata newNode = status.node().toMetadata();
    if (newNode.nodeId() != nodeId || newNode.groupId() != groupId) {
      throw newRefusal(
          "%s has node-id %d and group-id %d; expected %d and %d"
              .formatted(address, newNode.nodeId(), newNode.groupId(), nodeId, groupId));
    }
    NodeReplacement replacement = new NodeReplacement(view, newNode);
    if (replacement.changesAddress()) {
      replacement.checkAddressChange(status);
    }
    return replacement;
  }

  public boolean changesAddress() {
    return !oldNode.equals(newNode);
  }

  /** Publishes the new address, and returns when the new node votes. */
  public NodeState replaceNode(Duration timeout) throws IOException {
    if (changesAddress()) {
      UpdateNodeRequest request = new UpdateNodeRequest(UUID.randomUUID(), newNode);
      Retries.runWithRetries(
          CONTROLLER_TIMEOUT,
          () ->
              view.createClient(
                      view.fetchGroup(ClusterView.CONTROLLER).getLeader(ClusterView.CONTROLLER))
                  .sendRequest(FrameType.UPDATE_NODE, request, NodeClient.STATUS_TIMEOUT));
    }
    NodeClient client = view.createClient(newNode);
    Retries.runWithRetries(timeout, () -> checkVoting(client.fetchHealth()));
    return NodeState.fromStatus(client.fetchStatus(false));
  }

  private void checkAddressChange(NodeStatus newStatus) {
    if (newStatus.clusterId() != null) {
      throw newRefusal(
          newNode.clientAddress()
              + " already belongs to cluster "
              + newStatus.clusterId()
              + "; a replacement needs an empty data directory");
    }
    if (view.reports().containsKey(oldNode.nodeId())
        && !oldNode.clientAddress().equals(newNode.clientAddress())) {
      throw newRefusal(
          "node "
              + oldNode.nodeId()
              + " still runs at "
              + oldNode.clientAddress()
              + "; stop it first");
    }
    // Without a majority, the old directory may hold the only other copy of acknowledged messages.
    for (int groupId : List.of(oldNode.groupId(), ClusterView.CONTROLLER)) {
      if (view.findLeader(groupId).isEmpty()) {
        throw newRefusal(
            ClusterView.describeGroup(groupId) + " has no leader; start its other nodes first");
      }
    }
  }

  private void checkVoting(NodeHealth report) throws IOException {
    if (!view.plan().clusterId().equals(report.status().clusterId())) {
      throw new IOException(
          "no peer has reached node " + newNode.nodeId() + " at " + newNode.peerAddress());
    }
    for (HealthIssue issue : report.issues()) {
      if (issue.cause() == HealthCause.REPLICA_RECOVERING) {
        throw new IOException(issue.message() + "; the replacement continues in the background");
      }
    }
  }

  private static PomeloException newRefusal(String reason) {
    return new PomeloException(ErrorCode.INVALID_ARGUMENT, reason);
  }
}
