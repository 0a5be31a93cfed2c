package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;

import io.pomelo.server.Node;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.storage.file.LocalFileSystem;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnmanagedNodeTest {
  @Test
  void stopAndStartFailForANodeThatAnotherProgramStarted(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .memoryBudget(256L << 20)
                .diskBudget(512L << 20)
                .build();
        Node _ =
            Node.start(
                cluster.getConfigs().get(1), new LocalFileSystem(), Throwable::printStackTrace)) {
      String[] expectedFragments = {
        "node 1 runs at", "pid " + ProcessHandle.current().pid(), "systemctl restart"
      };

      runClusterCommand(directory, "stop", "--node=1").assertError(1, expectedFragments);
      runClusterCommand(directory, "stop").assertError(1, expectedFragments);
      runClusterCommand(directory, "start", "--node=1").assertError(1, expectedFragments);
      runClusterCommand(directory, "start").assertError(1, expectedFragments);
    }
  }
}
