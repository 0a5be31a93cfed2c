package io.pomelo.client.consumer.membership;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;

/**
 * Releases the drained queues of a closing consumer while it waits for calls in its other queues.
 * The leader then revokes those, and only the keys of the calls stay.
 */
final class EarlyRelease {
  /** Most consumers have left after one interval, and never send the request. */
  private static final Duration INTERVAL = Duration.ofMillis(200);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final LeaderChannel leader;
  private final OwnedQueues queues;
  private final ProgressCommitter committer;
  private final long membershipId;
  private final Deadline nextAttempt;

  /** The size of the last confirmed request. */
  private int retainedCount = BeginLeaveRequest.MAX_RETAINED_QUEUES + 1;

  private boolean isInFlight;
  private boolean isRefused;

  EarlyRelease(
      ConsumerContext context,
      LeaderChannel leader,
      OwnedQueues queues,
      ProgressCommitter committer,
      long membershipId) {
    this.leader = leader;
    this.queues = queues;
    this.committer = committer;
    this.membershipId = membershipId;
    this.nextAttempt = new Deadline(context.getClock());
    nextAttempt.setAfter(INTERVAL);
  }

  void poll() {
    if (isInFlight || isRefused || committer.isCommitting() || !nextAttempt.hasPassed()) {
      return;
    }
    nextAttempt.setAfter(INTERVAL);
    // The list precedes the commit, so the commit has the final progress of all other queues.
    List<Integer> retainedQueueIds =
        queues.getStoppingAssignments().listQueueIds(queues.getGroupId());
    if (retainedQueueIds.size() < retainedCount) {
      isInFlight = true;
      committer.commitProgress(
          TIMEOUT, Callback.of(response -> sendRequest(retainedQueueIds), this::handleFailure));
    }
  }

  private void sendRequest(List<Integer> retainedQueueIds) {
    leader.sendWithRetries(
        Call.withEmptyResponse(
            FrameType.BEGIN_LEAVE, new BeginLeaveRequest(membershipId, retainedQueueIds)),
        TIMEOUT,
        Callback.of(
            response -> {
              isInFlight = false;
              retainedCount = retainedQueueIds.size();
            },
            this::handleFailure));
  }

  /** After a refusal, as by an older broker, the queues move when the member leaves. */
  private void handleFailure(RequestException failure) {
    isInFlight = false;
    isRefused = !failure.isRetryable();
  }
}
