package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;

/**
 * The body of command REPLACE_PROGRESS: the result of a {@link KeyReplayScan} up to {@code start}.
 *
 * @param isReset whether an operator asked for it. Otherwise it aligns a start, and has no effect
 *     unless {@code start} is still the queue's watermark
 * @param layoutVersion see {@link ChangeProgressRequest#layoutVersion}
 */
public record ProgressReplacement(
    SubscriptionId subscription,
    QueueOffset start,
    QueueProgress progress,
    boolean isReset,
    long layoutVersion)
    implements Encodable {
  static ProgressReplacement decode(ByteBuf source) {
    return new ProgressReplacement(
        SubscriptionId.decode(source),
        QueueOffset.decode(source),
        QueueProgress.decode(source),
        source.readBoolean(),
        source.isReadable() ? source.readLong() : ChangeProgressRequest.ANY_LAYOUT);
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    start.encode(target);
    progress.encode(target);
    target.writeBoolean(isReset);
    target.writeLong(layoutVersion);
  }
}
