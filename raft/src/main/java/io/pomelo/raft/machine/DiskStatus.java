package io.pomelo.raft.machine;

/**
 * What a replica must know about the disk space of its {@link StateMachine}.
 *
 * @param headroomBytes how much further the files may grow before space is short; it may be
 *     negative
 * @param isNearBudget whether the files exceed what a leader with this disk budget would admit
 * @param isAtBudget whether the rest of the disk budget is needed for commands other than sends
 * @param isCompacting whether the machine is copying live records so that the log can be deleted
 * @param capacityBytes the size to which the device limits the files, or Long.MAX_VALUE if it has
 *     room for their budget. A follower reports it to its leader
 */
public record DiskStatus(
    long headroomBytes,
    boolean isNearBudget,
    boolean isAtBudget,
    boolean isCompacting,
    long capacityBytes) {
  public static final DiskStatus UNLIMITED =
      new DiskStatus(Long.MAX_VALUE, false, false, false, Long.MAX_VALUE);

  /** Returns whether the log should be deleted as early as possible, even if a follower lags. */
  public boolean isShortOfSpace() {
    return headroomBytes < 0;
  }
}
