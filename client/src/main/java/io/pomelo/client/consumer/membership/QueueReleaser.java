package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.pool.HandlerTask;
import io.pomelo.client.consumer.pool.HandlerWorker;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.queue.Revocation;
import io.pomelo.protocol.consumer.HeldLease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Releases one membership's revoked queues at once, and leases the keys of their running calls.
 * Below format version 4, or while its topic has sealed queues, a queue has a {@link Revocation}
 * instead.
 */
final class QueueReleaser {
  private final ConsumerContext context;
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private final ProgressCommitter committer;
  private final HeldLeases leases;
  private final Set<OwnedQueue> revokedQueues = new LinkedHashSet<>();
  private final Map<OwnedQueue, Revocation> revocationsByQueue = new LinkedHashMap<>();

  QueueReleaser(
      ConsumerContext context,
      OwnedQueues queues,
      HandlerDispatcher dispatcher,
      ProgressCommitter committer,
      HeldLeases leases) {
    this.context = context;
    this.queues = queues;
    this.dispatcher = dispatcher;
    this.committer = committer;
    this.leases = leases;
  }

  /** Stops or pauses the queues, which a later poll releases. Repeating this has no effect. */
  void revokeQueues(List<Integer> queueIds) {
    List<OwnedQueue> stopped = new ArrayList<>();
    for (OwnedQueue queue :
        queueIds.stream().map(queues::findQueue).filter(Objects::nonNull).toList()) {
      if (mayStop(queue)) {
        stopped.add(queue);
      } else {
        revocationsByQueue.computeIfAbsent(queue, OwnedQueue::beginRevocation);
      }
    }
    stopQueues(stopped);
  }

  void poll() {
    if (!revocationsByQueue.isEmpty()) {
      updatePauses();
      stopQueues(revocationsByQueue.keySet().stream().filter(this::mayStop).toList());
    }
    revokedQueues.removeIf(queue -> queue.isRemoved() || tryRelease(queue));
  }

  /**
   * Returns false if no member could serve the queue's other keys until its calls have returned.
   */
  private boolean mayStop(OwnedQueue queue) {
    return (leases.isAvailable() && queue.getTopic().metadata().sealedRanges().isEmpty())
        || queue.isStopped()
        || !queue.hasRunningTasksOfAnyAssignment();
  }

  private void stopQueues(List<OwnedQueue> stopped) {
    dispatcher.stopQueues(stopped);
    stopped.forEach(revocationsByQueue::remove);
    revokedQueues.addAll(stopped);
  }

  private void updatePauses() {
    Map<Integer, Long> callNanosByQueueId = measureLongestCalls();
    boolean hasChange = false;
    for (Revocation revocation : revocationsByQueue.values()) {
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

  private boolean tryRelease(OwnedQueue queue) {
    if (queue.isReleasable()) {
      committer.releaseQueue(queue);
      return true;
    }
    if (leases.isAvailable()) {
      queues.removeQueue(queue);
      leases.addLease(
          new HeldLease(queue.getTopicId(), queue.getAssignmentId(), queue.getHashRange()));
    }
    return leases.isAvailable();
  }
}
