package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.BitSet;

/**
 * The body of a command that copies the next events of a distant bucket to its replacement. It has
 * no effect unless {@code offset} is the bucket's first, or continues its purge.
 *
 * @param startMs the start of the bucket
 * @param queueId the id of its schedule queue
 * @param droppedEvents the events from {@code offset} that are not copied; it must not change
 */
public record PurgeStep(long startMs, int queueId, long offset, BitSet droppedEvents)
    implements Encodable {
  public static PurgeStep decode(ByteBuf source) {
    return new PurgeStep(
        source.readLong(),
        source.readInt(),
        source.readLong(),
        BitSet.valueOf(Wire.readBytes(source)));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startMs).writeInt(queueId).writeLong(offset);
    Wire.writeBytes(target, droppedEvents.toByteArray());
  }
}
