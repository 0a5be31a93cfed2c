package io.pomelo.raft.config;

import java.util.concurrent.TimeUnit;

/**
 * The pace of the background scrub.
 *
 * @param bytesPerSecond the read rate, which all stores of a replica share
 * @param intervalMs the time between the end of a store's pass and the start of its next
 */
public record ScrubOptions(long bytesPerSecond, long intervalMs) {
  public static final ScrubOptions DEFAULT = new ScrubOptions(8 << 20, TimeUnit.HOURS.toMillis(1));

  public ScrubOptions {
    ReplicaOptions.checkPositive("bytesPerSecond", bytesPerSecond);
    ReplicaOptions.checkPositive("intervalMs", intervalMs);
  }
}
