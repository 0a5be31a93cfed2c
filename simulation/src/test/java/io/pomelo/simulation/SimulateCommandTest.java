package io.pomelo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.simulation.fault.FaultType;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SimulateCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();
  @TempDir private Path directory;

  @Test
  void reportsFaultsAndRecoveryPathsAsTextAndJson() {
    Path file = directory.resolve("report.json");

    assertThat(runCommand("--first-seed", "3", "--seed-count", "2", "--report", file.toString()))
        .as("%s", output)
        .isZero();

    assertThat(output.toString())
        .contains("2 of 2 seeds passed")
        .containsPattern("election_won +\\d+ +2");
    JsonNode report = new JsonMapper().readTree(file);
    assertThat(report.get("first_seed").asLong()).isEqualTo(3);
    assertThat(report.get("failed_seed_count").asLong()).isZero();
    assertThat(report.get("faults").size()).isEqualTo(FaultType.values().length);
    assertThat(report.at("/recovery_paths/election_won/seed_count").asLong()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--seed-count", "--thread-count"})
  void refusesACountThatIsNotPositive(String option) {
    assertThat(runCommand(option, "0")).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(option + " is 0, but must be positive");
  }

  @Test
  void refusesAnUnwritableReportBeforeRunningSeeds() {
    Path file = directory.resolve("missing/report.json");

    assertThat(runCommand("--report", file.toString())).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(file + ": no such file or directory");
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void failureNamesItsCauseAndTheCommandThatReproducesIt() throws InterruptedException {
    SweepReport report = new SweepReport(7);

    SeedSweep.runSeeds(
        7,
        1,
        1,
        _ -> {
          throw new StackOverflowError("recursion");
        },
        report::addResult);

    assertThat(report.listFailures())
        .singleElement()
        .asString()
        .contains(
            "StackOverflowError: recursion", "bin/simulate --first-seed 7 --seed-count 1 --trace");
  }

  private int runCommand(String... arguments) {
    return SimulateCommand.runCommand(
        new PrintWriter(output), new PrintWriter(errorOutput), arguments);
  }
}
