package io.pomelo.bench.chaos;

import io.pomelo.bench.report.BenchReport;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The result of a chaos run; docs/contributors/testing.md defines each field.
 *
 * @param failures failed recoveries, progress checks and storage verifications
 * @param load the generator's report, with the violations
 */
public record ChaosReport(
    List<String> failures, List<FaultReport> faults, int verifiedNodeCount, BenchReport load) {
  /** One fault and its effect on the clients. */
  public record FaultReport(
      String kind,
      String targets,
      long startedAtMs,
      long durationMs,
      long recoveryMs,
      long electionCount,
      long failedSendCount,
      long sendResumeMs,
      long deliveryResumeMs,
      long maxSendMs,
      long maxDeliveryMs) {}

  /** The median and the maximum of some durations in milliseconds. */
  public record DurationSummary(long p50, long max) {
    private static DurationSummary summarizeFaults(
        List<FaultReport> faults, ToLongFunction<FaultReport> duration) {
      long[] values = faults.stream().mapToLong(duration).sorted().toArray();
      return new DurationSummary(values[values.length / 2], values[values.length - 1]);
    }
  }

  /** All faults of one kind. */
  public record KindReport(
      String kind,
      int count,
      long failedSendCount,
      DurationSummary sendResumeMs,
      DurationSummary deliveryResumeMs,
      DurationSummary recoveryMs) {}

  public boolean hasPassed() {
    return failures.isEmpty() && load.errors().isEmpty() && load.violationCount() == 0;
  }

  public List<KindReport> summarizeKinds() {
    return faults.stream()
        .collect(Collectors.groupingBy(FaultReport::kind, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ChaosReport::summarizeKind)
        .toList();
  }

  private static KindReport summarizeKind(List<FaultReport> faults) {
    return new KindReport(
        faults.getFirst().kind(),
        faults.size(),
        faults.stream().mapToLong(FaultReport::failedSendCount).sum(),
        DurationSummary.summarizeFaults(faults, FaultReport::sendResumeMs),
        DurationSummary.summarizeFaults(faults, FaultReport::deliveryResumeMs),
        DurationSummary.summarizeFaults(faults, FaultReport::recoveryMs));
  }
}
