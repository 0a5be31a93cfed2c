package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
 * @param epochs oldest first; empty from release 0.2.0 and earlier
 * @param progress the acknowledged offsets; none without a subscription or below format version 3
 * @param isLocked whether the queue has a lock that has not expired
 * @param hashRange the range to which the other fields apply; null below format version 4
 * @param ancestry encoded only with {@code hashRange}
 * @param appliedPosition the leader's position in its log; encoded only with {@code hashRange}
 */
public record GetOffsetsResponse(
    QueueDescription offsets,
    boolean isReset,
    long restoreGeneration,
    long subscribedAtMs,
    boolean requiresConfirmation,
    boolean awaitsHandover,
    List<OffsetEpoch> epochs,
    QueueProgress progress,
    boolean isLocked,
    @Nullable HashRange hashRange,
    QueueAncestry ancestry,
    long appliedPosition)
    implements Encodable {
  /**
   * Further beyond its epoch's end, an offset may belong to a history with a restore of its own.
   */
  private static final long MAX_LOST_COUNT = 10_000_000;

  public GetOffsetsResponse {
    ancestry = hashRange == null ? QueueAncestry.NONE : ancestry;
    appliedPosition = hashRange == null ? 0 : appliedPosition;
  }

  public static GetOffsetsResponse decode(ByteBuf source) {
    return new GetOffsetsResponse(
        QueueDescription.decode(source),
        source.readBoolean(),
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() && source.readBoolean(),
        source.isReadable() && source.readBoolean(),
        source.isReadable() ? Wire.readList(source, OffsetEpoch::decode) : List.of(),
        source.isReadable() ? QueueProgress.decode(source) : new QueueProgress(0, List.of()),
        source.isReadable() && source.readBoolean(),
        source.isReadable() ? HashRange.decode(source) : null,
        source.isReadable() ? QueueAncestry.decode(source) : QueueAncestry.NONE,
        source.isReadable() ? source.readLong() : 0);
  }

  public long getOffsetBase() {
    return epochs.isEmpty() ? 0 : epochs.get(epochs.size() - 1).base();
  }

  /**
   * Returns the first offset that a consumer has not read if it is at {@code clientOffset} of any
   * epoch. The messages beyond an earlier epoch's end were lost, and others have their offsets.
   *
   * <p>An offset in the gap just below the next base was computed backward, as in {@code maxOffset
   * - 1000}, and precedes all messages. So does that of an unknown epoch, which may have left this
   * history at any message.
   */
  public long resolveClientOffset(long clientOffset) {
    long endOffset = Long.MAX_VALUE;
    long nextBase = Long.MAX_VALUE;
    for (int i = epochs.size() - 1; i >= 0; i--) {
      OffsetEpoch epoch = epochs.get(i);
      if (clientOffset >= epoch.base()) {
        long offset = clientOffset - epoch.base();
        long excess = offset - endOffset;
        return excess > Math.min(nextBase - clientOffset, MAX_LOST_COUNT)
            ? 0
            : Math.min(offset, endOffset);
      }
      nextBase = epoch.base();
      endOffset = epoch.firstOffset();
    }
    return epochs.isEmpty() ? clientOffset : 0;
  }

  @Override
  public void encode(ByteBuf target) {
    offsets.encode(target);
    target.writeBoolean(isReset);
    Wire.writeVarLong(target, restoreGeneration);
    Wire.writeVarLong(target, subscribedAtMs);
    target.writeBoolean(requiresConfirmation).writeBoolean(awaitsHandover);
    Wire.writeList(target, epochs);
    progress.encode(target);
    target.writeBoolean(isLocked);
    if (hashRange != null) {
      hashRange.encode(target);
      ancestry.encode(target);
      target.writeLong(appliedPosition);
    }
  }
}
