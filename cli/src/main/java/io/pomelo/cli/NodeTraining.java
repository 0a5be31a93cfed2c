package io.pomelo.cli;

import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Records the method profiles of a loaded node for its AOT cache, so that a restarted node compiles
 * its hot code at once. The node has its own process, because the client's types would distort the
 * profiles. See journal/startup.md.
 */
final class NodeTraining {
  private static final String WORKLOAD =
      """
      extends: flash-sale
      rate: 15000
      warm-up: 0s
      duration: 8s
      flows:
        - share: 82
          steps:
            - {type: transaction}
            - {type: delayed, gap: 20ms, delay: 2s}
            - {type: event, gap: 20ms, count: 12}
        - {share: 18, sku-keys: {count: 10000, skew: 1.1}, steps: [{type: event}]}
      """;

  private static final String RECORDING_NAME = "node.aotconf";

  private NodeTraining() {}

  /** The argument is an empty directory, which receives the leader's recording. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]).toAbsolutePath();
    Path workloadFile = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    Path recording;
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(512L << 20)
            .diskBudget(512L << 20)
            .threadCount(4)
            .budgets(new Settings().set(Setting.WITNESS_DIRECTORY, directory.resolve("witness")))
            .jvmOptions(List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + RECORDING_NAME))
            .start()) {
      int exitCode =
          PomeloCommand.executeCommand(
              new String[] {
                "bench",
                "run",
                workloadFile.toString(),
                "--server=" + cluster.getServers(),
                "--drain-timeout=5s",
                "--ledger-directory=" + directory
              });
      if (exitCode != 0) {
        throw new IOException("the training workload failed with exit code " + exitCode);
      }
      recording = cluster.getDataDirectory(cluster.awaitLeader(0)).resolveSibling(RECORDING_NAME);
    }
    Files.move(recording, directory.resolve(RECORDING_NAME));
    System.exit(0);
  }
}
