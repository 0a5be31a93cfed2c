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
 */
public record CommitOffsetsResponse(List<CommitOffsetsRequest.OffsetCommit> resetCommits)
    implements Encodable {
  public static CommitOffsetsResponse decode(ByteBuf source) {
    return new CommitOffsetsResponse(
        Wire.readList(source, CommitOffsetsRequest.OffsetCommit::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, resetCommits);
  }
}
