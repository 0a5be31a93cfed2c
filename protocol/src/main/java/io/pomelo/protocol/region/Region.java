package io.pomelo.protocol.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The nodes of one region. Node ids are unique only within it.
 *
 * @param nodes empty if the cluster has no such region
 */
public record Region(List<NodeDescriptor> nodes, List<Integer> controllerNodeIds)
    implements Encodable {
  /** Stands for the controller wherever a group id is expected. */
  public static final int CONTROLLER = -1;

  public static final Region EMPTY = new Region(List.of(), List.of());

  /** The directory id of a node that has joined its group while the region was the primary. */
  private static final UUID UNKNOWN_DIRECTORY = new UUID(0, 0);

  public Region {
    nodes = List.copyOf(nodes);
    controllerNodeIds = List.copyOf(controllerNodeIds);
  }

  /** Returns the ids of the groups of {@code topology}, followed by {@link #CONTROLLER}. */
  public static List<Integer> listRaftGroupIds(Topology topology) {
    return Stream.concat(
            topology.groups().stream().map(GroupMetadata::groupId), Stream.of(CONTROLLER))
        .toList();
  }

  public List<NodeDescriptor> listMembers(int groupId) {
    return nodes.stream()
        .filter(
            node ->
                groupId == CONTROLLER
                    ? controllerNodeIds.contains(node.nodeId())
                    : node.groupId() == groupId)
        .toList();
  }

  public Optional<NodeDescriptor> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst();
  }

  public boolean hasAddress(String clientAddress) {
    return nodes.stream().anyMatch(node -> node.clientAddress().equals(clientAddress));
  }

  /** Returns whether {@code topology} names the nodes of this region, and not of the other. */
  public boolean isPublishedIn(Topology topology) {
    return topology.nodes().stream().anyMatch(node -> hasAddress(node.clientAddress()));
  }

  /** Returns {@code topology} with this region's nodes. */
  public Topology translateTopology(Topology topology) {
    return new Topology(
        topology.version(),
        nodes.stream()
            .filter(node -> node.groupId() < 0 || topology.findGroup(node.groupId()) != null)
            .map(NodeDescriptor::toMetadata)
            .toList(),
        topology.groups(),
        controllerNodeIds);
  }

  /**
   * Returns the nodes of {@code topology}. One that is still in its group keeps its directory id.
   */
  public Region followTopology(Topology topology) {
    return new Region(
        topology.nodes().stream()
            .map(
                node ->
                    new NodeDescriptor(
                        node.nodeId(),
                        node.groupId(),
                        findNode(node.nodeId())
                            .filter(known -> known.groupId() == node.groupId())
                            .map(NodeDescriptor::directoryId)
                            .orElse(UNKNOWN_DIRECTORY),
                        node.clientAddress(),
                        node.peerAddress()))
            .toList(),
        topology.controllerNodeIds());
  }

  public static Region decode(ByteBuf source) {
    return new Region(
        Wire.readList(source, BootstrapPlan.MAX_CLUSTER_SIZE, NodeDescriptor::decode),
        Wire.readList(source, BootstrapPlan.MAX_CLUSTER_SIZE, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, nodes);
    Wire.writeList(target, controllerNodeIds, Wire::writeVarInt);
  }
}
