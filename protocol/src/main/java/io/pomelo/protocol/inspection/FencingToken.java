package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The response to GET_FENCING_TOKEN. A CHANGE_PROGRESS or DELETE_SUBSCRIPTION request that ends
 * with it gets STALE_EPOCH if the leader has changed, or has received another change of one of the
 * same queues, since.
 *
 * @param leadershipId changes with each term of leadership
 * @param changeCount the number of changes that the leader had received
 */
public record FencingToken(long leadershipId, long changeCount) implements Encodable {
  public static FencingToken decode(ByteBuf source) {
    return new FencingToken(source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(leadershipId).writeLong(changeCount);
  }

  /** Returns {@code request}, followed by this token. */
  public Encodable appendTo(Encodable request) {
    return target -> {
      request.encode(target);
      encode(target);
    };
  }
}
