package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metrics.MetricSample;
import java.util.List;
import java.util.Optional;

/** The response to GET_NODE_HEALTH, whose request is empty. A healthy node has no issues. */
public record NodeHealth(NodeStatus status, List<HealthIssue> issues, List<MetricSample> metrics)
    implements Encodable {
  public static NodeHealth decode(ByteBuf source) {
    return new NodeHealth(
        NodeStatus.decode(source),
        Wire.readList(source, HealthIssue::decode),
        Wire.readList(source, MetricSample::decode));
  }

  /** Returns why the node cannot serve clients now, if it cannot. */
  public Optional<String> findUnreadyReason() {
    String name = "Node " + status.node().nodeId();
    if (status.broker() == null) {
      return Optional.of(name + " is not bootstrapped");
    }
    if (status.broker().leaderId() < 0) {
      return Optional.of(name + " knows no leader of group " + status.node().groupId());
    }
    return issues.stream()
        .filter(
            issue ->
                issue.cause() == HealthCause.REPLICA_RECOVERING
                    || issue.cause() == HealthCause.DISK_STALLED)
        .map(HealthIssue::message)
        .findFirst();
  }

  @Override
  public void encode(ByteBuf target) {
    status.encode(target);
    Wire.writeList(target, issues);
    Wire.writeList(target, metrics);
  }
}
