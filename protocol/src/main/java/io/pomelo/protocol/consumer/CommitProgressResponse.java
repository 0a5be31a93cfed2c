package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Confirms that a commit is durable on a majority.
 *
 * @param rejectedQueueIds queues that were left unchanged, and whose commit must not be retried:
 *     the member does not own them at the given epoch (as after a repeated release, or a topic's
 *     deletion), the progress passes the queue's end, or the request has already committed the
 *     queue
 */
public record CommitProgressResponse(List<Integer> rejectedQueueIds) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, rejectedQueueIds, Wire::writeVarInt);
  }

  public static CommitProgressResponse decode(ByteBuf source) {
    return new CommitProgressResponse(Wire.readList(source, Wire::readVarInt));
  }
}
