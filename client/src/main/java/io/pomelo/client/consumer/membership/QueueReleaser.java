package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.consumer.HeldLease;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Releases one membership's revoked queues at once, and leases the keys of their running calls.
 * Below format version 4, a queue waits for those calls instead.
 */
final class QueueReleaser {
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private final ProgressCommitter committer;
  private final HeldLeases leases;
  private final Set<OwnedQueue> revokedQueues = new LinkedHashSet<>();

  QueueReleaser(
      OwnedQueues queues,
      HandlerDispatcher dispatcher,
      ProgressCommitter committer,
      HeldLeases leases) {
    this.queues = queues;
    this.dispatcher = dispatcher;
    this.committer = committer;
    this.leases = leases;
  }

  /** Stops the queues, which the next poll releases. Repeating this has no effect. */
  void revokeQueues(List<Integer> queueIds) {
    List<OwnedQueue> stopped =
        queueIds.stream().map(queues::findQueue).filter(Objects::nonNull).toList();
    dispatcher.stopQueues(stopped);
    revokedQueues.addAll(stopped);
  }

  void poll() {
    revokedQueues.removeIf(queue -> queue.isRemoved() || tryRelease(queue));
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
