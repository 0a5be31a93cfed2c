package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.HashRange;
import java.util.stream.Stream;

/**
 * Where a merge has put the offsets of one queue from {@code startOffset} up to {@code endOffset}:
 * they are higher by {@code shift} in the queues that have {@code hashRange}.
 */
public record OffsetMapping(HashRange hashRange, long startOffset, long endOffset, long shift)
    implements Encodable {
  static OffsetMapping decode(ByteBuf source) {
    return new OffsetMapping(
        HashRange.decode(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    hashRange.encode(target);
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
    Wire.writeVarLong(target, shift);
  }

  public long getMappedEndOffset() {
    return endOffset + shift;
  }

  /**
   * Returns the new offsets that {@code progress} acknowledges, as ranges above a watermark of 0.
   */
  public QueueProgress mapProgress(QueueProgress progress) {
    return new QueueProgress(
        0,
        Stream.concat(
                Stream.of(new OffsetRange(0, progress.watermark())), progress.ranges().stream())
            .map(
                range ->
                    new OffsetRange(
                        Math.max(range.startOffset(), startOffset) + shift,
                        Math.min(range.endOffset(), endOffset) + shift))
            .filter(range -> range.startOffset() < range.endOffset())
            .toList());
  }
}
