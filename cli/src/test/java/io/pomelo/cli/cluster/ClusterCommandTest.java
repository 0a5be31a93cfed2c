package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.Node;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the cluster commands against real node processes. */
class ClusterCommandTest {
  @TempDir Path temporaryDirectory;
  private Path directory;
  private int basePort;

  @BeforeEach
  void selectDirectoryAndPorts() throws IOException {
    directory = temporaryDirectory.resolve("my cluster");
    basePort = FreePorts.findBasePort(12);
  }

  @AfterEach
  void stopNodes() throws IOException {
    if (new ClusterDirectory(directory).hasCluster()) {
      LocalCluster.stopCluster(directory);
    }
  }

  @Test
  void startsRestartsAndStopsACluster() throws IOException {
    JsonNode nodes = startCluster().parseJson().get("nodes");
    assertThat(nodes.findValuesAsString("role")).containsOnlyOnce("leader").doesNotContain("down");
    assertThat(nodes.get(1).propertyNames())
        .startsWith(
            "node_id",
            "group_id",
            "role",
            "pid",
            "address",
            "rocketmq_address",
            "http_address",
            "data_directory");
    assertThat(nodes.get(1).get("address").asString()).isEqualTo("127.0.0.1:" + (basePort + 4));

    LocalCluster.open(directory).killNode(1);
    for (CommandResult status :
        List.of(
            runClusterCommand("status"),
            runCommand("cluster", "status", "--server", "127.0.0.1:" + basePort))) {
      JsonNode killedNode = status.parseJson().at("/nodes/1");
      assertThat(killedNode.get("role").asString()).isEqualTo("down");
      assertThat(killedNode.get("pid").isNull()).isTrue();
    }

    Path otherDirectory = temporaryDirectory.resolve("other");
    runCommand("cluster", "start", "--directory", otherDirectory, "--base-port", basePort)
        .assertError(1, "is in use by the node with pid " + nodes.at("/0/pid"));
    assertThat(otherDirectory.resolve("node-1/data")).doesNotExist();

    JsonNode restartedNodes = runClusterCommand("start").parseJson().get("nodes");
    assertThat(restartedNodes.at("/0/pid")).isEqualTo(nodes.at("/0/pid"));
    assertThat(restartedNodes.findValuesAsString("role")).doesNotContain("down");

    assertThat(runClusterCommand("stop").parseJson().get("stopped_node_count").asInt())
        .isEqualTo(3);
    runClusterCommand("start", "--node", 2).parseJson();
    assertThat(runClusterCommand("status").parseJson().findValuesAsString("role"))
        .startsWith("down", "down")
        .last()
        .isIn("follower", "candidate", "learner");
    runClusterCommand("start", "--node", 3).assertError(1, "node id 3 must be from 0 to 2");
  }

  @Test
  void namesAPortInUseAndLeavesNoProcess() throws IOException {
    try (ServerSocket _ = new ServerSocket(basePort + 5, 1, InetAddress.getLoopbackAddress())) {
      startCluster().assertError(1, "node 1 exited: cannot listen on 127.0.0.1:" + (basePort + 5));
    }

    assertThat(runClusterCommand("status").parseJson().findValues("pid"))
        .hasSize(3)
        .allMatch(JsonNode::isNull);
    basePort = FreePorts.findBasePort(12);
    assertThat(startCluster().parseJson().findValuesAsString("role")).contains("leader");
  }

  @Test
  void initializesAndBootstrapsAClusterOfSeveralHosts() throws IOException {
    Path hostsFile =
        Files.writeString(temporaryDirectory.resolve("hosts"), "127.0.0.1\n127.0.0.2\n127.0.0.3\n");
    JsonNode nodes =
        runClusterCommand(
                "init",
                "--hosts",
                hostsFile,
                "--base-port",
                basePort,
                "--memory-budget=256MiB",
                "--disk-budget=256MiB",
                "--thread-count=1")
            .parseJson();
    assertThat(nodes.at("/nodes/2/address").asString()).isEqualTo("127.0.0.3:" + basePort);
    runClusterCommand("init", "--hosts", hostsFile).assertError(1, "already holds a cluster");
    // A bootstrap omits the nodes of a standby region.
    CommandResult.runClusterCommand(
            directory.resolve("standby"), "init", "--hosts", hostsFile, "--base-port", basePort + 4)
        .parseJson();

    List<Throwable> failures = new CopyOnWriteArrayList<>();
    List<NodeConfig> configs = new ClusterDirectory(directory).readConfigs();
    try (Node _ = Node.start(configs.get(0), new LocalFileSystem(), failures::add);
        Node _ = Node.start(configs.get(1), new LocalFileSystem(), failures::add);
        Node _ = Node.start(configs.get(2), new LocalFileSystem(), failures::add)) {
      JsonNode first = runClusterCommand("bootstrap").parseJson();
      JsonNode second = runClusterCommand("bootstrap").parseJson();

      assertThat(first.get("created").asBoolean()).isTrue();
      assertThat(second.get("created").asBoolean()).isFalse();
      assertThat(second.get("cluster_id")).isEqualTo(first.get("cluster_id"));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void securesOtherHostsUnlessInsecure() throws IOException {
    Path hostsFile =
        Files.writeString(temporaryDirectory.resolve("hosts"), "a.invalid\nb.invalid\nc.invalid\n");

    Path securedDirectory = temporaryDirectory.resolve("secured");
    CommandResult.runClusterCommand(securedDirectory, "init", "--hosts", hostsFile).parseJson();
    assertThat(securedDirectory.resolve("node-2/node.yaml"))
        .content()
        .contains("security-directory: security");
    assertThat(securedDirectory.resolve("node-2/security/node.pem")).exists();
    CommandResult standby =
        CommandResult.runClusterCommand(
            securedDirectory.resolve("standby"), "init", "--hosts", hostsFile, "--base-port=8400");
    standby.parseJson();
    assertThat(standby.errorOutput()).doesNotContain("Wrote");

    String configFile =
        runClusterCommand("init", "--hosts", hostsFile, "--insecure")
            .parseJson()
            .at("/nodes/1/config_file")
            .asString();
    JsonNode values =
        runCommand(
                "server", "--config", configFile, "--check", "--client-port", 9000, "--output=json")
            .parseJson();
    assertThat(values.get("security_directory").asString()).isEqualTo("none");
    assertThat(values.get("listen_host").asString()).isEqualTo("0.0.0.0");
    assertThat(values.get("client_address").asString()).isEqualTo("b.invalid:9000");
  }

  @Test
  void distinguishesUsageErrorsFromFailures() {
    runCommand("cluster").assertError(2, "Missing required subcommand");
    runCommand("cluster", "start").assertError(2, "--directory");
    runCommand("cluster", "status", "--server", "localhost").assertError(2, "HOST:PORT");
    runClusterCommand("status", "--server", "a.invalid:1").assertError(2, "exclude each other");
    runClusterCommand("start", "--memory-budget", "lots")
        .assertError(2, "--memory-budget", "'lots'");
    runClusterCommand("stop").assertError(1, "holds no cluster");
    runCommand("server", "--config", directory).assertError(1, "no such file or directory");
  }

  private CommandResult startCluster() {
    return runClusterCommand(
        "start",
        "--base-port",
        basePort,
        "--memory-budget=256MiB",
        "--disk-budget=256MiB",
        "--thread-count=1");
  }

  private CommandResult runClusterCommand(String subcommand, Object... options) {
    return CommandResult.runClusterCommand(directory, subcommand, options);
  }
}
