package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.Node;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the steps of docs/operators/recovery.md. */
class PromoteSurvivorTest {
  @TempDir Path directory;

  private final FileSystem fileSystem = new LocalFileSystem();
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .budgets(new Settings().set(Setting.WITNESS_DIRECTORY, directory.resolve("witnesses")))
            .start();
    runOnCluster("topic create orders --queues 1").parseJson();
    runOnCluster("produce orders --key order --body created").parseJson();
    runOnCluster("cluster health --wait 1m").parseJson();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void recoversFromTwoLostDisksWithOneNodeOnAnotherHost() throws Exception {
    runOnCluster("cluster promote-survivor --force").assertError(1, "have a leader");
    runOnCluster("cluster transfer-leadership --to 0").parseJson();
    cluster.killNodes(List.of(1, 2));
    fileSystem.deleteRecursively(cluster.getDataDirectory(1));
    fileSystem.deleteRecursively(cluster.getDataDirectory(2));
    awaitAdvice();
    runOnCluster("cluster promote-survivor --force").assertError(1, "needs a second running node");
    cluster.startNode(1);
    runOnCluster("cluster replace-node --node 1")
        .assertError(1, "no majority", "promote-survivor --group 0");

    NodeConfig config =
        NodeConfig.parse(
            Settings.readFile(directory.resolve("cluster/node-2/node.yaml"))
                .setAll(
                    new ClusterLayout(
                            List.of(ClusterHost.LOOPBACK),
                            ClusterShape.ofGroups(1),
                            FreePorts.findBasePort(3 * ClusterLayout.PORTS_PER_NODE))
                        .createNodeSettings(new Settings(), directory.resolve("moved"))
                        .get(2)));
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try (Node _ = Node.start(config, fileSystem, failures::add)) {
      CommandResult promotion =
          runOnCluster(
              "cluster promote-survivor --force --expect-groups 0 --timeout 1m --with "
                  + config.clientAddress());

      assertThat(promotion.parseJson().get("promotions").findValuesAsString("node_id"))
          .containsExactly("0", "0");
      assertThat(promotion.errorOutput()).contains("acknowledged later are lost");
      runOnCluster("cluster health --wait 1m").parseJson();
      runOnCluster("topic create payments").parseJson();
      cluster.killNode(0);
      runOnCluster("produce orders --key order --body paid").parseJson();
      assertThat(runOnCluster("consume orders --count 2").output())
          .containsSubsequence("created", "paid");
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void acceptsTheLossOfARolledBackVolumeBesideADeadNode() throws Exception {
    runOnCluster("cluster transfer-leadership --to 2").parseJson();
    cluster.stopNode(2);
    cluster.stopNode(1);
    Path snapshot = directory.resolve("snapshot");
    assertThat(
            new ProcessBuilder(
                    "cp", "-a", cluster.getDataDirectory(1).toString(), snapshot.toString())
                .start()
                .waitFor())
        .isZero();
    cluster.startNode(1);
    runOnCluster("produce orders --key order --body lost").parseJson();
    cluster.close();
    fileSystem.deleteRecursively(cluster.getDataDirectory(1));
    Files.move(snapshot, cluster.getDataDirectory(1));
    cluster.restartNodes(List.of(1, 2));
    awaitAdvice();

    runOnCluster("cluster promote-survivor --force --expect-groups 0 --timeout 1m").parseJson();

    runOnCluster("produce orders --key order --body paid").parseJson();
    assertThat(runOnCluster("consume orders --count 2").output())
        .containsSubsequence("created", "paid");
    fileSystem.deleteRecursively(cluster.getDataDirectory(0));
    cluster.startNode(0);
    runOnCluster("cluster health --wait 1m").parseJson();
  }

  @Test
  void outdatedControllerCopiesItsLostTopicsFromABrokerGroup() throws Exception {
    cluster.stopNode(0);
    runOnCluster("topic create payments --queues 1").parseJson();
    runOnCluster("produce payments --body payment").parseJson();
    runOnCluster("topic create deleted --queues 1").parseJson();
    runOnCluster("produce deleted --body deleted").parseJson();
    runOnCluster("topic delete deleted --force").parseJson();
    cluster.close();
    for (int nodeId : List.of(1, 2)) {
      assertThat(
              runCommand(
                      "storage",
                      "discard-log",
                      cluster.getDataDirectory(nodeId),
                      "--controller",
                      "--force")
                  .exitCode())
          .isZero();
      assertThat(runCommand("storage", "verify", cluster.getDataDirectory(nodeId)).exitCode())
          .isZero();
    }
    cluster.restartNodes(List.of(0, 1));

    runOnCluster("cluster promote-survivor --controller --force --expect-groups 0 --timeout 1m")
        .parseJson();

    runOnCluster("topic create refunds --queues 1").parseJson();
    runOnCluster("produce refunds --body refund").parseJson();
    assertThat(runOnCluster("consume payments --count 1").parseJson().get("body").asString())
        .isEqualTo("payment");
    assertThat(runOnCluster("consume refunds --count 1").parseJson().get("body").asString())
        .isEqualTo("refund");
  }

  @Test
  void waitsForAnAddedGroupThatOnlyTheClusterDirectoryKnows() throws Exception {
    cluster.stopNode(2);
    cluster.addGroups(1);
    cluster.killNodes(List.of(0, 1, 3, 4, 5));
    fileSystem.deleteRecursively(cluster.getDataDirectory(1));
    cluster.restartNodes(List.of(1, 2));
    Object[] promotion = {
      "cluster", "promote-survivor", "--force", "--directory", directory.resolve("cluster")
    };

    runCommand(promotion).assertError(1, "no running node knows groups [1]");
    runOnCluster("cluster promote-survivor --force")
        .assertError(1, "know groups [0]", "--expect-groups");
    runOnCluster("cluster promote-survivor --force --expect-groups 0,1")
        .assertError(1, "know groups [0]", "start a node of each missing group");

    cluster.restartNodes(List.of(3, 4));
    CommandResult result = runCommand(promotion);

    assertThat(result.exitCode()).as(result.errorOutput()).isZero();
    // Group 1 has a majority, and is still electing its leader when the command starts.
    assertThat(result.errorOutput())
        .contains("log of group 0", "log of the controller")
        .doesNotContain("log of group 1");
    runOnCluster("topic create payments").parseJson();
    assertThat(runOnCluster("cluster health").output())
        .contains("\"group_count\":2")
        .doesNotContain("data_lost");
  }

  private void awaitAdvice() {
    Awaitility.await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(runOnCluster("cluster health").output())
                    .contains("promote-survivor --group 0", "promote-survivor --controller"));
  }

  private CommandResult runOnCluster(String arguments) {
    return CommandResult.runOnServers(cluster.getServers(), arguments);
  }
}
