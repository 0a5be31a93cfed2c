package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to JOIN_GROUP and HEARTBEAT. If {@code version} is above the client's known version,
 * the client processes the assignments whose epoch is above the known version, then the revocations
 * and deletions. Otherwise it only renews the lease.
 *
 * <p>A member owns a queue until it releases it or the membership ends. A client whose lease has
 * ended therefore stops dispatching but keeps its state, and continues if a heartbeat succeeds.
 *
 * @param membershipId positive, consecutive and never reused within a broker group
 * @param version increases with every change of this membership's assignment
 * @param leaseMs how long the client may dispatch, on a monotonic clock, from when it <em>sent</em>
 *     the request
 * @param revokedQueueIds all owned queues that await release, possibly including some of {@code
 *     assignedQueues}. Stop dispatching them, wait for their running handlers, and commit with
 *     {@link QueueCommit#release}. Ignore an id that is already released.
 * @param deletedTopicIds all of the member's topics that no longer exist; drop their queues
 * @param metadataVersion the group's version, which has the queues of all {@code assignedQueues}
 * @param leases null from a leader before release 0.4
 */
public record AssignmentUpdate(
    long membershipId,
    int version,
    int leaseMs,
    List<QueueAssignment> assignedQueues,
    List<Integer> revokedQueueIds,
    List<Integer> deletedTopicIds,
    long metadataVersion,
    @Nullable KeyLeaseStatus leases)
    implements Encodable {
  public AssignmentUpdate(
      long membershipId,
      int version,
      int leaseMs,
      List<QueueAssignment> assignedQueues,
      List<Integer> revokedQueueIds,
      List<Integer> deletedTopicIds,
      long metadataVersion) {
    this(
        membershipId,
        version,
        leaseMs,
        assignedQueues,
        revokedQueueIds,
        deletedTopicIds,
        metadataVersion,
        null);
  }

  public AssignmentUpdate withLeases(KeyLeaseStatus status) {
    return new AssignmentUpdate(
        membershipId,
        version,
        leaseMs,
        assignedQueues,
        revokedQueueIds,
        deletedTopicIds,
        metadataVersion,
        status);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
    Wire.writeVarInt(target, version);
    Wire.writeVarInt(target, leaseMs);
    Wire.writeList(target, assignedQueues);
    Wire.writeList(target, revokedQueueIds, Wire::writeVarInt);
    Wire.writeList(target, deletedTopicIds, Wire::writeVarInt);
    Wire.writeVarLong(target, metadataVersion);
    if (leases != null) {
      leases.encode(target);
    }
  }

  public static AssignmentUpdate decode(ByteBuf source) {
    return new AssignmentUpdate(
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readList(source, QueueAssignment::decode),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, Wire::readVarInt),
        Wire.readVarLong(source),
        source.isReadable() ? KeyLeaseStatus.decode(source) : null);
  }
}
