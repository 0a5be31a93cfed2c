package io.pomelo.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.ClusterTestBase;
import io.pomelo.cli.CommandResult;
import io.pomelo.server.Node;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.LocalFileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Operates one group, all of whose nodes also host the controller. */
class NodeOperationCommandsTest extends ClusterTestBase {
  @Test
  void transfersLeadershipAndReplacesAControllerMember(@TempDir Path dataDirectory)
      throws Exception {
    runOnCluster("topic create orders").parseJson();
    runOnCluster("produce orders --body created").parseJson();
    assertThat(runOnCluster("cluster health --wait 1m").parseJson().get("healthy").asBoolean())
        .isTrue();

    transferBothLeaderships(2);
    JsonNode transfer =
        runOnCluster("cluster transfer-leadership --group 0").parseJson().at("/transfers/0");
    assertThat(transfer.get("previous_leader_id").asInt()).isEqualTo(2);
    assertThat(transfer.get("leader_id").asInt()).isLessThan(2);

    NodeConfig config =
        NodeConfig.parse(
            new Settings()
                .set(Setting.NODE_ID, 2)
                .set(Setting.DATA_DIRECTORY, dataDirectory)
                .set(Setting.CLIENT_PORT, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE))
                .set(Setting.MEMORY_BUDGET, "256MiB")
                .set(Setting.DISK_BUDGET, "512MiB"));
    String replaceCommand =
        "cluster replace-node --force --timeout 1m --with " + config.clientAddress() + " --node ";
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (Node _ = Node.start(config, new LocalFileSystem(), failures::add)) {
      runOnCluster(replaceCommand + 1)
          .assertError(1, "has node-id 2 and group-id 0; expected 1 and 0");
      runOnCluster(replaceCommand + 2).assertError(1, "node 2 still runs");

      cluster.killNode(2);
      CommandResult health = runOnCluster("cluster health");
      assertThat(health.exitCode()).isEqualTo(1);
      assertThat(health.output()).contains("\"cause\":\"node_down\",\"group_id\":0,\"node_id\":2");
      runOnCluster("cluster transfer-leadership --to 2").assertError(1, "node 2 is down");

      cluster.awaitReady();
      JsonNode newNode = runOnCluster(replaceCommand + 2).parseJson().at("/nodes/0");
      assertThat(newNode.get("role").asString()).isEqualTo("follower");
      assertThat(newNode.get("controller_role").asString()).isEqualTo("follower");
      runOnCluster(replaceCommand + 2).parseJson();
      runOnCluster("cluster health --wait 1m").parseJson();

      transferBothLeaderships(2);
      cluster.killNode(1);
      runOnCluster("topic create payments").parseJson();
      assertThat(runOnCluster("consume orders --count 1").parseJson().get("body").asString())
          .isEqualTo("created");
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "transfer-leadership, 2, pass --to",
    "transfer-leadership --balance --to 1, 2, exclude each other",
    "transfer-leadership --group 0 --controller, 2, mutually exclusive",
    "transfer-leadership --group 5, 1, the cluster has no group 5",
    "transfer-leadership --to 7, 1, the cluster has no node 7",
    "replace-node --node 7, 1, the cluster has no node 7",
    "replace-node --node 1 --with 127.0.0.1:0, 2, --with"
  })
  void refusesInvalidArguments(String arguments, int expectedExitCode, String expectedError) {
    runOnCluster("cluster " + arguments).assertError(expectedExitCode, expectedError);
  }

  private static void transferBothLeaderships(int nodeId) {
    runOnCluster("cluster transfer-leadership --to " + nodeId).parseJson();
    runOnCluster("cluster transfer-leadership --controller --to " + nodeId).parseJson();
    JsonNode node = runOnCluster("cluster status").parseJson().get("nodes").get(nodeId);
    assertThat(node.get("role").asString()).isEqualTo("leader");
    assertThat(node.get("controller_role").asString()).isEqualTo("leader");
  }

  private static CommandResult runOnCluster(String arguments) {
    return CommandResult.runOnServers(cluster.getServers(), arguments);
  }
}
