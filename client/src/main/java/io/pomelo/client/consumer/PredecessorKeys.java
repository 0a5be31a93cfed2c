package io.pomelo.client.consumer;

import io.pomelo.protocol.growth.HandoverState;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys that one sealed queue still has messages of, as the low 32 bits of their hashes. */
record PredecessorKeys(Set<Integer> unacknowledged, Set<Integer> held) {
  static final PredecessorKeys NONE = new PredecessorKeys(Set.of(), Set.of());

  /** Returns the keys for a subscription, or null if any key may be unacknowledged. */
  static @Nullable PredecessorKeys forSubscription(HandoverState state) {
    return state.hasBacklog()
        ? null
        : new PredecessorKeys(Set.copyOf(state.unacknowledgedKeys()), Set.copyOf(state.heldKeys()));
  }

  /** Returns the same for a reader, whose progress is that of its own {@code queue}. */
  static @Nullable PredecessorKeys forReader(
      HandoverState state, @Nullable OwnedQueue queue, Ordering ordering) {
    if (state.handoverOffset() > (queue == null ? 0 : queue.getNextOffset())) {
      return null;
    }
    Set<Integer> pendingKeys =
        queue == null ? Set.of() : queue.listPendingKeys(state.handoverOffset());
    // The one FIFO of a queue that is ordered as a whole can hold any key.
    return ordering == Ordering.BY_QUEUE && pendingKeys.contains(0)
        ? null
        : new PredecessorKeys(pendingKeys, Set.copyOf(state.heldKeys()));
  }

  /** A timer never waits for a transaction other than its own. */
  boolean blocksMessage(int key, boolean isDelayed) {
    return unacknowledged.contains(key) || (!isDelayed && held.contains(key));
  }
}
