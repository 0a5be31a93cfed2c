package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The body of GET_NODE_STATUS; the response is a {@link NodeStatus}.
 *
 * @param includePlan whether to return the bootstrap plan, whose size grows with the cluster
 * @param knownLeader if the node would report the same, it may delay the response until that
 *     changes, for less than a second. A client that looks for a leader thus need not poll.
 */
public record NodeStatusRequest(boolean includePlan, @Nullable KnownLeader knownLeader)
    implements Encodable {
  /** What the node last reported about its controller replica or its broker replica. */
  public record KnownLeader(boolean controller, long term, int leaderId) {}

  public NodeStatusRequest(boolean includePlan) {
    this(includePlan, null);
  }

  public static NodeStatusRequest decode(ByteBuf source) {
    return new NodeStatusRequest(
        source.readBoolean(),
        source.isReadable()
            ? new KnownLeader(source.readBoolean(), source.readLong(), source.readInt())
            : null);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBoolean(includePlan);
    if (knownLeader != null) {
      target.writeBoolean(knownLeader.controller());
      target.writeLong(knownLeader.term()).writeInt(knownLeader.leaderId());
    }
  }
}
