package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.storage.file.LocalFileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptGroupCommandTest {
  @TempDir Path directory;

  @Test
  void adoptsALocalGroupThatARestoreHasAbandoned() throws Exception {
    String backups = directory.resolve("backups").toString();
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start()) {
      String server = " --server " + cluster.getServers();
      runLine("topic create orders --queues 2" + server).parseJson();
      runOnCluster("backup --to " + backups).parseJson();
      cluster.addGroups(1);
      runOnCluster("rebalance").parseJson();
      List<String> adoptedKeys =
          IntStream.range(0, 20)
              .mapToObj(index -> "key-" + index)
              .filter(
                  key ->
                      runLine("produce orders --body paid --key " + key + server)
                          .output()
                          .matches("(?s).*\"message_id\":\"\\w+-1-.*"))
              .toList();
      assertThat(adoptedKeys).isNotEmpty();
      cluster.close();
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        new LocalFileSystem().deleteRecursively(cluster.getDataDirectory(nodeId));
      }
      runOnCluster("restore --abandon-groups 1 --from " + backups).parseJson();
      cluster.startNodes();

      CommandResult adoption =
          runOnCluster("adopt-group 1 --force --timer-handles " + directory.resolve("handles"));

      assertThat(adoption.parseJson().get("message_count").asInt()).isEqualTo(adoptedKeys.size());
      assertThat(runLine("consume orders --count " + adoptedKeys.size() + server).output().lines())
          .map(line -> line.replaceAll(".*\"key\":\"([^\"]*)\".*", "$1"))
          .containsExactlyInAnyOrderElementsOf(adoptedKeys);
      assertThat(cluster.findPid(3)).isEmpty();
    }
  }

  private CommandResult runOnCluster(String arguments) {
    return runLine("cluster " + arguments + " --directory " + directory.resolve("cluster"));
  }

  private static CommandResult runLine(String line) {
    return runCommand((Object[]) (line + " --output json").split(" ", -1));
  }
}
