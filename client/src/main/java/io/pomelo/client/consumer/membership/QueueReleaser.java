package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.pool.HandlerTask;
import io.pomelo.client.consumer.pool.HandlerWorker;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.queue.Revocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Advances one membership's {@link Revocation}s, and passes drained queues to the committer. */
final class QueueReleaser {
  private final ConsumerContext context;
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private final ProgressCommitter committer;
  private final List<Revocation> revocations = new ArrayList<>();

  QueueReleaser(
      ConsumerContext context,
      OwnedQueues queues,
      HandlerDispatcher dispatcher,
      ProgressCommitter committer) {
    this.context = context;
    this.queues = queues;
    this.dispatcher = dispatcher;
    this.committer = committer;
  }

  /** Starts to release a queue at the next poll. Repeating this has no effect. */
  void revokeQueue(int queueId) {
    OwnedQueue queue = queues.findQueue(queueId);
    if (queue != null && !queue.isStopped() && !queue.isRevoked()) {
      Revocation revocation = new Revocation(queue);
      queue.setRevocation(revocation);
      revocations.add(revocation);
    }
  }

  boolean hasRevocations() {
    return !revocations.isEmpty();
  }

  void poll() {
    if (revocations.isEmpty()) {
      return;
    }
    updatePauses();
    List<OwnedQueue> drainedQueues =
        revocations.stream()
            .map(Revocation::getQueue)
            .filter(queue -> queue.isStopped() || !queue.hasRunningTasksOfAnyAssignment())
            .toList();
    dispatcher.stopQueues(drainedQueues);
    committer.releaseQueues(drainedQueues);
    revocations.removeIf(revocation -> revocation.getQueue().isStopped());
  }

  private void updatePauses() {
    Map<Integer, Long> callNanosByQueueId = measureLongestCalls();
    boolean hasChange = false;
    for (Revocation revocation : revocations) {
      OwnedQueue queue = revocation.getQueue();
      if (!queue.isStopped()
          && revocation.updatePause(callNanosByQueueId.getOrDefault(queue.getQueueId(), 0L))) {
        queues.repositionQueue(queue);
        hasChange = true;
      }
    }
    if (hasChange) {
      dispatcher.resumeFifos();
      context.handlerPool().cancelStoppedTasks();
    }
  }

  /** Includes the calls of earlier assignments. */
  private Map<Integer, Long> measureLongestCalls() {
    Map<Integer, Long> callNanosByQueueId = new HashMap<>();
    long nowNanos = context.getClock().getMonotonicNanos();
    for (HandlerWorker.Call call : context.handlerPool().listRunningCalls()) {
      for (HandlerTask task : call.work().listTasks()) {
        if (dispatcher.isRunning(task)) {
          callNanosByQueueId.merge(
              task.getFifo().getQueue().getQueueId(),
              nowNanos - call.work().getStartNanos(),
              Math::max);
        }
      }
    }
    return callNanosByQueueId;
  }
}
