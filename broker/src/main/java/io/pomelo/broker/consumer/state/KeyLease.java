package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.metadata.HashRange;

/**
 * What remains of an assignment whose member may still run calls. No other member handles {@code
 * keys} in {@code hashRange}, whichever queues have that range now.
 *
 * @param holderId the {@linkplain Member#getMemberId member id}, which is equal in all groups
 * @param endOffset the holder's commits count below it: the queue's end when the assignment ended,
 *     or 0 after a reset
 * @param isConfirmed whether the holder has reported that it has stopped the assignment
 * @param importPosition 0, or the position of the move that brought the lease here. The holder may
 *     then still use its membership in the other group, so the lease needs none here
 */
public record KeyLease(
    long holderId,
    AssignmentId assignment,
    HashRange hashRange,
    long endOffset,
    LeasedKeys keys,
    boolean isConfirmed,
    long importPosition)
    implements Encodable {
  static KeyLease decode(ByteBuf source) {
    return new KeyLease(
        source.readLong(),
        AssignmentId.decode(source),
        HashRange.decode(source),
        source.readLong(),
        LeasedKeys.decode(source),
        source.readBoolean(),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    assignment.encode(target.writeLong(holderId));
    hashRange.encode(target);
    keys.encode(target.writeLong(endOffset));
    target.writeBoolean(isConfirmed).writeLong(importPosition);
  }

  /**
   * Returns the lease's size in acknowledged ranges, with which it is accounted. A lease of all
   * keys takes the place of an owner, which a subscription has paid for.
   */
  int getRangeCount() {
    return keys.isAll() ? 0 : 4 + keys.getCount();
  }

  KeyLease withReportedKeys(LeasedKeys reportedKeys) {
    return new KeyLease(holderId, assignment, hashRange, endOffset, reportedKeys, true, 0);
  }

  KeyLease withoutCommits() {
    return new KeyLease(holderId, assignment, hashRange, 0, keys, isConfirmed, importPosition);
  }

  KeyLease withImportPosition(long position) {
    return new KeyLease(holderId, assignment, hashRange, endOffset, keys, isConfirmed, position);
  }
}
