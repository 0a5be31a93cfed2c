package io.pomelo.client.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the messages of one owned queue behind those of its sealed predecessors.
 *
 * <p>The queue is not read while a predecessor has a backlog. After that, only the keys that the
 * predecessors still have must wait. Their messages are <i>deferred</i>: dropped like those behind
 * a failure, and refetched once the key is free, so they use none of the prefetch budget.
 */
final class Handover {
  /** The source that owns the queue. */
  interface Listener {
    /** Reports that the queue may be read. */
    void onHandoverOpened(OwnedQueue queue);

    /** Reports that no key waits any longer. */
    default void onHandoverCompleted(OwnedQueue queue) {}
  }

  private record Deferral(long firstOffset, long lastOffset, boolean hasTimer) {
    Deferral mergeWith(Deferral other) {
      return new Deferral(
          Math.min(firstOffset, other.firstOffset),
          Math.max(lastOffset, other.lastOffset),
          hasTimer || other.hasTimer);
    }
  }

  private final OwnedQueue queue;
  private final Ordering ordering;
  private final HandlerDispatcher dispatcher;
  private final Listener listener;

  /** The indexes of the predecessors whose keys are not known yet. */
  private final Set<Integer> backlogIndexes;

  private final Map<Integer, PredecessorKeys> keysByPredecessorIndex = new HashMap<>();
  private final Map<Long, Deferral> deferralsByKeyHash = new LinkedHashMap<>();
  private boolean open;

  Handover(
      OwnedQueue queue,
      List<QueueMetadata> predecessors,
      Ordering ordering,
      HandlerDispatcher dispatcher,
      Listener listener) {
    this.queue = queue;
    this.ordering = ordering;
    this.dispatcher = dispatcher;
    this.listener = listener;
    backlogIndexes =
        predecessors.stream()
            .map(QueueMetadata::index)
            .collect(Collectors.toCollection(HashSet::new));
  }

  OwnedQueue getQueue() {
    return queue;
  }

  boolean isOpen() {
    return open;
  }

  /**
   * Returns whether the current record of {@code entries} must wait, and then remembers its offset.
   */
  boolean deferMessage(DeliveryEntries entries, ByteBuf buffer) {
    long keyHash = MessageRecord.getKeyHash(buffer, entries.getRecordIndex());
    boolean isDelayed =
        MessageRecord.getDeliverAtMs(buffer, entries.getRecordIndex()) != MessageRecord.NOT_DELAYED;
    if (!isBlocked(keyHash, isDelayed)) {
      return false;
    }
    deferralsByKeyHash.merge(
        keyHash,
        new Deferral(entries.getStartOffset(), entries.getStartOffset(), isDelayed),
        Deferral::mergeWith);
    return true;
  }

  /** Adds the keys that have a deferred message below {@code endOffset} to {@code target}. */
  void collectDeferredKeys(long endOffset, Set<Integer> target) {
    deferralsByKeyHash.forEach(
        (keyHash, deferral) -> {
          if (deferral.firstOffset() < endOffset) {
            target.add(keyHash.intValue());
          }
        });
  }

  long getLowestDeferredOffset() {
    return deferralsByKeyHash.values().stream()
        .mapToLong(Deferral::firstOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Replaces what is known of one predecessor, and continues whatever no longer has to wait. */
  void updatePredecessor(int predecessorIndex, PredecessorKeys keys) {
    backlogIndexes.remove(predecessorIndex);
    keysByPredecessorIndex.put(predecessorIndex, keys);
    keysByPredecessorIndex.remove(predecessorIndex, PredecessorKeys.NONE);
    if (!open
        && backlogIndexes.isEmpty()
        && (ordering == Ordering.BY_KEY || waitsOnlyForTransactions())) {
      open = true;
      listener.onHandoverOpened(queue);
    }
    resumeDeferrals();
    if (open && keysByPredecessorIndex.isEmpty()) {
      queue.setHandover(null);
      listener.onHandoverCompleted(queue);
    }
  }

  /** If only a key's timers are free, the refetch defers its other messages again. */
  private void resumeDeferrals() {
    deferralsByKeyHash
        .entrySet()
        .removeIf(
            entry -> {
              Deferral deferral = entry.getValue();
              boolean isFree = !isBlocked(entry.getKey(), deferral.hasTimer());
              if (isFree) {
                dispatcher.refetchOffsets(
                    queue,
                    ordering == Ordering.BY_KEY ? entry.getKey() : 0,
                    deferral.firstOffset(),
                    deferral.lastOffset());
              }
              return isFree;
            });
  }

  /** Order by queue excludes the messages behind an open transaction, within one queue too. */
  private boolean waitsOnlyForTransactions() {
    Collection<PredecessorKeys> predecessors = keysByPredecessorIndex.values();
    return predecessors.stream()
        .flatMap(keys -> keys.unacknowledged().stream())
        .allMatch(key -> predecessors.stream().anyMatch(keys -> keys.held().contains(key)));
  }

  private boolean isBlocked(long keyHash, boolean isDelayed) {
    for (PredecessorKeys keys : keysByPredecessorIndex.values()) {
      if (keys.blocksMessage((int) keyHash, isDelayed)) {
        return true;
      }
    }
    return false;
  }
}
