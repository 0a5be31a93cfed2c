package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * UPDATE_KEY_LEASES: releases revoked queues except for the keys of running calls, and later those
 * keys. It also declares that the member obeys {@link QueueRestriction}s. A lease only shrinks and
 * progress only grows, so repeated and reordered requests are harmless. The response is empty,
 * UNKNOWN_MEMBER, or UNSUPPORTED_REQUEST below format version 4.
 */
public record UpdateKeyLeasesRequest(long membershipId, List<Report> reports) implements Encodable {
  public static final int MAX_REPORTS = 256;

  /** The state of an assignment under which the member will start no further call. */
  public record Report(
      int topicId, AssignmentId assignment, LeasedKeys runningKeys, QueueProgress progress)
      implements Encodable {
    static Report decode(ByteBuf source) {
      return new Report(
          Wire.readVarInt(source),
          AssignmentId.decode(source),
          LeasedKeys.decode(source),
          QueueProgress.decode(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, topicId);
      assignment.encode(target);
      runningKeys.encode(target);
      progress.encode(target);
    }
  }

  public static UpdateKeyLeasesRequest decode(ByteBuf source) {
    return new UpdateKeyLeasesRequest(
        source.readLong(), Wire.readList(source, MAX_REPORTS, Report::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(membershipId), reports);
  }
}
