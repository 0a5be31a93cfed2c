package io.pomelo.cli.storage;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.storage.log.LogEntry;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StorageVerifyCommandTest {
  @Test
  void refusesARunningNodeThenReportsDamageUntilTheNodeHasRepairedIt(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(256L << 20).start()) {
      Path data = cluster.getDataDirectory(0);
      runCommand("topic", "create", "orders", "--output=json", "--server", cluster.getServers())
          .parseJson();
      runCommand(
              "produce", "orders", "--body=paid", "--output=json", "--server", cluster.getServers())
          .parseJson();
      runCommand("storage", "verify", data).assertError(1, "running node");
      cluster.killNode(0);
      assertThat(runCommand("storage", "verify", data).output())
          .contains("REPLICA", "broker", "controller", "No findings.");

      Path segment = data.resolve("broker/log/00000000000000000000.log");
      try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(100), 0);
      }
      CommandResult damaged = runCommand("storage", "verify", data, "--output=json");
      JsonNode finding = JsonMapper.shared().readTree(damaged.output()).get("findings").get(0);
      assertThat(damaged.exitCode()).isEqualTo(1);
      assertThat(damaged.errorOutput()).contains(segment.toString(), "offset 0", "log position 0");
      assertThat(finding.get("invariant").asString()).isEqualTo("I4");
      assertThat(finding.get("file").asString()).isEqualTo(segment.toString());

      cluster.startNode(0);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> LogEntry.isIntact(Unpooled.wrappedBuffer(Files.readAllBytes(segment)), 0));
      cluster.awaitReady();
      cluster.stopNode(0);
      assertThat(runCommand("storage", "verify", data, "--output=json").parseJson().get("findings"))
          .isEmpty();
    }
  }

  @Test
  void refusesAPathThatIsNotADataDirectoryAndCreatesNothing(@TempDir Path directory) {
    runCommand("storage", "verify", directory)
        .assertError(1, directory + " is not the data directory of a node");
    runCommand("storage", "verify", directory.resolve("missing"))
        .assertError(1, "is not the data directory");
    runCommand("storage", "verify").assertError(2, "DATA_DIRECTORY");

    assertThat(directory).isEmptyDirectory();
  }
}
