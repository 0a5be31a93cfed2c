package io.pomelo.client.consumer.queue;

import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.protocol.growth.HandoverState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one sealed queue still has messages of, as the low 32 bits of their hashes.
 *
 * @param timerFree unacknowledged keys that are known to have no unacknowledged timer
 */
public record PredecessorKeys(
    Set<Integer> unacknowledged, Set<Integer> held, Set<Integer> timerFree) {
  public static final PredecessorKeys NONE = new PredecessorKeys(Set.of(), Set.of(), Set.of());

  /** Returns the keys for a subscription, or null if any key may be unacknowledged. */
  public static @Nullable PredecessorKeys forSubscription(
      HandoverState state, List<Integer> timerFreeKeys) {
    return state.hasBacklog()
        ? null
        : new PredecessorKeys(
            Set.copyOf(state.unacknowledgedKeys()),
            Set.copyOf(state.heldKeys()),
            Set.copyOf(timerFreeKeys));
  }

  /** Returns the same for a reader, whose progress is that of its own {@code queue}. */
  public static @Nullable PredecessorKeys forReader(
      HandoverState state, @Nullable OwnedQueue queue, Ordering ordering) {
    Handover handover = queue == null ? null : queue.getHandover();
    // The start of a queue can move back until its own handover opens.
    long readOffset =
        queue == null || (handover != null && !handover.isOpen()) ? 0 : queue.getNextOffset();
    if (state.handoverOffset() > readOffset) {
      return null;
    }
    Set<Integer> pendingKeys =
        queue == null ? Set.of() : queue.listPendingKeys(state.handoverOffset());
    // The one FIFO of a queue that is ordered as a whole can hold any key.
    return ordering == Ordering.BY_QUEUE && pendingKeys.contains(0)
        ? null
        : new PredecessorKeys(
            pendingKeys,
            Set.copyOf(state.heldKeys()),
            handover == null ? Set.of() : handover.listTimerFreeKeys());
  }

  public boolean isEmpty() {
    return unacknowledged.isEmpty() && held.isEmpty();
  }

  /**
   * A sealed queue gains no timer that its successors wait for, so an earlier answer stays true.
   */
  PredecessorKeys withTimerFreeKeysOf(PredecessorKeys previous) {
    if (previous.timerFree.isEmpty()) {
      return this;
    }
    Set<Integer> union = new HashSet<>(previous.timerFree);
    union.addAll(timerFree);
    return new PredecessorKeys(unacknowledged, held, union);
  }

  /**
   * A timer never waits for a transaction other than its own, nor for the messages behind one.
   *
   * @param isHeldEarlier whether a queue of an earlier generation holds {@code key}
   */
  boolean blocksMessage(int key, boolean isDelayed, boolean isHeldEarlier) {
    return isDelayed
        ? unacknowledged.contains(key) && !(isHeldEarlier && timerFree.contains(key))
        : unacknowledged.contains(key) || held.contains(key);
  }
}
