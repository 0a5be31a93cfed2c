package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The nodes and groups of a cluster.
 *
 * @param version the metadata version of the last change to the topology
 * @param groups in ascending order of hash range
 */
public record Topology(
    long version,
    List<NodeMetadata> nodes,
    List<GroupMetadata> groups,
    List<Integer> controllerNodeIds)
    implements Encodable {
  public Topology {
    nodes = List.copyOf(nodes);
    groups = List.copyOf(groups);
    controllerNodeIds = List.copyOf(controllerNodeIds);
  }

  public static Topology decode(ByteBuf source) {
    return new Topology(
        Wire.readVarLong(source),
        Wire.readList(source, NodeMetadata::decode),
        Wire.readList(source, GroupMetadata::decode),
        Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeList(target, nodes);
    Wire.writeList(target, groups);
    Wire.writeList(target, controllerNodeIds, Wire::writeVarInt);
  }
}
