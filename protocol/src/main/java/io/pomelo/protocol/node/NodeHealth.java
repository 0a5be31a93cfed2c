package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The response to GET_NODE_HEALTH, whose request is empty. A healthy node has no issues. */
public record NodeHealth(NodeStatus status, List<HealthIssue> issues) implements Encodable {
  public static NodeHealth decode(ByteBuf source) {
    return new NodeHealth(NodeStatus.decode(source), Wire.readList(source, HealthIssue::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    status.encode(target);
    Wire.writeList(target, issues);
  }
}
