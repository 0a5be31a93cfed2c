package io.pomelo.broker.consumer.delivery;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the open streams densely from 1, so that a {@link StreamRoute} can name them in few bits.
 */
final class StreamSlots {
  static final int NO_SLOT = 0;

  private final BitSet usedSlots = new BitSet();
  private @Nullable DeliveryStream[] streamsBySlot = new DeliveryStream[0];

  /** Returns {@link #NO_SLOT} if all are in use. */
  int allocateSlot(DeliveryStream stream) {
    int slot = usedSlots.nextClearBit(1);
    if (slot > StreamRoute.MAX_SLOT) {
      return NO_SLOT;
    }
    if (slot >= streamsBySlot.length) {
      streamsBySlot = Arrays.copyOf(streamsBySlot, 2 * slot);
    }
    usedSlots.set(slot);
    streamsBySlot[slot] = stream;
    return slot;
  }

  void releaseSlot(int slot) {
    usedSlots.clear(slot);
    streamsBySlot[slot] = null;
  }

  DeliveryStream getStream(int slot) {
    return Objects.requireNonNull(streamsBySlot[slot]);
  }
}
