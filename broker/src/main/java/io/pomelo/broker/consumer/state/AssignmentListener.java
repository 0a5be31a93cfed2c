package io.pomelo.broker.consumer.state;

/** Observes applied changes of membership and ownership. It must not change replicated state. */
public interface AssignmentListener {
  /** Called at the end of a command that has incremented the member's assignment version. */
  void onAssignmentChanged(long membershipId);

  void onMembershipEnded(long membershipId);

  /** Called when a continuing member loses a queue, by release or by deletion of the topic. */
  default void onAssignmentEnded(long membershipId, int queueId) {}
}
