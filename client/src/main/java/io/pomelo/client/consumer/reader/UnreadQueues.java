package io.pomelo.client.consumer.reader;

import io.pomelo.client.consumer.queue.OwnedQueue;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The queues that wait for a fetch. Those whose next messages are archived go in the order of the
 * archive, and alternate with the others, which take turns.
 */
final class UnreadQueues {
  private record RankedQueue(OwnedQueue queue, long rank) {}

  private final ArrayDeque<OwnedQueue> unrankedQueues = new ArrayDeque<>();
  private final PriorityQueue<RankedQueue> rankedQueues =
      new PriorityQueue<>(Comparator.comparingLong(RankedQueue::rank));

  /** The rank of such a queue is not known yet, and may be the lowest. */
  private final ArrayDeque<OwnedQueue> newQueues = new ArrayDeque<>();

  private boolean isRankedNext;

  /** Adds a queue that has never been fetched. */
  void addNewQueue(OwnedQueue queue) {
    newQueues.add(queue);
  }

  /** {@code rank} is that of the queue's previous response, or 0. */
  void addQueue(OwnedQueue queue, long rank) {
    if (rank > 0) {
      rankedQueues.add(new RankedQueue(queue, rank));
    } else {
      unrankedQueues.add(queue);
    }
  }

  OwnedQueue removeQueue() {
    if (!newQueues.isEmpty()) {
      return newQueues.remove();
    }
    isRankedNext = !isRankedNext;
    return unrankedQueues.isEmpty() || (isRankedNext && !rankedQueues.isEmpty())
        ? rankedQueues.remove().queue()
        : unrankedQueues.remove();
  }

  boolean isEmpty() {
    return newQueues.isEmpty() && unrankedQueues.isEmpty() && rankedQueues.isEmpty();
  }

  void clear() {
    unrankedQueues.clear();
    rankedQueues.clear();
    newQueues.clear();
  }
}
