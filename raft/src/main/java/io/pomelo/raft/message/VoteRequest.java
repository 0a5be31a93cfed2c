package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.log.LogPoint;
import java.util.UUID;

/**
 * Asks for a vote in the header's term or, as a pre-vote, whether one would be granted in the next.
 *
 * @param voterDirectoryId the only data directory that may respond
 * @param last the end of the candidate's log
 */
public record VoteRequest(boolean isPreVote, UUID voterDirectoryId, LogPoint last)
    implements PeerMessage {
  @Override
  public MessageType getType() {
    return MessageType.VOTE_REQUEST;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target.writeBoolean(isPreVote), voterDirectoryId);
    last.encode(target);
  }

  static VoteRequest decode(ByteBuf source) {
    return new VoteRequest(source.readBoolean(), Wire.readUuid(source), LogPoint.decode(source));
  }
}
