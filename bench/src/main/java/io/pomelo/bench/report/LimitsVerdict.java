package io.pomelo.bench.report;

import io.pomelo.bench.report.BenchReport.PreloadReport;
import io.pomelo.bench.report.BenchReport.RestartReport;
import io.pomelo.bench.workload.Workload.Thresholds;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Decides whether a run is within limits. */
final class LimitsVerdict {
  private LimitsVerdict() {}

  /** Returns the failures that also apply to a closed loop, whose latencies have no limit. */
  static List<String> findOutcomeFailures(
      List<WindowReport> windows, long failedSendCount, long violationCount) {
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
    return failures;
  }

  /** Returns one sentence for each limit that the flows exceeded. */
  static List<String> findFailures(
      List<WindowReport> windows,
      Thresholds thresholds,
      long failedSendCount,
      long violationCount) {
    List<String> failures = findOutcomeFailures(windows, failedSendCount, violationCount);
    boolean eventsOnly = thresholds.scope() == Thresholds.Scope.EVENTS;
    String ackName = eventsOnly ? "event_ack_ms" : "send_ack_ms";
    Function<WindowReport, Percentiles> ack =
        eventsOnly ? WindowReport::eventAckMs : WindowReport::sendAckMs;
    checkLatency(
            windows, ackName + " p99", window -> ack.apply(window).p99(), thresholds.sendAckP99())
        .ifPresent(failures::add);
    checkLatency(
            windows,
            ackName + " p999",
            window -> ack.apply(window).p999(),
            thresholds.sendAckP999())
        .ifPresent(failures::add);
    checkLatency(
            windows,
            eventsOnly ? "event_delivery_ms p99" : "delivery_ms p99",
            window -> (eventsOnly ? window.eventDeliveryMs() : window.deliveryMs()).p99(),
            thresholds.deliveryP99())
        .ifPresent(failures::add);
    checkLag(windows.getFirst(), windows.getLast(), thresholds.deliveryP99())
        .ifPresent(failures::add);
    return failures;
  }

  /** Returns one sentence for each limit that the preload or the producer restart exceeded. */
  static List<String> findScenarioFailures(
      @Nullable PreloadReport preload, @Nullable RestartReport restart, Thresholds thresholds) {
    List<String> failures = new ArrayList<>();
    if (preload != null) {
      if (preload.storedCount() < preload.plannedCount()) {
        failures.add(
            "only "
                + preload.storedCount()
                + " of "
                + preload.plannedCount()
                + " timers were stored within the preload time");
      }
      checkTime(
              "burst_lateness_ms max", preload.burstLatenessMs().max(), thresholds.burstLateness())
          .ifPresent(failures::add);
    }
    if (restart != null) {
      Double resolutionMs = restart.resolutionMs();
      if (resolutionMs == null) {
        failures.add("transactions of the killed producers were still open at the end of the run");
      } else {
        checkTime("resolution_ms", resolutionMs, thresholds.resolutionTime())
            .ifPresent(failures::add);
      }
    }
    return failures;
  }

  private static Optional<String> checkTime(String name, double timeMs, Duration limit) {
    return timeMs > limit.toNanos() / 1e6
        ? Optional.of(
            String.format(
                Locale.ROOT, "%s is %.1f ms, above %s", name, timeMs, Units.formatDuration(limit)))
        : Optional.empty();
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
