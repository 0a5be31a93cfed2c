package io.pomelo.protocol.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.List;

/**
 * The body of CHANGE_REGIONS, to the controller's leader. The response is empty.
 *
 * @param epoch the current one, so that a late or repeated request cannot switch back
 * @param standbyNodes all nodes of the standby region for SET_STANDBY; none removes it. For
 *     END_FENCE, those of the fenced region; none keeps those of the plan
 */
public record ChangeRegionsRequest(Action action, long epoch, List<NodeDescriptor> standbyNodes)
    implements Encodable {
  /** The ordinal is the wire value. */
  public enum Action {
    SET_STANDBY,
    SWITCH_OVER,
    /** The fenced region's data has been delivered, so its nodes set their replicas aside. */
    END_FENCE;

    private static final List<Action> ACTIONS = List.of(values());
  }

  public ChangeRegionsRequest {
    standbyNodes = List.copyOf(standbyNodes);
  }

  public static ChangeRegionsRequest decode(ByteBuf source) {
    int code = source.readUnsignedByte();
    if (code >= Action.ACTIONS.size()) {
      throw Wire.newMalformedException("unknown region action " + code);
    }
    return new ChangeRegionsRequest(
        Action.ACTIONS.get(code),
        source.readLong(),
        Wire.readList(source, BootstrapPlan.MAX_CLUSTER_SIZE, NodeDescriptor::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeByte(Action.ACTIONS.indexOf(action)).writeLong(epoch), standbyNodes);
  }
}
