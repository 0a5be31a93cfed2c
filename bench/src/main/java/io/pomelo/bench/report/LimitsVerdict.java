package io.pomelo.bench.report;

import io.pomelo.bench.workload.Workload.Thresholds;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Decides whether a run is within limits. */
final class LimitsVerdict {
  private LimitsVerdict() {}

  /** Returns one sentence for each limit that the run exceeded. */
  static List<String> findFailures(
      List<WindowReport> windows,
      Thresholds thresholds,
      long failedSendCount,
      long violationCount) {
    List<String> failures = new ArrayList<>();
    if (violationCount > 0) {
      failures.add(violationCount + " promise violations");
    }
    if (failedSendCount > 0) {
      failures.add(failedSendCount + " failed sends");
    }
    if (windows.stream().allMatch(window -> window.acknowledgedPerS() == 0)) {
      failures.add("no send was acknowledged in the measured period");
    }
    checkLatency(
            windows, "send_ack_ms p99", window -> window.sendAckMs().p99(), thresholds.sendAckP99())
        .ifPresent(failures::add);
    checkLatency(
            windows,
            "send_ack_ms p999",
            window -> window.sendAckMs().p999(),
            thresholds.sendAckP999())
        .ifPresent(failures::add);
    checkLatency(
            windows,
            "delivery_ms p99",
            window -> window.deliveryMs().p99(),
            thresholds.deliveryP99())
        .ifPresent(failures::add);
    checkLag(windows.getFirst(), windows.getLast(), thresholds.deliveryP99())
        .ifPresent(failures::add);
    return failures;
  }

  private static Optional<String> checkLatency(
      List<WindowReport> windows,
      String name,
      ToDoubleFunction<WindowReport> latencyMs,
      Duration limit) {
    List<WindowReport> failed =
        windows.stream()
            .filter(window -> latencyMs.applyAsDouble(window) > limit.toNanos() / 1e6)
            .toList();
    return failed.stream()
        .max(Comparator.comparingDouble(latencyMs))
        .map(
            worst ->
                String.format(
                    Locale.ROOT,
                    "%s is above %s in %d of %d windows; the worst is %.1f ms, in the window at %.0f s",
                    name,
                    Units.formatDuration(limit),
                    failed.size(),
                    windows.size(),
                    latencyMs.applyAsDouble(worst),
                    worst.startS()));
  }

  /**
   * Compares minimums, which a passing stall does not raise. Growth by fewer messages than arrive
   * within the delivery limit is noise.
   */
  private static Optional<String> checkLag(
      WindowReport first, WindowReport last, Duration deliveryLimit) {
    double tolerance = last.acknowledgedPerS() * deliveryLimit.toNanos() / 1e9;
    return last.minLag() - first.minLag() > Math.ceil(tolerance)
        ? Optional.of(
            "consumer lag grew from " + first.minLag() + " to " + last.minLag() + " messages")
        : Optional.empty();
  }
}
