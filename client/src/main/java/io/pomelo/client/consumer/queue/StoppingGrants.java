package io.pomelo.client.consumer.queue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stopped grants that still have running handler calls. A newer grant of such a queue waits
 * with the keys of those calls, and is not released before they have returned.
 */
public final class StoppingGrants {
  private final Map<Integer, List<OwnedQueue>> grantsByQueueId = new HashMap<>();

  /** Adds a stopped grant while it has running calls, and otherwise removes it. */
  public void updateGrant(OwnedQueue queue) {
    List<OwnedQueue> grants =
        grantsByQueueId.computeIfAbsent(queue.getQueueId(), id -> new ArrayList<>());
    grants.remove(queue);
    if (queue.hasRunningTasks()) {
      grants.add(queue);
    } else if (grants.isEmpty()) {
      grantsByQueueId.remove(queue.getQueueId());
    }
  }

  public boolean isEmpty() {
    return grantsByQueueId.isEmpty();
  }

  public List<Integer> listQueueIds() {
    return List.copyOf(grantsByQueueId.keySet());
  }

  boolean containsQueue(int queueId) {
    return grantsByQueueId.containsKey(queueId);
  }

  public boolean isKeyRunning(KeyFifo fifo) {
    return !isEmpty() && findRunningFifo(fifo.getQueue().getQueueId(), fifo.getKey()) != null;
  }

  public @Nullable KeyFifo findRunningFifo(int queueId, long key) {
    for (OwnedQueue grant : grantsByQueueId.getOrDefault(queueId, List.of())) {
      KeyFifo fifo = grant.findFifo(key);
      if (fifo != null && fifo.getState() == KeyFifo.State.RUNNING) {
        return fifo;
      }
    }
    return null;
  }
}
