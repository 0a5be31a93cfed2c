package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.util.List;

/**
 * The response to a {@link ResolvePullRequest}.
 *
 * @param isMoved whether the pull gets no messages, and the client must continue at {@code
 *     watermark}
 * @param omittedRanges the acknowledged offsets that the pull must omit, all above {@code
 *     watermark}
 * @param staleOffsets the offsets at which the client's commits are ignored
 */
public record ResolvePullResponse(
    boolean isMoved, long watermark, List<OffsetRange> omittedRanges, StaleOffsets staleOffsets)
    implements Encodable {
  /** The response for a consumer group without a subscription. */
  public static final ResolvePullResponse UNRESTRICTED =
      new ResolvePullResponse(false, 0, List.of(), StaleOffsets.NONE);

  public static ResolvePullResponse decode(ByteBuf source) {
    boolean isMoved = source.readBoolean();
    QueueProgress progress = QueueProgress.decode(source);
    return new ResolvePullResponse(
        isMoved, progress.watermark(), progress.ranges(), StaleOffsets.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    new QueueProgress(watermark, omittedRanges).encode(target.writeBoolean(isMoved));
    staleOffsets.encode(target);
  }
}
