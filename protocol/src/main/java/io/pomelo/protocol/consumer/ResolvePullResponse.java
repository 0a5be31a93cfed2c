package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.util.List;

/**
 * The response to a {@link ResolvePullRequest}.
 *
 * @param isMoved whether the pull gets no messages, and the client must continue at the watermark
 * @param progress the watermark, and those of the acknowledged ranges that the pull must omit
 * @param staleOffsets the offsets at which the client's commits are ignored
 */
public record ResolvePullResponse(
    boolean isMoved, QueueProgress progress, StaleOffsets staleOffsets) implements Encodable {
  /** The response for a consumer group without a subscription. */
  public static final ResolvePullResponse UNRESTRICTED =
      new ResolvePullResponse(false, new QueueProgress(0, List.of()), StaleOffsets.NONE);

  public static ResolvePullResponse decode(ByteBuf source) {
    return new ResolvePullResponse(
        source.readBoolean(), QueueProgress.decode(source), StaleOffsets.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    progress.encode(target.writeBoolean(isMoved));
    staleOffsets.encode(target);
  }
}
