package io.pomelo.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFilesTest {
  private static final String MINIMAL =
      """
      rate: 100
      topics:
        - name: orders
      flows:
        - steps:
            - type: event
      consumer-groups:
        - name: stock
      body:
        size: 1KiB
      """;

  @Test
  void readsFileWithByteOrderMarkCrlfBlankLinesAndOtherLetterCase(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("workload.yaml");
    Files.writeString(
        file,
        "\uFEFF"
            + MINIMAL.replace("\n", "\r\n\r\n").replace("1KiB", "1 kib").replace("event", "Event"));
    assertThat(WorkloadFiles.loadWorkload(file.toString()))
        .isEqualTo(WorkloadFiles.parseWorkload(file.toString(), MINIMAL));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      rate: 100    | rat: 100                         | line 1: unknown key 'rat'; the keys here are extends, rate,
      rate: 100    | seed: 1                          | line 1: the key 'rate' is required
      rate: 100    | rate: 29,200                     | line 1: rate: '29,200' must be an integer from 1 to
      rate: 100    | rate: [1]                        | line 1: rate: must be a single value
      body:        | rate:                            | line 9: duplicate key 'rate'
      size: 1KiB   | size: 5MiB                       | line 10: size: body size 5MiB must be from 16B to 4MiB
      size: 1KiB   | size: 1024                       | line 10: size: size '1024' must be a non-negative number followed by
      size: 1KiB   | size: a: b                       | line 10: invalid YAML: mapping values are not allowed here
      name: orders | name: my orders                  | line 3: name: the name 'my orders' must consist of
      name: orders | orders                           | line 3: expected a mapping with the keys name,
      type: event  | type: timer                      | line 6: type: 'timer' must be one of event, delayed,
      type: event  | type: delayed                    | line 6: the key 'delay' is required
      type: event  | type: cancel                     | line 6: type: cancel needs an earlier step with a delay
      type: event  | {type: event, delay: 1s}         | line 6: type: only delayed and transaction steps have a delay
      type: event  | {type: delayed, delay: 400d}     | line 6: delay: 400d is above the limit of 366d
      type: event  | {type: delayed, delay: 1s, delay-topics: x} | line 6: delay-topics: 'x' must be one of orders
      name: stock  | {name: stock, failure-rate: 1}   | line 8: failure-rate: must be below 1
      """)
  void namesLineAndCauseOfAnError(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () -> WorkloadFiles.parseWorkload("w.yaml", MINIMAL.replace(original, replacement)))
        .isInstanceOf(WorkloadException.class)
        .hasMessageStartingWith("w.yaml " + expectedMessage);
  }

  @Test
  void rejectsOutcomesThatAreNotPercentages() {
    assertThatThrownBy(
            () ->
                WorkloadFiles.parseWorkload(
                    "w.yaml", MINIMAL + "transactions: {commit: 0.5, rollback: 0.5}"))
        .hasMessageContaining("line 11")
        .hasMessageEndingWith("must add up to 100, not 1.0");
  }

  @Test
  void rejectsEmptyMissingAndOversizedFiles() {
    assertThatThrownBy(() -> WorkloadFiles.parseWorkload("w.yaml", "# comment"))
        .hasMessage("w.yaml: the file is empty");
    assertThatThrownBy(() -> WorkloadFiles.loadWorkload("flashsale"))
        .hasMessageContaining("neither a file nor one of flash-sale");
    assertThatThrownBy(() -> WorkloadFiles.parseWorkload("w.yaml", "x".repeat(2 << 20)))
        .hasMessageContaining("limit of 1MiB");
  }

  @Test
  void namesNonBreakingSpaceAndDeepNesting() {
    assertThatThrownBy(
            () -> WorkloadFiles.parseWorkload("w.yaml", MINIMAL.replace("rate: ", "rate:\u00a0")))
        .hasMessageContaining("non-breaking space");
    assertThatThrownBy(() -> WorkloadFiles.parseWorkload("w.yaml", "- ".repeat(200_000)))
        .hasMessageContaining("nested too deeply");
  }

  @Test
  void inheritsTopLevelKeysAndNamesTheirSourceInErrors() {
    Workload workload = WorkloadFiles.parseWorkload("w.yaml", "extends: timer-burst\nrate: 7");
    assertThat(workload.rate()).isEqualTo(7);
    assertThat(workload.flows()).isEqualTo(WorkloadFiles.loadWorkload("flash-sale").flows());
    assertThatThrownBy(
            () ->
                WorkloadFiles.parseWorkload(
                    "w.yaml", "extends: check-back-storm\nflows: [{steps: [{type: event}]}]"))
        .hasMessageMatching(
            "check-back-storm line \\d+: producer-restart: needs a flow with a transaction step");
  }

  @Test
  void scalesTheBurstAndThePreloadTimeWithTheTimerCount() {
    TimerPreload preload = WorkloadFiles.loadWorkload("timer-burst").timerPreload();
    assertThat(preload.withCount(60_000_000).burstCount()).isEqualTo(3_000_000);
    assertThat(preload.withCount(6_000_000).burstCount()).isEqualTo(300_000);
    assertThat(preload.scaleTime(30_000_000)).isEqualTo(preload.time().dividedBy(2));
    assertThat(preload.scaleTime(1)).isEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void loadsTheWorkloadOfEveryBenchmarkCase() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../benchmarks/workloads"))) {
      assertThat(files.map(file -> WorkloadFiles.loadWorkload(file.toString())))
          .isNotEmpty()
          .allMatch(workload -> workload.rate() > 0);
    }
  }

  @Test
  void interpolatesRateProfile() {
    RateProfile profile =
        WorkloadFiles.parseWorkload(
                "w.yaml", MINIMAL + "rate-profile: [{at: 10s, factor: 1}, {at: 14s, factor: 7}]")
            .rateProfile();
    assertThat(
            LongStream.of(-5, 10, 12, 14, 99)
                .mapToDouble(seconds -> profile.getFactor(seconds * 1_000_000_000)))
        .containsExactly(1.0, 1.0, 4.0, 7.0, 7.0);
  }
}
