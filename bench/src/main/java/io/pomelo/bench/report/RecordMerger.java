package io.pomelo.bench.report;

import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.report.BenchReport.RunDescription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Merges the records of a run's shards into the record of the whole run. */
public final class RecordMerger {
  private static final int MAX_EXAMPLE_COUNT = 50;

  private final List<RunRecord> records;

  private RecordMerger(List<RunRecord> records) {
    this.records = records;
  }

  /**
   * Merges at least one record. A missing shard becomes an error of the result.
   *
   * @throws IllegalArgumentException if a shard is repeated or belongs to another run
   */
  public static RunRecord mergeRecords(List<RunRecord> records) {
    return new RecordMerger(records).createMergedRecord();
  }

  private RunRecord createMergedRecord() {
    checkEqual("shard count", shard -> shard.shard().count());
    checkEqual("measured_from_ms", RunRecord::measuredFromMs);
    checkEqual("thresholds", RunRecord::thresholds);
    checkEqual("mean body size", shard -> shard.run().meanBodyBytes());
    List<String> errors = new ArrayList<>(listMissingShards());
    errors.addAll(mergeExamples(RunRecord::errors));
    Map<ViolationType, Long> violations = new EnumMap<>(ViolationType.class);
    records.forEach(
        shard ->
            shard.violations().forEach((type, count) -> violations.merge(type, count, Long::sum)));
    RunRecord first = records.getFirst();
    return new RunRecord(
        mergeDescriptions(first.run()),
        Shard.SINGLE,
        first.thresholds(),
        first.measuredFromMs(),
        records.stream().mapToDouble(RunRecord::durationS).max().orElseThrow(),
        errors,
        mergeExamples(RunRecord::sendErrors),
        sumValues(RunRecord::violationCount),
        violations,
        mergeExamples(RunRecord::violationExamples),
        records.stream().flatMap(shard -> shard.lateTimers().stream()).toList(),
        records.stream().flatMap(shard -> shard.outages().stream()).distinct().toList(),
        records.stream().mapToLong(RunRecord::clockToleranceMs).max().orElseThrow(),
        mergeEvents(),
        Samples.sumSamples(records.stream().map(RunRecord::wholeRun).toList()),
        mergePeriods(RunRecord::windows),
        mergePeriods(RunRecord::seconds));
  }

  private RunDescription mergeDescriptions(RunDescription first) {
    return new RunDescription(
        first.workload(),
        sumValues(shard -> shard.run().ratePerS()),
        first.warmUpS(),
        first.seed(),
        first.groupCount(),
        sumValues(shard -> shard.run().queueCount()),
        first.meanBodyBytes(),
        sumValues(shard -> shard.run().clientCount()),
        first.consumerGroupCount(),
        first.sendAckP99LimitMs(),
        first.deliveryP99LimitMs());
  }

  private void checkEqual(String name, Function<RunRecord, Object> attribute) {
    List<Object> values = records.stream().map(attribute).distinct().toList();
    if (values.size() > 1) {
      throw new IllegalArgumentException(
          "the reports belong to different runs: they differ in " + name + " " + values);
    }
  }

  private List<String> listMissingShards() {
    Set<Shard> shards = new HashSet<>();
    for (RunRecord shard : records) {
      if (!shards.add(shard.shard())) {
        throw new IllegalArgumentException("shard " + shard.shard() + " has more than one report");
      }
    }
    int count = records.getFirst().shard().count();
    return IntStream.range(0, count)
        .mapToObj(index -> new Shard(index, count))
        .filter(shard -> !shards.contains(shard))
        .map(shard -> "the report of shard " + shard + " is missing")
        .toList();
  }

  private long sumValues(ToLongFunction<RunRecord> attribute) {
    return records.stream().mapToLong(attribute).sum();
  }

  private List<String> mergeExamples(Function<RunRecord, List<String>> examples) {
    return records.stream()
        .flatMap(
            shard ->
                examples.apply(shard).stream()
                    .map(example -> "shard " + shard.shard() + ": " + example))
        .limit(MAX_EXAMPLE_COUNT)
        .toList();
  }

  /** An event has happened once it has happened in the last shard. */
  private List<RunEvent> mergeEvents() {
    record Occurrence(String name, int number) {}
    Map<Occurrence, Double> times = new LinkedHashMap<>();
    for (RunRecord shard : records) {
      Map<String, Integer> counts = new HashMap<>();
      for (RunEvent event : shard.events()) {
        times.merge(
            new Occurrence(event.name(), counts.merge(event.name(), 1, Integer::sum)),
            event.atS(),
            Math::max);
      }
    }
    return times.entrySet().stream()
        .map(entry -> new RunEvent(entry.getKey().name(), entry.getValue()))
        .sorted(Comparator.comparingDouble(RunEvent::atS))
        .toList();
  }

  /** A shard that was interrupted has fewer periods than the others. */
  private List<Samples> mergePeriods(Function<RunRecord, List<Samples>> attribute) {
    List<List<Samples>> lists = records.stream().map(attribute).toList();
    return IntStream.range(0, lists.stream().mapToInt(List::size).max().orElseThrow())
        .mapToObj(
            index ->
                Samples.sumSamples(
                    lists.stream()
                        .filter(list -> index < list.size())
                        .map(list -> list.get(index))
                        .toList()))
        .toList();
  }
}
