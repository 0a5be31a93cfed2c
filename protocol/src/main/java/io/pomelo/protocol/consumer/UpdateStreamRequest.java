package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * UPDATE_STREAM: adds credit, removes queues, then adds queues. It is usually one-way; otherwise
 * the response is empty or STREAM_NOT_FOUND. It is not idempotent: after a failure, open a new
 * stream.
 *
 * @param removedQueueIds queues to pause. Released and deleted queues are removed automatically.
 * @param addedQueues queues to start, or to reposition. An assignment that has ended is ignored.
 */
public record UpdateStreamRequest(
    int streamId, int creditBytes, List<Integer> removedQueueIds, List<StreamQueue> addedQueues)
    implements Encodable {
  /** The limit on each list. */
  public static final int MAX_QUEUE_COUNT = 1 << 19;

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(streamId);
    Wire.writeVarInt(target, creditBytes);
    Wire.writeList(target, removedQueueIds, Wire::writeVarInt);
    Wire.writeList(target, addedQueues);
  }

  public static UpdateStreamRequest decode(ByteBuf source) {
    return new UpdateStreamRequest(
        source.readInt(),
        Wire.readVarInt(source),
        Wire.readList(source, MAX_QUEUE_COUNT, Wire::readVarInt),
        Wire.readList(source, MAX_QUEUE_COUNT, StreamQueue::decode));
  }
}
