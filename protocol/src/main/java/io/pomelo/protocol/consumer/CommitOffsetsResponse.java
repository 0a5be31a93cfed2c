package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to a {@link CommitOffsetsRequest}.
 *
 * @param resetCommits the commits that were ignored because an operator has changed the queue's
 *     progress, each with the offset at which its consumer must start again
 * @param ignoredIndexes the indexes of the other commits that had no effect; empty from release
 *     0.2.0 and earlier
 */
public record CommitOffsetsResponse(
    List<CommitOffsetsRequest.OffsetCommit> resetCommits, List<Integer> ignoredIndexes)
    implements Encodable {
  public static CommitOffsetsResponse decode(ByteBuf source) {
    return new CommitOffsetsResponse(
        Wire.readList(source, CommitOffsetsRequest.OffsetCommit::decode),
        source.isReadable() ? Wire.readList(source, Wire::readVarInt) : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, resetCommits);
    Wire.writeList(target, ignoredIndexes, Wire::writeVarInt);
  }
}
