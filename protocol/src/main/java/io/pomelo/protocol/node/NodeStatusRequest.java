package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The body of GET_NODE_STATUS; the response is a {@link NodeStatus}.
 *
 * @param includePlan whether to return the bootstrap plan, whose size grows with the cluster
 */
public record NodeStatusRequest(boolean includePlan) implements Encodable {
  public static NodeStatusRequest decode(ByteBuf source) {
    return new NodeStatusRequest(source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBoolean(includePlan);
  }
}
