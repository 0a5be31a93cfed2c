package io.pomelo.bench.workload;

import java.util.List;

/**
 * The faults that a {@link FaultSchedule} can name. docs/contributors/testing.md describes their
 * effects.
 */
public enum FaultKind {
  KILL,
  STOP,
  PAUSE,
  ISOLATE,
  PARTITION,
  BLOCK_INBOUND,
  BLOCK_OUTBOUND,
  BLOCK_LINK,
  BLOCK_CLIENTS,
  RESET_CONNECTIONS,
  LIMIT_IOPS,
  LIMIT_BANDWIDTH,
  WIPE_DISK,
  RESTORE_DISK,
  RESTART_PRODUCERS,
  CRASH_CONSUMER,
  PAUSE_CONSUMER,
  JOIN_CONSUMER;

  /** Returns the valid targets, of which the first is the default. A client fault has none. */
  public List<FaultTarget> listTargets() {
    return switch (this) {
      case KILL,
          STOP,
          PAUSE,
          ISOLATE,
          PARTITION,
          BLOCK_INBOUND,
          BLOCK_OUTBOUND,
          RESET_CONNECTIONS ->
          List.of(FaultTarget.values());
      case BLOCK_LINK -> List.of(FaultTarget.LEADER);
      case BLOCK_CLIENTS, LIMIT_IOPS, LIMIT_BANDWIDTH ->
          List.of(FaultTarget.LEADER, FaultTarget.FOLLOWER);
      // No promise covers the loss of a majority of the disks.
      case WIPE_DISK -> List.of(FaultTarget.LEADER, FaultTarget.FOLLOWER);
      // Taking the copy restarts the node, after which it is a follower.
      case RESTORE_DISK -> List.of(FaultTarget.FOLLOWER);
      case RESTART_PRODUCERS, CRASH_CONSUMER, PAUSE_CONSUMER, JOIN_CONSUMER -> List.of();
    };
  }

  public boolean isNetworkFault() {
    return switch (this) {
      case ISOLATE,
          PARTITION,
          BLOCK_INBOUND,
          BLOCK_OUTBOUND,
          BLOCK_LINK,
          BLOCK_CLIENTS,
          RESET_CONNECTIONS ->
          true;
      default -> false;
    };
  }

  public boolean isDiskLimit() {
    return this == LIMIT_IOPS || this == LIMIT_BANDWIDTH;
  }

  public boolean isClientFault() {
    return listTargets().isEmpty();
  }
}
