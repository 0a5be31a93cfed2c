package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * Ownership of one queue.
 *
 * @param epoch the member's assignment version at the assignment; with the membership id, it
 *     identifies the assignment
 * @param progress as committed. Stream from its watermark; the stream includes the messages of its
 *     acknowledged ranges, which the client must not dispatch.
 * @param isHandoverComplete whether an earlier owner has seen all sealed predecessors finished
 */
public record QueueAssignment(
    int topicId, int queueId, int epoch, QueueProgress progress, boolean isHandoverComplete)
    implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeVarInt(target, queueId);
    Wire.writeVarInt(target, epoch);
    progress.encode(target);
    target.writeBoolean(isHandoverComplete);
  }

  public static QueueAssignment decode(ByteBuf source) {
    return new QueueAssignment(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        QueueProgress.decode(source),
        source.readBoolean());
  }
}
