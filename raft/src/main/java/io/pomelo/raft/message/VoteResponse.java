package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;

/** Responds to a {@link VoteRequest}. */
public record VoteResponse(boolean isPreVote, boolean isGranted) implements PeerMessage {
  @Override
  public MessageType getType() {
    return MessageType.VOTE_RESPONSE;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBoolean(isPreVote).writeBoolean(isGranted);
  }

  static VoteResponse decode(ByteBuf source) {
    return new VoteResponse(source.readBoolean(), source.readBoolean());
  }
}
