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
    NodeStatus status = NodeStatus.decodeWithoutVersion(source);
    List<HealthIssue> issues = Wire.readList(source, HealthIssue::decode);
    List<MetricSample> metrics = Wire.readList(source, MetricSample::decode);
    return new NodeHealth(status.withVersion(NodeVersion.decodeOptional(source)), issues, metrics);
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
    status.encodeWithoutVersion(target);
    Wire.writeList(target, issues);
    Wire.writeList(target, metrics);
    status.version().encode(target);
  }
}
