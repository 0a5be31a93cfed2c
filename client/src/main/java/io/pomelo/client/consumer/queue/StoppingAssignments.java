package io.pomelo.client.consumer.queue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stopped assignments that still have running handler calls. A newer assignment of such a queue
 * waits with the keys of those calls, and is not released before they have returned.
 */
public final class StoppingAssignments {
  private final Map<Integer, List<OwnedQueue>> assignmentsByQueueId = new HashMap<>();

  /** Adds a stopped assignment while it has running calls, and otherwise removes it. */
  public void updateAssignment(OwnedQueue queue) {
    List<OwnedQueue> assignedQueues =
        assignmentsByQueueId.computeIfAbsent(queue.getQueueId(), id -> new ArrayList<>());
    assignedQueues.remove(queue);
    if (queue.hasRunningTasks()) {
      assignedQueues.add(queue);
    } else if (assignedQueues.isEmpty()) {
      assignmentsByQueueId.remove(queue.getQueueId());
    }
  }

  public boolean isEmpty() {
    return assignmentsByQueueId.isEmpty();
  }

  public List<Integer> listQueueIds() {
    return List.copyOf(assignmentsByQueueId.keySet());
  }

  boolean containsQueue(int queueId) {
    return assignmentsByQueueId.containsKey(queueId);
  }

  public boolean isKeyRunning(KeyFifo fifo) {
    return !isEmpty() && findRunningFifo(fifo.getQueue().getQueueId(), fifo.getKey()) != null;
  }

  public @Nullable KeyFifo findRunningFifo(int queueId, long key) {
    for (OwnedQueue queueAssignment : assignmentsByQueueId.getOrDefault(queueId, List.of())) {
      KeyFifo fifo = queueAssignment.findFifo(key);
      if (fifo != null && fifo.getState() == KeyFifo.State.RUNNING) {
        return fifo;
      }
    }
    return null;
  }
}
