package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The response to a {@link GetOffsetsRequest}.
 *
 * @param isReset whether an operator or a restore has set the watermark, and no consumer has
 *     confirmed that yet
 * @param restoreGeneration see {@link DescribeQueuesResponse}
 * @param subscribedAtMs when the subscription was created in any broker group, or 0
 * @param requiresConfirmation whether a client's commits count only after it has confirmed its
 *     start
 * @param awaitsHandover whether the queue has a lock, but no completed handover
 */
public record GetOffsetsResponse(
    QueueDescription offsets,
    boolean isReset,
    long restoreGeneration,
    long subscribedAtMs,
    boolean requiresConfirmation,
    boolean awaitsHandover)
    implements Encodable {
  public static GetOffsetsResponse decode(ByteBuf source) {
    return new GetOffsetsResponse(
        QueueDescription.decode(source),
        source.readBoolean(),
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() && source.readBoolean(),
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    offsets.encode(target);
    target.writeBoolean(isReset);
    Wire.writeVarLong(target, restoreGeneration);
    Wire.writeVarLong(target, subscribedAtMs);
    target.writeBoolean(requiresConfirmation).writeBoolean(awaitsHandover);
  }
}
