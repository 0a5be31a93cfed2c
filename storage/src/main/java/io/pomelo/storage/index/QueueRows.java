package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Arrays;

/**
 * The queue that each {@linkplain QueueIds row} belongs to, or last did. A row's stored offsets
 * continue across its queues, so that no file name is reused; each queue's own start at 0.
 */
final class QueueRows {
  private static final String SECTION = "index-rows";
  private static final int GENERATION_MASK = (1 << QueueIds.GENERATION_BITS) - 1;

  /** By row, the base offset above the generation. It is empty until a row is reused. */
  private long[] origins;

  QueueRows(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    origins = new long[section == null ? 0 : Wire.readCount(section)];
    if (section != null) {
      Arrays.setAll(origins, _ -> Wire.readVarLong(section));
    }
  }

  int getQueueId(int row) {
    return QueueIds.of((int) getOrigin(row) & GENERATION_MASK, row);
  }

  /**
   * Returns the stored offset of the queue's offset 0. It is negative if the queue began higher.
   */
  long getBaseOffset(int row) {
    return getOrigin(row) >> QueueIds.GENERATION_BITS;
  }

  void assignRow(int queueId, long baseOffset) {
    int row = QueueIds.getRow(queueId);
    if (row >= origins.length) {
      origins = Arrays.copyOf(origins, 2 * Integer.highestOneBit(row | 1));
    }
    origins[row] = baseOffset << QueueIds.GENERATION_BITS | QueueIds.getGeneration(queueId);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (origins.length > 0) {
      long[] copy = origins.clone();
      builder.addSnapshotSection(
          SECTION,
          target -> {
            Wire.writeVarInt(target, copy.length);
            Arrays.stream(copy).forEach(origin -> Wire.writeVarLong(target, origin));
          });
    }
  }

  private long getOrigin(int row) {
    return row < origins.length ? origins[row] : 0;
  }
}
