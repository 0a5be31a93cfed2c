package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.options.Ordering;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.KeyLeaseStatus;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.QueueRestriction;
import io.pomelo.protocol.growth.UnconvertedQueues;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Passes the leader's {@link QueueRestriction}s to the queues of one membership. */
final class QueueRestrictions {
  private final Ordering ordering;
  private final OwnedQueues queues;
  private final Set<OwnedQueue> restrictedQueues = new LinkedHashSet<>();

  QueueRestrictions(Ordering ordering, OwnedQueues queues) {
    this.ordering = ordering;
    this.queues = queues;
  }

  /** A leader before release 0.4 restricts nothing, so the queue waits for one that does. */
  void addQueue(OwnedQueue queue, QueueAssignment assignment, AssignmentUpdate update) {
    if (update.leases() == null
        && !assignment.isHandoverComplete()
        && UnconvertedQueues.precedeQueue(queue.getTopic().metadata(), queue.getMetadata())) {
      restrictKeys(queue, LeasedKeys.ALL, assignment.progress());
    }
  }

  void applyUpdate(AssignmentUpdate update) {
    KeyLeaseStatus status = update.leases();
    if (status == null) {
      return;
    }
    for (QueueRestriction restriction : status.restrictions()) {
      OwnedQueue queue = queues.findQueue(restriction.queueId());
      if (queue != null && queue.getEpoch() == restriction.epoch()) {
        restrictKeys(queue, restriction.keys(), restriction.progress());
      }
    }
  }

  List<Integer> listQueueIds() {
    restrictedQueues.removeIf(queue -> queue.isStopped() || !queue.isRestricted());
    return restrictedQueues.stream().map(OwnedQueue::getQueueId).toList();
  }

  private void restrictKeys(OwnedQueue queue, LeasedKeys keys, QueueProgress progress) {
    queue.restrictKeys(keys, progress, ordering);
    restrictedQueues.add(queue);
  }
}
