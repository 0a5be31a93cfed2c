package io.pomelo.bench.workload;

import java.time.Duration;

/**
 * A separate fleet of transactional producers, which is killed once and replaced later.
 *
 * @param start the time of the kill, from the end of the warm-up
 * @param checkStall how long before the kill the fleet stops answering checks
 */
public record ProducerRestart(
    Duration start, Duration duration, int clientCount, Duration checkStall) {
  public Duration getEnd() {
    return start.plus(duration);
  }
}
