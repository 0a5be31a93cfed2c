package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;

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
 * @param mappings where the holder's commits count if a merge has ended the assignment; else empty
 */
public record KeyLease(
    long holderId,
    AssignmentId assignment,
    HashRange hashRange,
    long endOffset,
    LeasedKeys keys,
    boolean isConfirmed,
    long importPosition,
    List<OffsetMapping> mappings)
    implements Encodable {
  static KeyLease decode(ByteBuf source) {
    return new KeyLease(
        source.readLong(),
        AssignmentId.decode(source),
        HashRange.decode(source),
        source.readLong(),
        LeasedKeys.decode(source),
        source.readBoolean(),
        source.readLong(),
        Wire.readList(source, OffsetMapping::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    assignment.encode(target.writeLong(holderId));
    hashRange.encode(target);
    keys.encode(target.writeLong(endOffset));
    Wire.writeList(target.writeBoolean(isConfirmed).writeLong(importPosition), mappings);
  }

  /**
   * Returns the lease's size in acknowledged ranges, with which it is accounted. A lease of all
   * keys takes the place of an owner, which a subscription has paid for.
   */
  int getRangeCount() {
    return keys.isAll() ? 0 : 4 + keys.getCount();
  }

  /** Returns the leased keys of the queue that has {@code range}, with that queue's offsets. */
  LeasedKeys selectKeysIn(HashRange range) {
    LeasedKeys selected = keys.selectKeysIn(range);
    return mappings.stream()
        .filter(mapping -> mapping.hashRange().findOverlap(range) != null && !selected.isAll())
        .map(
            mapping ->
                new LeasedKeys(
                    false,
                    selected.keyHashes(),
                    selected.offsets().stream().map(offset -> offset + mapping.shift()).toList()))
        .findFirst()
        .orElse(selected);
  }

  KeyLease withReportedKeys(LeasedKeys reportedKeys) {
    return new KeyLease(
        holderId, assignment, hashRange, endOffset, reportedKeys, true, 0, mappings);
  }

  KeyLease withoutCommits() {
    return new KeyLease(
        holderId, assignment, hashRange, 0, keys, isConfirmed, importPosition, List.of());
  }

  KeyLease withMappings(List<OffsetMapping> newMappings) {
    return new KeyLease(
        holderId, assignment, hashRange, 0, keys, isConfirmed, importPosition, newMappings);
  }

  KeyLease withImportPosition(long position) {
    return new KeyLease(
        holderId, assignment, hashRange, endOffset, keys, isConfirmed, position, mappings);
  }
}
