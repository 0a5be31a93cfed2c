package io.pomelo.client.consumer.membership;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.fetch.StreamReceiver;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.Handover;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.client.consumer.source.TopicSet;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.CompleteHandoversRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One membership's part in handovers, as the owner of successors and as the owner of sealed queues.
 */
final class MembershipHandovers implements Handover.Listener {
  /**
   * Successors wait for the committed progress of sealed queues, so it is committed at least this
   * often.
   */
  private static final Duration SEALED_COMMIT_INTERVAL = Duration.ofMillis(60);

  private final ClusterClient cluster;
  private final OwnedQueues queues;
  private final TopicSet topics;
  private final StreamReceiver stream;
  private final ProgressCommitter committer;
  private final Deadline nextSealedCommit;
  private final List<OwnedQueue> openedQueues = new ArrayList<>();
  private final List<OwnedQueue> completedQueues = new ArrayList<>();

  MembershipHandovers(
      ConsumerContext context,
      OwnedQueues queues,
      TopicSet topics,
      StreamReceiver stream,
      ProgressCommitter committer) {
    this.cluster = context.cluster();
    this.queues = queues;
    this.topics = topics;
    this.stream = stream;
    this.committer = committer;
    this.nextSealedCommit = new Deadline(context.getClock());
  }

  /** A response opens many queues, which then share one frame. */
  @Override
  public void onHandoverOpened(OwnedQueue queue) {
    if (openedQueues.isEmpty()) {
      cluster
          .getRuntime()
          .execute(
              () -> {
                stream.updateQueues(List.of(), openedQueues);
                openedQueues.clear();
              });
    }
    openedQueues.add(queue);
  }

  @Override
  public void onHandoverCompleted(OwnedQueue queue) {
    completedQueues.add(queue);
  }

  void poll(long membershipId, int assignmentVersion) {
    if (nextSealedCommit.hasPassed()) {
      nextSealedCommit.setAfter(SEALED_COMMIT_INTERVAL);
      if (topics.hasSealedQueues()
          && queues.hasChangedQueue(queue -> topics.isSealed(queue.getQueueId()))) {
        committer.requestCommit();
      }
    }
    if (!completedQueues.isEmpty()) {
      List<Integer> queueIds =
          completedQueues.stream()
              .filter(queue -> !queue.isStopped())
              .map(OwnedQueue::getQueueId)
              .toList();
      completedQueues.clear();
      // After a failure, the queues' next owner merely asks the predecessors again.
      cluster
          .getGroupLeader(queues.getGroupId())
          .sendWithRetries(
              Call.withEmptyResponse(
                  FrameType.COMPLETE_HANDOVERS,
                  new CompleteHandoversRequest(membershipId, assignmentVersion, queueIds)),
              cluster.getRequestTimeout(),
              Callback.of(response -> {}, failure -> {}));
    }
  }
}
