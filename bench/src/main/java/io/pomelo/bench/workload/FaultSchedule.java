package io.pomelo.bench.workload;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The faults of a chaos run. They run one at a time, in rounds that contain each step once.
 *
 * @param gap the time between the recovery from one fault and the next fault
 * @param roundCount the number of rounds after which the run ends, even before its duration
 * @param diskIops the limit of every disk throughout the run, or 0
 */
public record FaultSchedule(
    Duration gap, Order order, int roundCount, int diskIops, List<FaultStep> steps) {
  /** The order of the steps within a round. */
  public enum Order {
    SHUFFLED,
    LISTED
  }

  /**
   * One fault, whose duration is drawn uniformly between the two limits.
   *
   * @param target null for a client fault
   * @param concurrentKind a client fault that starts and ends together with this node fault
   * @param growth an operation that begins just before the fault
   */
  public record FaultStep(
      FaultKind kind,
      @Nullable FaultTarget target,
      @Nullable FaultKind concurrentKind,
      @Nullable GrowthOperation growth,
      Duration minDuration,
      Duration maxDuration) {
    /** Returns the name in reports, such as {@code kill-leader+crash-consumer}. */
    public String formatName() {
      return YamlMapping.formatEnum(kind)
          + (target == null ? "" : "-" + YamlMapping.formatEnum(target))
          + (concurrentKind == null ? "" : "+" + YamlMapping.formatEnum(concurrentKind))
          + (growth == null ? "" : "+" + YamlMapping.formatEnum(growth));
    }

    /** Returns whether a group has no two nodes that can exchange messages during the fault. */
    public boolean removesMajority() {
      return (target == FaultTarget.MAJORITY || target == FaultTarget.ALL)
          && kind != FaultKind.RESET_CONNECTIONS;
    }
  }
}
