package io.pomelo.client.consumer.membership;

import io.pomelo.client.consumer.dispatch.HandlerDispatcher;
import io.pomelo.client.consumer.fetch.StreamReceiver;
import io.pomelo.client.consumer.pool.HandlerPool;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stops the queues of a closing membership. One that has a running call cannot move to another
 * member, so it is treated as a {@code Revocation}: its other keys continue once the handler pool
 * resumes calls.
 */
final class ClosingQueues {
  private final HandlerPool handlerPool;
  private final OwnedQueues queues;
  private final HandlerDispatcher dispatcher;
  private final StreamReceiver stream;
  private final QueueReleaser releaser;

  private boolean isStopped;

  ClosingQueues(
      HandlerPool handlerPool,
      OwnedQueues queues,
      HandlerDispatcher dispatcher,
      StreamReceiver stream,
      QueueReleaser releaser) {
    this.handlerPool = handlerPool;
    this.queues = queues;
    this.dispatcher = dispatcher;
    this.stream = stream;
    this.releaser = releaser;
  }

  void stopIdleQueues() {
    if (mayResume()) {
      handlerPool.cancelStoppedTasks();
      List<OwnedQueue> idleQueues = new ArrayList<>();
      for (OwnedQueue queue : queues.listQueues()) {
        if (queue.hasRunningTasksOfAnyAssignment()) {
          releaser.revokeQueue(queue.getQueueId());
        } else {
          idleQueues.add(queue);
        }
      }
      dispatcher.stopQueues(idleQueues);
      if (releaser.hasRevocations()) {
        stream.updateQueues(idleQueues.stream().map(OwnedQueue::getQueueId).toList(), List.of());
      }
    }
    poll();
  }

  void poll() {
    if (isStopped) {
      return;
    }
    if (mayResume() && releaser.hasRevocations()) {
      if (handlerPool.mayStartCalls()) {
        dispatcher.resumeFifos();
      }
    } else {
      isStopped = true;
      stream.close();
      dispatcher.stopQueues(queues.listQueues());
    }
  }

  /** Returns whether all queues are stopped. */
  boolean isStopped() {
    return isStopped;
  }

  /** Returns the queues in which a call is running or may start. The set only shrinks. */
  List<Integer> listRetainedQueueIds() {
    return Stream.concat(
            queues.getStoppingAssignments().listQueueIds().stream(),
            queues.listQueues().stream()
                .filter(queue -> !queue.isStopped())
                .map(OwnedQueue::getQueueId))
        .distinct()
        .toList();
  }

  private boolean mayResume() {
    return handlerPool.isClosing() && !handlerPool.isStopped();
  }
}
