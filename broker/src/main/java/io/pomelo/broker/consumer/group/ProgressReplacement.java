package io.pomelo.broker.consumer.group;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;

/**
 * The body of command REPLACE_PROGRESS: the result of a {@link KeyReplayScan} up to {@code start}.
 *
 * @param isReset whether an operator asked for it. Otherwise it aligns a start, and has no effect
 *     unless {@code start} is still the queue's watermark
 */
record ProgressReplacement(
    SubscriptionId subscription, QueueOffset start, QueueProgress progress, boolean isReset)
    implements Encodable {
  static ProgressReplacement decode(ByteBuf source) {
    return new ProgressReplacement(
        SubscriptionId.decode(source),
        QueueOffset.decode(source),
        QueueProgress.decode(source),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    start.encode(target);
    progress.encode(target);
    target.writeBoolean(isReset);
  }
}
