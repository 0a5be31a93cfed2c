package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;

import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.LocalFileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ReplacementStartTest {
  @Test
  @Timeout(300)
  void startsAnEmptyNodeAtANewAddress(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .threadCount(1)
            .start()) {
      cluster.stopNode(2);
      new LocalFileSystem().deleteRecursively(cluster.getDataDirectory(2));
      int port = FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE);
      Path configFile = directory.resolve("node-2/node.yaml");
      Files.writeString(
          configFile,
          Files.readString(configFile)
              .replaceAll("client-port: \\d+", "client-port: " + port)
              .replaceAll("peer-port: \\d+", "peer-port: " + (port + 1)));

      runClusterCommand(directory, "start", "--node=2").parseJson();

      cluster.awaitReady();
      runClusterCommand(
              directory, "replace-node", "--node=2", "--force", "--with=127.0.0.1:" + port)
          .parseJson();
    }
  }
}
