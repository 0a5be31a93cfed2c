package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runOnServers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.admin.RegionFailover;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The old primary has changed its nodes or groups, and the standby has not learned of that. */
class RejoinAfterTopologyChangeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MESSAGE_COUNT = 40;
  private static final int SPARE_ID = 3;

  @TempDir Path directory;

  private LocalRegions regions;
  private LocalCluster second;

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  @AfterEach
  void stopRegions() throws IOException {
    LocalCluster.stopCluster(getClusterDirectory());
  }

  @Test
  void rejoinReadsTheSpareThatHasReplacedANode() throws Exception {
    LocalCluster first = startPrimaryWithStoppedStandby(/* spareCount= */ 1);
    String servers = first.getServers();
    runOnServers(servers, "cluster config set replacement-delay=2s max-missing-percent=50")
        .parseJson();
    first.killNode(0);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runOnServers(servers, "cluster transfer-leadership --to " + SPARE_ID).exitCode()
                    == 0);
    await().atMost(TIMEOUT).until(() -> countControllerVoters(first) == 3);
    // Node 1 lacks the messages, so of the two nodes that return, only the spare can be elected.
    first.killNode(1);
    sendMessages(first);
    failOver(first);
    first.restartNodes(List.of(1, SPARE_ID));

    rejoinAndCheckMessages();

    first.restartNodes(List.of(2));
    regions.createAdmin().awaitCopies(TIMEOUT);
    assertThat(
            regions.createAdmin().fetchView().plan().getStandby().listMembers(0).stream()
                .map(NodeDescriptor::nodeId))
        .containsExactly(1, 2, SPARE_ID);
  }

  @Test
  void rejoinReadsAGroupThatOnlyTheOldPrimaryHasAdded() throws Exception {
    LocalCluster first = startPrimaryWithStoppedStandby(/* spareCount= */ 0);
    runOnServers(first.getServers(), "cluster standby remove --force").parseJson();
    first.addGroups(1);
    first = regions.openFirstRegion();
    runOnServers(first.getServers(), "cluster rebalance").parseJson();
    assertThat(sendMessages(first)).as("the message ids").anyMatch(id -> id.contains("-1-"));
    failOver(first);
    first.restartNodes(first.listNodeIds());

    rejoinAndCheckMessages();
  }

  private LocalCluster startPrimaryWithStoppedStandby(int spareCount) throws Exception {
    LocalCluster first =
        LocalCluster.builder(getClusterDirectory())
            .spareCount(spareCount)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start();
    runOnServers(first.getServers(), "topic create orders").parseJson();
    regions = new LocalRegions(getClusterDirectory(), /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(4 * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    second = regions.openSecondRegion();
    second.killNodes(second.listNodeIds());
    return first;
  }

  private static long countControllerVoters(LocalCluster cluster) {
    return NodeConnector.UNSECURED
        .fetchStatuses(cluster.getConfigs().stream().map(NodeConfig::clientAddress).toList())
        .values()
        .stream()
        .map(NodeStatus::controller)
        .filter(replica -> replica != null && replica.role() != NodeRole.LEARNER)
        .count();
  }

  /** Returns the message ids. */
  private static List<String> sendMessages(LocalCluster cluster) {
    try (PomeloClient client =
            PomeloClient.builder().servers(cluster.getServers().split(",")).build();
        Producer producer = client.newProducer()) {
      return IntStream.range(0, MESSAGE_COUNT)
          .mapToObj(index -> Message.builder("orders").key("order-" + index).body("paid").build())
          .map(message -> producer.send(message).getMessageId())
          .toList();
    }
  }

  private void failOver(LocalCluster first) throws Exception {
    first.killNodes(first.listNodeIds());
    second.restartNodes(second.listNodeIds());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> RegionFailover.prepareFailover(regions.createAdmin().fetchView()),
            Objects::nonNull)
        .failOver(TIMEOUT);
  }

  private void rejoinAndCheckMessages() {
    String servers = second.getServers();
    JsonNode result =
        runOnServers(
                servers,
                "cluster standby rejoin --force --timer-handles " + directory.resolve("handles"))
            .parseJson();

    assertThat(result.get("message_count").asInt())
        .as("delivered messages")
        .isEqualTo(MESSAGE_COUNT);
    assertThat(
            runOnServers(servers, "consume orders --idle-timeout 1m --count " + MESSAGE_COUNT)
                .output()
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).get("key").asString()))
        .hasSize(MESSAGE_COUNT)
        .doesNotHaveDuplicates();
  }
}
