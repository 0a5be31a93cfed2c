package io.pomelo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/getting-started.md in bash. DemoCommandTest runs the demo. */
class GettingStartedTest {
  /** Replaces the packaged launcher, and moves the cluster to free ports. */
  private static final String LAUNCHER =
      """
      bin/pomelo() {
        [[ "$1 $2" != "cluster start" ]] || set -- "$@" --base-port "$BASE_PORT"
        "$JAVA" -XX:TieredStopAtLevel=1 io.pomelo.cli.PomeloCommand "$@"
      }
      """;

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    LocalCluster.stopCluster(directory.resolve("local/cluster"));
  }

  @Test
  void commandsSucceedAndPrintWhatThePageStates() throws Exception {
    int basePort = FreePorts.findBasePort(3 * ClusterLayout.PORTS_PER_NODE);
    List<List<String>> consumedBodies = new ArrayList<>();
    String transactionId = "";

    for (String command : readCommands()) {
      String output = runCommand(command.replace("TRANSACTION_ID", transactionId), basePort);
      List<String[]> rows = output.lines().skip(1).map(row -> row.split(" +", -1)).toList();
      if (command.contains(" consume ")) {
        consumedBodies.add(rows.stream().map(row -> row[row.length - 1]).toList());
      } else if (command.contains(" message find ")) {
        assertThat(output).containsSubsequence("created", "half", "paid", "waiting");
      } else if (command.contains(" transaction list")) {
        transactionId = rows.getFirst()[0];
      }
    }

    assertThat(consumedBodies).hasSize(2);
    // On a slow machine, the reminder can be due before 'paid' is sent.
    assertThat(consumedBodies.getFirst())
        .startsWith("created")
        .containsExactlyInAnyOrder("created", "paid", "reminder");
    assertThat(consumedBodies.getLast()).containsExactly("created", "paid");
  }

  private static List<String> readCommands() throws IOException {
    return Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
        .matcher(Files.readString(Path.of("../docs/getting-started.md")))
        .results()
        .flatMap(block -> block.group(1).lines())
        .filter(command -> !command.equals("bin/pomelo demo"))
        .toList();
  }

  private String runCommand(String command, int basePort) throws Exception {
    Path errorFile = directory.resolve("error.txt");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", LAUNCHER + command)
            .directory(directory.toFile())
            .redirectError(errorFile.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "JAVA",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "CLASSPATH",
                System.getProperty("java.class.path"),
                "BASE_PORT",
                Integer.toString(basePort),
                "POMELO_SERVER",
                "127.0.0.1:" + basePort,
                "POMELO_MEMORY_BUDGET",
                "256MiB",
                "POMELO_DISK_BUDGET",
                "256MiB"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, Files.readString(errorFile)).isZero();
    return output;
  }
}
