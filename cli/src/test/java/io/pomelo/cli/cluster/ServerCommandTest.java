package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerCommandTest {
  @ParameterizedTest
  @ValueSource(longs = {256L << 20, 16L << 30})
  void derivesTheHeapFromTheMemoryBudget(long budgetBytes, @TempDir Path directory) {
    CommandResult result =
        runCommand(
            "server",
            "--node-id=0",
            "--data-directory=" + directory,
            "--memory-budget=" + (budgetBytes >> 20) + "MiB",
            "--print-jvm-options");

    assertThat(result.output().lines())
        .as(result.errorOutput())
        .contains("-Xmx" + budgetBytes, "-Xms" + budgetBytes / 4);
  }
}
