package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeHealthRequest;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.time.Duration;

/** Blocking requests to one node, which work before it has a cluster or any metadata. */
public record NodeClient(NodeConnector connector, HostPort address) {
  /** A node that is silent for this long is reported as down. */
  public static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** A bootstrap needs every node, so it waits for one that is slow. */
  public static final Duration BOOTSTRAP_TIMEOUT = Duration.ofMinutes(1);

  public NodeStatus fetchStatus(boolean includePlan) throws IOException {
    return fetchStatus(includePlan, STATUS_TIMEOUT);
  }

  NodeStatus fetchStatus(boolean includePlan, Duration timeout) throws IOException {
    return NodeStatus.decode(
        sendRequest(FrameType.GET_NODE_STATUS, new NodeStatusRequest(includePlan), timeout));
  }

  /** Returns this node's plan, whose topology may be outdated. */
  public BootstrapPlan fetchPlan(Duration timeout) throws IOException {
    BootstrapPlan plan = fetchStatus(true, timeout).plan();
    if (plan == null) {
      throw new IOException(
          address + ": the node is not bootstrapped; run 'pomelo cluster bootstrap'");
    }
    return plan;
  }

  NodeHealth fetchHealth() throws IOException {
    return fetchHealth(STATUS_TIMEOUT);
  }

  NodeHealth fetchHealth(Duration timeout) throws IOException {
    return NodeHealth.decode(
        sendRequest(
            FrameType.GET_NODE_HEALTH, new NodeHealthRequest(FormatVersion.CURRENT), timeout));
  }

  void sendPlan(BootstrapPlan plan) throws IOException {
    sendRequest(FrameType.BOOTSTRAP, plan, BOOTSTRAP_TIMEOUT);
  }

  public ByteBuf sendRequest(FrameType type, Encodable body, Duration timeout) throws IOException {
    try (NodeSession session = openSession(timeout)) {
      return session.sendRequest(type, body);
    }
  }

  /** Returns a connection whose responses each have {@code timeout}. */
  NodeSession openSession(Duration timeout) {
    return new NodeSession(connector, address, timeout);
  }
}
