package io.pomelo.simulation.workload;

import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import java.time.Duration;

/**
 * The traffic of a run.
 *
 * @param meanIntervalNanos the mean time between two operations of one producer
 * @param burstShare the share of operations that send many messages at once
 * @param distantTimerShare the share of timers that are due in hours
 */
public record WorkloadSettings(
    int producerCount,
    int consumerGroupCount,
    int membersPerGroup,
    int unorderedMemberCount,
    int queuesPerGroup,
    int keyCount,
    long meanIntervalNanos,
    double burstShare,
    int maxBodyBytes,
    double transactionShare,
    double timerShare,
    double distantTimerShare,
    double handlerFailureShare,
    Duration retention) {

  public static WorkloadSettings drawSettings(SeededRandom random) {
    int producerCount = random.nextInt(1, 4);
    return new WorkloadSettings(
        producerCount,
        /* consumerGroupCount= */ random.nextInt(1, 3),
        /* membersPerGroup= */ random.nextInt(1, 4),
        /* unorderedMemberCount= */ random.nextBoolean(0.8) ? 0 : random.nextInt(1, 3),
        /* queuesPerGroup= */ (int) random.nextLogUniform(1, 200),
        /* keyCount= */ (int) random.nextLogUniform(4, 400),
        producerCount * random.nextLogUniform(15 * Kernel.MILLISECOND, 80 * Kernel.MILLISECOND),
        /* burstShare= */ random.nextDouble(0.1),
        /* maxBodyBytes= */ (int) random.nextLogUniform(64, 20_000),
        /* transactionShare= */ random.nextDouble(0.5),
        /* timerShare= */ random.nextDouble(0.5),
        /* distantTimerShare= */ random.nextBoolean() ? 0 : random.nextDouble(0.2),
        /* handlerFailureShare= */ random.nextBoolean() ? 0 : random.nextDouble(0.03),
        Duration.ofSeconds(random.nextBoolean(0.7) ? 1 : 100_000));
  }
}
