package io.pomelo.simulation.fault;

/** The faults that a seed can enable. */
public enum FaultType {
  NODE_ISOLATION(true),
  PARTITION(false),
  ONE_WAY_PARTITION(false),
  /** One node is cut off from some or all clients, but not from the other nodes. */
  CLIENT_PARTITION(true),
  NETWORK_DELAY(false),
  CONNECTION_RESET(true),
  NODE_PAUSE(true),
  NODE_KILL(true),
  NODE_RESTART(true),
  POWER_LOSS(true),
  POWER_LOSS_OF_ALL_NODES(false),
  CRASH_POINT(true),
  CRASH_POINT_IN_RECOVERY(true),
  CLOCK_STEP_FORWARD(true),
  CLOCK_STEP_BACKWARD(true),
  TIME_SKIP(false),
  SLOW_DISK(true),
  LIMITED_DISK_THROUGHPUT(true),
  STALLED_DISK(true),
  FULL_DISK(true),
  SYNC_ERROR(true),
  WRITE_ERROR(true),
  BIT_FLIP(true),
  /** Synced blocks of the log return to zeros, or to other records of the same sizes. */
  LOST_WRITE(true),
  /** Only the last fault of a run, since no further node may lose data. */
  BIT_FLIPS_ON_ALL_REPLICAS(false),
  WIPED_DISK(true),
  RESTORED_DISK(true),
  ROLLED_BACK_VOLUME(true),
  CLIENT_PAUSE(false),
  CLIENT_CLOCK_STEP(true),
  PRODUCER_CRASH(true),
  PRODUCER_RESTART(true),
  CONSUMER_CRASH(false),
  CONSUMER_RESTART(false),
  FAILING_KEY(false),
  BACKLOG_QUOTA(true);

  private final boolean keepsTimerBound;

  FaultType(boolean keepsTimerBound) {
    this.keepsTimerBound = keepsTimerBound;
  }

  /**
   * Returns whether timers must be at most 5 s late during this fault, as long as faults affect
   * only one machine of each broker group.
   */
  boolean keepsTimerBound() {
    return keepsTimerBound;
  }
}
