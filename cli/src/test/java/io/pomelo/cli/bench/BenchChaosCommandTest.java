package io.pomelo.cli.bench;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Tag("latency")
class BenchChaosCommandTest {
  private static final String WORKLOAD =
      """
      rate: 300
      topics: [{name: orders, count: 3, queues: 4}]
      producers: {clients: 3}
      transactions: {commit: 70, rollback: 15, unreported: 15, ledger-time: 20ms}
      flows:
        - steps: [{type: transaction, delay: 1s}, {type: event, gap: 50ms, count: 3}]
        - steps: [{type: delayed, delay: 2s}, {type: cancel, gap: 500ms}]
        - {mode: pipelined, sku-keys: {count: 5}, steps: [{type: event, count: 4}]}
      consumer-groups: [{name: stock, members: 2, order-handler-time: 2ms}]
      """;

  private final List<ProcessHandle> childrenBefore = ProcessHandle.current().children().toList();

  @TempDir Path inputDirectory;
  @TempDir Path runDirectory;

  @AfterEach
  void assertNoProcessRemains() {
    assertThat(ProcessHandle.current().children()).isSubsetOf(childrenBefore);
  }

  @Test
  void keepsThePromisesThroughNodeNetworkDiskAndClientFaults() throws IOException {
    CommandResult result =
        runChaos(
            """
        faults:
          gap: 0s
          rounds: 1
          steps:
            - {kind: block-outbound, target: leader, with: pause-consumer, duration: 7s}
            - {kind: pause, target: leader, with: restart-producers, duration: 2s}
            - {kind: wipe-disk, target: leader, with: crash-consumer}
            - {kind: restore-disk, with: join-consumer}
            - {kind: kill, target: all}
        """);

    assertThat(result.exitCode()).as(result.errorOutput() + result.output()).isZero();
    JsonNode report = result.parseJson();
    assertThat(report.get("violation_count").asLong()).isZero();
    assertThat(report.get("fault_count").asInt()).isEqualTo(5);
    assertThat(report.get("fault_kinds"))
        .hasSize(5)
        .allSatisfy(
            kind ->
                assertThat(result.errorOutput())
                    .contains("recovered from " + kind.get("kind").asString()));
    assertThat(findFault(report, "block-outbound-leader").get("election_count").asInt())
        .isPositive();
    assertThat(findFault(report, "pause-leader").get("failed_send_count").asInt()).isPositive();
    assertThat(findFault(report, "kill-all").get("send_resume_ms").asInt()).isPositive();
    assertThat(report.get("verified_node_count").asInt()).isEqualTo(3);
    assertThat(report.get("outages")).hasSize(3);
    assertThat(runDirectory).isEmptyDirectory();
  }

  @Test
  void keepsTheLogsAndPrintsTheCommandAfterAViolation() throws IOException {
    // A key whose handler needs 1 s for each of 8 simultaneous timers cannot meet P4.
    String workload =
        """
        rate: 200
        topics: [{name: orders, queues: 1}]
        flows: [{mode: pipelined, steps: [{type: delayed, delay: 100ms, count: 8}]}]
        consumer-groups: [{name: stock, handler-time: 1s}]
        faults: {gap: 0s, rounds: 1, steps: [{kind: reset-connections}]}
        """;

    CommandResult result = runWorkload(workload);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("\"passed\":false", "P4 LATE");
    assertThat(result.errorOutput())
        .containsSubsequence("remain in " + runDirectory, "run: pomelo bench chaos", "--seed 5");
    try (Stream<Path> files = Files.walk(runDirectory)) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .contains("node.log", "report.json");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {kind: reboot}                             | must be one of kill, stop
      {kind: wipe-disk, target: all}             | must be one of leader, follower
      {kind: kill, with: pause}                  | must be one of restart-producers
      {kind: crash-consumer, target: leader}     | line 10: target: applies only to node faults
      {kind: kill, duration: 2s, max-duration: 1s} | must not be below the duration 2s
      """)
  void rejectsInvalidFaultBeforeStartingACluster(String step, String expectedMessage)
      throws IOException {
    runChaos("faults: {steps: [" + step + "]}").assertError(2, expectedMessage);
    assertThat(runDirectory).isEmptyDirectory();
  }

  private static JsonNode findFault(JsonNode report, String kindPrefix) {
    return report
        .get("faults")
        .valueStream()
        .filter(fault -> fault.get("kind").asString().startsWith(kindPrefix))
        .findFirst()
        .orElseThrow();
  }

  private CommandResult runChaos(String faults) throws IOException {
    return runWorkload(WORKLOAD + faults);
  }

  private CommandResult runWorkload(String workload) throws IOException {
    Path file = Files.writeString(inputDirectory.resolve("workload.yaml"), workload);
    return runCommand(
        "bench",
        "chaos",
        file,
        "--seed=5",
        "--warm-up=1s",
        "--output=json",
        "--directory",
        runDirectory);
  }
}
