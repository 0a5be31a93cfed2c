package io.pomelo.bench.report;

import io.pomelo.bench.report.BenchReport.RunDescription;
import io.pomelo.bench.workload.WorkloadFiles;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** Creates the records of runs that last 20 s. */
public final class TestRecords {
  private TestRecords() {}

  /** Returns a record with {@code rate} acknowledgements of the same latency in each second. */
  public static RunRecord createRecord(Shard shard, int groupCount, int rate, long latencyMicros) {
    List<Samples> seconds = createPeriods(20, rate, latencyMicros);
    return new RunRecord(
        new RunDescription("plain", rate, 0, 1, groupCount, 64, 512, 8, 1, 20, 50),
        shard,
        WorkloadFiles.loadWorkload("plain").thresholds(),
        1_800_000_000_000L,
        20,
        List.of(),
        List.of(),
        0,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        shard.index(),
        List.of(new RunEvent(RunEvent.BURST, 5 + shard.index())),
        Samples.sumSamples(seconds),
        createPeriods(2, 10 * rate, latencyMicros),
        seconds);
  }

  private static List<Samples> createPeriods(int periodCount, int sendCount, long latencyMicros) {
    Samples samples = new Samples(Samples.DEFAULT_DIGITS);
    samples.addCount(CountMetric.ACKNOWLEDGED, sendCount);
    samples.addCount(CountMetric.LAG, 3);
    for (int index = 0; index < sendCount; index++) {
      samples.addLatency(LatencyMetric.EVENT_ACK, latencyMicros);
      samples.addLatency(LatencyMetric.TIMER_LATENESS, latencyMicros);
    }
    return Collections.nCopies(periodCount, samples);
  }
}
