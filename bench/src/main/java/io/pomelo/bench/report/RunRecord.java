package io.pomelo.bench.report;

import io.pomelo.bench.checker.LateTimers;
import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.report.BenchReport.RunDescription;
import io.pomelo.bench.workload.Workload.Thresholds;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All that one generator process observed. Unlike the percentiles of a {@link BenchReport}, the
 * records of several shards can be merged.
 *
 * @param wholeRun the samples of all phases
 * @param windows the samples of each 10 s of the measured period
 * @param seconds the samples of each of its seconds
 */
public record RunRecord(
    RunDescription run,
    Shard shard,
    Thresholds thresholds,
    long measuredFromMs,
    double durationS,
    List<String> errors,
    List<String> sendErrors,
    long violationCount,
    Map<ViolationType, Long> violations,
    List<String> violationExamples,
    List<LateTimers> lateTimers,
    List<OutageInterval> outages,
    long clockToleranceMs,
    List<RunEvent> events,
    Samples wholeRun,
    List<Samples> windows,
    List<Samples> seconds) {

  Optional<RunEvent> findEvent(String name) {
    return events.stream().filter(event -> event.name().equals(name)).findFirst();
  }
}
