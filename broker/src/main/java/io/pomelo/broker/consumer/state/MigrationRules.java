package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import java.util.function.BooleanSupplier;

/**
 * The points at which the queues of an earlier release affect consumer groups. Nothing here has an
 * effect on a topic whose keys each have one queue.
 */
public interface MigrationRules {
  /** On the leader, returns whether the queue's owner may not handle any of its messages yet. */
  boolean isWithheld(Subscription subscription, int queueId);

  /** During apply, returns whether a client of release 0.3 may not own the queue. */
  boolean excludesOldMembers(Subscription subscription, int queueId);

  /** On the leader, throws if {@code join} may not start a subscription at the latest yet. */
  void checkLatestStart(JoinGroupRequest join);

  /** On the leader, returns the command for {@code request}. */
  LockQueuesRequest prepareLocks(LockQueuesRequest request);

  /** During apply, after a command has chosen the first offsets of {@code subscription}. */
  void onStarted(Subscription subscription);

  /**
   * During apply, before an operator's command moves the progress to {@code target} or acknowledges
   * it.
   */
  void onSkipping(
      Subscription subscription,
      Action action,
      QueueOffset target,
      boolean renewsAssignment,
      BooleanSupplier isReportedByOwner);

  /** During apply, returns whether a queue that no other consumer has may be locked. */
  boolean admitLock(Subscription subscription, int queueId);

  /** Like {@link #admitLock(Subscription, int)}, for one of the request's successors. */
  boolean admitSuccessor(Subscription subscription, LockQueuesRequest request, Successor successor);

  ExpiryDelays getExpiryDelays();
}
