package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Arrays;
import org.agrona.collections.LongHashSet;

/**
 * The positions of the delayed messages in open transactions. They are in no bucket yet, and may
 * stay open past their due time, so their cancellations are recorded here.
 */
final class HeldTimers {
  private static final String SECTION = "held-timers";

  private final LongHashSet positions = new LongHashSet();
  private final LongHashSet cancelledPositions = new LongHashSet();

  HeldTimers(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      positions.addAll(Wire.readList(section, ByteBuf::readLong));
      cancelledPositions.addAll(Wire.readList(section, ByteBuf::readLong));
    }
  }

  void addTimer(long position) {
    positions.add(position);
  }

  boolean isHeld(long position) {
    return positions.contains(position);
  }

  /** Cancels a timer that is held. */
  void cancelTimer(long position) {
    cancelledPositions.add(position);
  }

  /** Removes the timer if it is held, and returns whether it had been cancelled. */
  boolean removeTimer(long position) {
    return positions.remove(position) && cancelledPositions.remove(position);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    long[] capturedPositions = copyToArray(positions);
    long[] capturedCancellations = copyToArray(cancelledPositions);
    builder.addSection(
        SECTION,
        _ -> {
          ByteBuf section = Unpooled.buffer();
          writeSorted(section, capturedPositions);
          writeSorted(section, capturedCancellations);
          return section;
        });
  }

  private static long[] copyToArray(LongHashSet set) {
    long[] values = new long[set.size()];
    LongHashSet.LongIterator iterator = set.iterator();
    Arrays.setAll(values, _ -> iterator.nextValue());
    return values;
  }

  /** Sorting makes the section identical on all replicas. */
  private static void writeSorted(ByteBuf target, long[] values) {
    Wire.writeVarInt(target, values.length);
    Arrays.stream(values).sorted().forEach(target::writeLong);
  }
}
