package io.pomelo.protocol.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeDescriptor;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response to EXCHANGE_REGIONS.
 *
 * @param clusterId null until the node has been bootstrapped
 * @param isFenced whether a failover has left the node's replicas with another history
 * @param plan null if the request's version covers it
 * @param topology the newest that the node's replicas have applied; null except in the response to
 *     a query, and from a node of release 0.4.0
 * @param storeFailure why the broker's replica cannot use its group's object store; empty if it
 *     can, and from a node of release 0.4.0
 * @param settings those that the broker's replica has applied; empty from a node of release 0.4.0
 */
public record RegionReport(
    NodeDescriptor node,
    @Nullable UUID clusterId,
    RegionVersion version,
    boolean isFenced,
    @Nullable ReplicaReport broker,
    @Nullable ReplicaReport controller,
    @Nullable RegionPlan plan,
    @Nullable Topology topology,
    String storeFailure,
    SettingTable settings)
    implements Encodable {
  /** {@code groupId} is that of the node, or {@link Region#CONTROLLER}. */
  public Optional<ReplicaReport> findReplica(int groupId) {
    return Optional.ofNullable(groupId == Region.CONTROLLER ? controller : broker);
  }

  public static RegionReport decode(ByteBuf source) {
    return new RegionReport(
        NodeDescriptor.decode(source),
        source.readBoolean() ? Wire.readUuid(source) : null,
        RegionVersion.decode(source),
        source.readBoolean(),
        source.readBoolean() ? ReplicaReport.decode(source) : null,
        source.readBoolean() ? ReplicaReport.decode(source) : null,
        source.readBoolean() ? RegionPlan.decode(source) : null,
        source.isReadable() && source.readBoolean() ? Topology.decode(source) : null,
        source.isReadable() ? Wire.readString(source) : "",
        source.isReadable() ? SettingTable.decode(source) : SettingTable.EMPTY);
  }

  @Override
  public void encode(ByteBuf target) {
    node.encode(target);
    target.writeBoolean(clusterId != null);
    if (clusterId != null) {
      Wire.writeUuid(target, clusterId);
    }
    version.encode(target);
    Wire.writeOptional(target.writeBoolean(isFenced), broker);
    Wire.writeOptional(target, controller);
    Wire.writeOptional(target, plan);
    Wire.writeOptional(target, topology);
    Wire.writeString(target, storeFailure);
    settings.encode(target);
  }
}
