package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.ShardedLongMap;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;

/**
 * The positions of the delayed messages in open transactions. They are in no bucket yet, and may
 * stay open past their due time, so their cancellations are recorded here.
 */
final class HeldTimers {
  private static final String SECTION = "held-timers";
  private static final long PENDING = 0;
  private static final long CANCELLED = 1;

  private final ShardedLongMap statesByPosition = new ShardedLongMap();

  HeldTimers(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      statesByPosition.put(section.readLong(), section.readByte());
    }
  }

  void addTimer(long position) {
    statesByPosition.put(position, PENDING);
  }

  boolean isEmpty() {
    return statesByPosition.getSize() == 0;
  }

  boolean isHeld(long position) {
    return statesByPosition.containsKey(position);
  }

  boolean isCancelled(long position) {
    return statesByPosition.get(position) == CANCELLED;
  }

  /** Returns the positions in ascending order. */
  long[] listPositions() {
    return statesByPosition.listSortedKeys();
  }

  /** Cancels a timer that is held. */
  void cancelTimer(long position) {
    statesByPosition.put(position, CANCELLED);
  }

  /** Removes the timer if it is held, and returns whether it had been cancelled. */
  boolean removeTimer(long position) {
    return statesByPosition.remove(position) == CANCELLED;
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    ShardedLongMap snapshot = statesByPosition.takeSnapshot();
    builder.addSnapshotSection(
        SECTION,
        section -> {
          for (long position : snapshot.listSortedKeys()) {
            section.writeLong(position).writeByte((int) snapshot.get(position));
          }
        });
  }
}
