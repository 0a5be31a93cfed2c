package io.pomelo.client.consumer.membership;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.CommitProgressResponse;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Commits one membership's progress and releases its revoked queues, one request at a time. */
final class ProgressCommitter {
  /** Short, because the final commit waits for the periodic one in flight. */
  private static final Duration PERIODIC_COMMIT_TIMEOUT = Duration.ofSeconds(2);

  private final ConsumerContext context;
  private final LeaderChannel leader;
  private final OwnedQueues queues;
  private final long membershipId;
  private final Deadline nextCommit;

  private boolean committing;

  ProgressCommitter(
      ConsumerContext context, LeaderChannel leader, OwnedQueues queues, long membershipId) {
    this.context = context;
    this.leader = leader;
    this.queues = queues;
    this.membershipId = membershipId;
    this.nextCommit = new Deadline(context.getClock());
  }

  /** Releases a {@linkplain OwnedQueue#isReleasable releasable} queue at the next poll. */
  void releaseQueue(OwnedQueue queue) {
    queue.markProgressChanged();
    nextCommit.setAfter(Duration.ZERO);
  }

  boolean isCommitting() {
    return committing;
  }

  void poll() {

    if (!committing && nextCommit.hasPassed()) {
      nextCommit.setAfter(context.options().commitInterval());
      commitProgress(
          PERIODIC_COMMIT_TIMEOUT,
          Callback.of(response -> {}, failure -> nextCommit.setAfter(Duration.ZERO)));
    }
  }

  /** Commits all changed progress. After a failure, the next commit includes it again. */
  void commitProgress(Duration timeout, Callback<CommitProgressResponse> callback) {
    List<OwnedQueue> changedQueues = queues.takeChangedQueues();
    if (changedQueues.isEmpty()) {
      callback.onResponse(new CommitProgressResponse(List.of()));
      return;
    }
    List<OwnedQueue> releasedQueues = new ArrayList<>();
    List<QueueCommit> commits = new ArrayList<>(changedQueues.size());
    for (OwnedQueue queue : changedQueues) {
      commits.add(queue.takeCommit());
      if (queue.isReleasable()) {
        releasedQueues.add(queue);
      }
    }
    commits.sort(Comparator.comparingInt(QueueCommit::queueId));
    committing = true;
    leader.sendWithRetries(
        new Call<>(
            FrameType.COMMIT_PROGRESS,
            new CommitProgressRequest(membershipId, commits),
            CommitProgressResponse::decode),
        timeout,
        Callback.of(
            response -> {
              committing = false;
              releasedQueues.forEach(queues::removeQueue);
              callback.onResponse(response);
            },
            failure -> {
              committing = false;
              changedQueues.forEach(OwnedQueue::markProgressChanged);
              callback.onFailure(failure);
            }));
  }
}
