package io.pomelo.cli;

import io.pomelo.server.config.Settings;
import io.pomelo.server.embedded.InProcessBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The run whose loaded classes the build stores in the AOT cache: a node and common commands. */
final class StartupTraining {
  private static final List<String> COMMANDS =
      List.of(
          "topic create orders",
          "topic list",
          "produce orders --key order-1 --body created",
          "consume orders --group stock --count 1 --idle-timeout 10s --output json",
          "consumer-group describe stock",
          "message find --topic orders --key order-1",
          "transaction list --output json",
          "cluster status");

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    PomeloCommand.createCommandLine().getUsageMessage();
    loadConfigurationParser();
    try (InProcessBroker broker = InProcessBroker.start()) {
      for (String command : COMMANDS) {
        int exitCode =
            PomeloCommand.executeCommand((command + " --server " + broker.getServers()).split(" "));
        if (exitCode != 0) {
          throw new IOException("'" + command + "' failed with exit code " + exitCode);
        }
      }
    }
    System.exit(0);
  }

  private static void loadConfigurationParser() throws IOException {
    Path file = Files.createTempFile("pomelo-", ".yaml");
    try {
      Settings.readFile(Files.writeString(file, "node-id: 0\n"));
    } finally {
      Files.delete(file);
    }
  }
}
