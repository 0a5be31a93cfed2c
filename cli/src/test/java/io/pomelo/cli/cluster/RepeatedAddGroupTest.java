package io.pomelo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedAddGroupTest {
  @Test
  void repetitionFinishesTheGroupOfACommandThatFailed(@TempDir Path directory) throws Exception {
    LocalCluster.builder(directory)
        .basePort(FreePorts.findBasePort(9 * ClusterLayout.PORTS_PER_NODE))
        .memoryBudget(256L << 20)
        .diskBudget(256L << 20)
        .threadCount(1)
        .start();
    try {
      // The command reads this file only for the rebalance, after it has created the group.
      CommandResult.runClusterCommand(
              directory, "add-group", "--credentials", directory.resolve("missing"))
          .assertError(1, "missing");
      assertThat(LocalCluster.open(directory).getNodeCount()).isEqualTo(6);

      assertThat(
              CommandResult.runClusterCommand(directory, "add-group")
                  .parseJson()
                  .findValuesAsString("group_id"))
          .containsExactly("1", "1", "1");
    } finally {
      LocalCluster.stopCluster(directory);
    }
  }
}
