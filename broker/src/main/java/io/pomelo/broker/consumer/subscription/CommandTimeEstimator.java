package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.core.BrokerContext;

/**
 * Estimates the timestamp that this broker group would give a command now, on any replica. One
 * wrong wall clock does not change it.
 */
final class CommandTimeEstimator {
  private final BrokerContext context;
  private long commandTimestampMs;
  private long commandMonotonicMs;

  CommandTimeEstimator(BrokerContext context) {
    this.context = context;
  }

  /** Call it at each poll. */
  void observeCommands() {
    if (commandTimestampMs != context.dispatcher().getCommandTimestampMs()) {
      commandTimestampMs = context.dispatcher().getCommandTimestampMs();
      commandMonotonicMs = context.clock().getMonotonicMs();
    }
  }

  /** Returns 0 if the time is unknown. It is too low on a follower that replays old commands. */
  long getTimeMs() {
    observeCommands();
    return Math.max(
        context.log().getMajorityWallTimeMs(),
        commandTimestampMs == 0
            ? 0
            : commandTimestampMs + context.clock().getMonotonicMs() - commandMonotonicMs);
  }
}
