package io.pomelo.client.consumer.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.record.MessageRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the messages of one owned queue behind those of its sealed predecessors.
 *
 * <p>The queue is not read while a predecessor has a backlog. After that, only the keys that the
 * predecessors still have must wait. Their messages are <i>deferred</i>: dropped like those behind
 * a failure, and refetched once the key is free, so they use none of the prefetch budget.
 */
public final class Handover {
  /** Resumes deferred messages. */
  public interface OffsetRefetcher {
    /** Handles the pending messages of one FIFO between two offsets. */
    void refetchOffsets(OwnedQueue queue, long fifoKey, long firstOffset, long lastOffset);
  }

  /** The source that owns the queue. */
  public interface Listener {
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
  private final boolean isReaderAtLatest;
  private final OffsetRefetcher refetcher;
  private final Listener listener;

  /** Whether any sealed queue of the topic holds a key. */
  private final Predicate<Integer> isHeldInTopic;

  /** The unfinished predecessors. The indexes of one key's queues ascend with their generations. */
  private final Map<Integer, PredecessorKeys> keysByPredecessorIndex = new TreeMap<>();

  private final Map<Long, Deferral> deferralsByKeyHash = new LinkedHashMap<>();

  /** The number of predecessors whose keys are not known yet. */
  private int backlogCount;

  private boolean open;

  public Handover(
      OwnedQueue queue,
      Predicate<Integer> isHeldInTopic,
      ConsumerOptions options,
      OffsetRefetcher refetcher,
      Listener listener) {
    this.queue = queue;
    ordering = options.ordering();
    isReaderAtLatest = options.isReader() && options.startPosition() == StartPosition.LATEST;
    this.refetcher = refetcher;
    this.listener = listener;
    this.isHeldInTopic = isHeldInTopic;
  }

  /** Call this before the first {@link #updatePredecessor}. */
  public void setPredecessorCount(int count) {
    backlogCount = count;
  }

  public OwnedQueue getQueue() {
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

  /** Returns the keys whose unhandled messages are all deferred, and include no timer. */
  Set<Integer> listTimerFreeKeys() {
    return deferralsByKeyHash.entrySet().stream()
        .filter(entry -> !entry.getValue().hasTimer() && queue.findFifo(entry.getKey()) == null)
        .map(entry -> entry.getKey().intValue())
        .collect(Collectors.toSet());
  }

  long getLowestDeferredOffset() {
    return deferralsByKeyHash.values().stream()
        .mapToLong(Deferral::firstOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Adds the keys whose deferred timers may be waiting only for messages behind a transaction. */
  public void collectTimerKeys(int predecessorIndex, Set<Integer> target) {
    PredecessorKeys keys =
        keysByPredecessorIndex.getOrDefault(predecessorIndex, PredecessorKeys.NONE);
    deferralsByKeyHash.forEach(
        (keyHash, deferral) -> {
          int key = keyHash.intValue();
          if (deferral.hasTimer()
              && keys.blocksMessage(key, /* isDelayed= */ true, /* isHeldEarlier= */ true)
              && isHeldInTopic.test(key)) {
            target.add(key);
          }
        });
  }

  /**
   * Replaces what is known of one predecessor, and continues whatever no longer has to wait. Empty
   * {@code keys} are that predecessor's last update.
   */
  public void updatePredecessor(int predecessorIndex, PredecessorKeys keys) {
    if (!keysByPredecessorIndex.containsKey(predecessorIndex)) {
      backlogCount--;
    }
    if (keys.isEmpty()) {
      keysByPredecessorIndex.remove(predecessorIndex);
    } else {
      keysByPredecessorIndex.merge(
          predecessorIndex, keys, (previous, current) -> current.withTimerFreeKeysOf(previous));
    }
    if (!open && backlogCount == 0 && (ordering == Ordering.BY_KEY || waitsOnlyForTransactions())) {
      open = true;
      if (isReaderAtLatest) {
        replayPendingKeys();
      }
      listener.onHandoverOpened(queue);
    }
    resumeDeferrals();
    if (open && keysByPredecessorIndex.isEmpty()) {
      queue.setHandover(null);
      listener.onHandoverCompleted(queue);
    }
  }

  /** A key that a predecessor has yet to deliver must skip no message here. */
  private void replayPendingKeys() {
    Set<Integer> keys =
        keysByPredecessorIndex.values().stream()
            .flatMap(
                pending ->
                    Stream.concat(pending.unacknowledged().stream(), pending.held().stream()))
            .filter(key -> key != KeyHash.NO_KEY)
            .collect(Collectors.toSet());
    queue.replayKeys(keys);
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
                refetcher.refetchOffsets(
                    queue,
                    ordering == Ordering.BY_KEY ? entry.getKey() : 0,
                    deferral.firstOffset(),
                    deferral.lastOffset());
              }
              return isFree;
            });
  }

  /**
   * Order by queue excludes the messages behind an open transaction, within one queue too. A
   * predecessor also has keys of other hash ranges, whose transactions are in no predecessor of
   * this queue.
   */
  private boolean waitsOnlyForTransactions() {
    return keysByPredecessorIndex.values().stream()
        .allMatch(keys -> keys.unacknowledged().stream().allMatch(isHeldInTopic));
  }

  private boolean isBlocked(long keyHash, boolean isDelayed) {
    boolean isHeldEarlier = false;
    for (PredecessorKeys keys : keysByPredecessorIndex.values()) {
      if (keys.blocksMessage((int) keyHash, isDelayed, isHeldEarlier)) {
        return true;
      }
      isHeldEarlier |= keys.held().contains((int) keyHash);
    }
    return false;
  }
}
