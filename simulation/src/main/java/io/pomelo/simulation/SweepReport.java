package io.pomelo.simulation;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.simulation.fault.FaultType;
import io.pomelo.simulation.growth.GrowthEvent;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.stock.StockEvent;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Sums the results of a range of seeds. */
final class SweepReport {
  /** How often an event occurred, and in how many runs. */
  private record Frequency(long count, long seedCount) {
    static final Frequency ZERO = new Frequency(0, 0);

    Frequency add(Frequency other) {
      return new Frequency(count + other.count, seedCount + other.seedCount);
    }
  }

  private final long firstSeed;
  private final Map<Enum<?>, Frequency> frequencies = new HashMap<>();
  private final Map<Long, String> failuresBySeed = new TreeMap<>();
  private long seedCount;
  private long virtualNanos;
  private long traceHash;

  SweepReport(long firstSeed) {
    this.firstSeed = firstSeed;
  }

  void addResult(SeedResult result) {
    seedCount++;
    virtualNanos += result.virtualNanos();
    traceHash += result.traceHash();
    result
        .counts()
        .forEach(
            (event, count) -> frequencies.merge(event, new Frequency(count, 1), Frequency::add));
    if (result.failure() != null) {
      failuresBySeed.put(result.seed(), result.describeFailure());
    }
  }

  List<String> listFailures() {
    return List.copyOf(failuresBySeed.values());
  }

  /** Returns the number of runs in which {@code event} occurred. */
  long countSeeds(Enum<?> event) {
    return getFrequency(event).seedCount();
  }

  void printTables(PrintWriter output) {
    String rowFormat = "%-32s %14s %10s%n";
    listEventsBySection()
        .forEach(
            (section, events) -> {
              output.printf(rowFormat, section.toUpperCase(Locale.ROOT), "COUNT", "SEEDS");
              events.forEach(
                  event ->
                      output.printf(
                          rowFormat,
                          formatName(event),
                          getFrequency(event).count(),
                          countSeeds(event)));
              output.println();
            });
    output.printf(
        "%d of %d seeds passed; %d s of virtual time; trace hash %016x%n",
        seedCount - failuresBySeed.size(), seedCount, virtualNanos / Kernel.SECOND, traceHash);
  }

  /** Returns the report as maps, lists and scalars, for JSON. */
  Map<String, Object> toDocument() {
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("first_seed", firstSeed);
    document.put("seed_count", seedCount);
    document.put("failed_seed_count", failuresBySeed.size());
    document.put("virtual_seconds", virtualNanos / Kernel.SECOND);
    document.put("trace_hash", HexFormat.of().toHexDigits(traceHash));
    document.put("failures", failuresBySeed);
    listEventsBySection()
        .forEach(
            (section, events) -> {
              Map<String, Object> rows = new LinkedHashMap<>();
              events.forEach(
                  event ->
                      rows.put(
                          formatName(event),
                          new TreeMap<>(
                              Map.of(
                                  "count",
                                  getFrequency(event).count(),
                                  "seed_count",
                                  countSeeds(event)))));
              document.put(section, rows);
            });
    return document;
  }

  private Map<String, List<? extends Enum<?>>> listEventsBySection() {
    Map<String, List<? extends Enum<?>>> sections = new LinkedHashMap<>();
    sections.put("faults", List.of(FaultType.values()));
    sections.put("recovery_paths", List.of(RecoveryPath.values()));
    sections.put("stock_clients", List.of(StockEvent.values()));
    if (Arrays.stream(GrowthEvent.values()).anyMatch(frequencies::containsKey)) {
      sections.put("growth", List.of(GrowthEvent.values()));
    }
    sections.put(
        "error_responses",
        Arrays.stream(ErrorCode.values()).filter(frequencies::containsKey).toList());
    return sections;
  }

  private Frequency getFrequency(Enum<?> event) {
    return frequencies.getOrDefault(event, Frequency.ZERO);
  }

  private static String formatName(Enum<?> event) {
    return event.name().toLowerCase(Locale.ROOT);
  }
}
