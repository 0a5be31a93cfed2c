package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import java.util.List;

/**
 * END_KEY_LEASES: the last reports of a closed consumer, for assignments that have moved to the
 * receiver. It needs no membership, and is harmless if it is repeated. The response is empty, or
 * METADATA_STALE until the receiver has taken the queues over.
 *
 * @param queueIds the receiver's queues that have the assignments' keys
 */
public record EndKeyLeasesRequest(
    String consumerGroup, long memberId, List<Integer> queueIds, List<Report> reports)
    implements Encodable {
  public static EndKeyLeasesRequest decode(ByteBuf source) {
    return new EndKeyLeasesRequest(
        Wire.readString(source),
        source.readLong(),
        Wire.readList(source, UpdateKeyLeasesRequest.MAX_REPORTS, Wire::readVarInt),
        Wire.readList(source, UpdateKeyLeasesRequest.MAX_REPORTS, Report::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeList(target.writeLong(memberId), queueIds, Wire::writeVarInt);
    Wire.writeList(target, reports);
  }
}
