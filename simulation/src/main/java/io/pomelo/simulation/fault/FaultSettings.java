package io.pomelo.simulation.fault;

import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The faults of a run. Enabling only some lets those recur and overlap more often than a mix of all
 * would.
 *
 * @param types the enabled faults, each as often as its weight
 * @param maxActiveCount the limit of concurrent faults. With 1, the cluster also recovers between
 *     faults.
 * @param reactionShare the share of recovery paths, such as elections and snapshots, that a fault
 *     on the same node interrupts
 */
public record FaultSettings(
    List<FaultType> types,
    int maxActiveCount,
    long meanIntervalNanos,
    long maxDurationNanos,
    double reactionShare) {
  public static FaultSettings drawSettings(SeededRandom random) {
    List<FaultType> types = new ArrayList<>();
    double enabledShare = random.nextDouble(0.1, 0.8);
    // Only in such runs are most timers held to the lateness bound.
    boolean keepsTimerBound = random.nextBoolean(0.2);
    while (types.isEmpty()) {
      for (FaultType type : FaultType.values()) {
        if (random.nextBoolean(enabledShare) && (type.keepsTimerBound() || !keepsTimerBound)) {
          types.addAll(Collections.nCopies((int) random.nextLogUniform(1, 4), type));
        }
      }
    }
    return new FaultSettings(
        List.copyOf(types),
        keepsTimerBound ? 1 : random.nextInt(2, 7),
        random.nextLogUniform(200 * Kernel.MILLISECOND, 2 * Kernel.SECOND),
        random.nextLogUniform((keepsTimerBound ? 8 : 1) * Kernel.SECOND, 14 * Kernel.SECOND),
        random.nextBoolean() ? 0 : random.nextDouble(0.5));
  }

  /** Half of the faults are mostly shorter than an election timeout. */
  long drawDurationNanos(SeededRandom random) {
    return random.nextBoolean()
        ? random.nextLong(maxDurationNanos)
        : random.nextLogUniform(5 * Kernel.MILLISECOND, maxDurationNanos);
  }
}
