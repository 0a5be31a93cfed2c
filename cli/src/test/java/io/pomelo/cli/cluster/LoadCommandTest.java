package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runCommand;
import static io.pomelo.cli.CommandResult.runOnServers;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The output of the commands that show load and moves, on real node processes. */
class LoadCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private LocalCluster cluster;
  private PomeloClient client;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .groupCount(2)
            .basePort(FreePorts.findBasePort(24))
            .memoryBudget(256 << 20)
            .diskBudget(256 << 20)
            .threadCount(1)
            .start();
    client = PomeloClient.builder().servers(cluster.getServers()).build();
  }

  @AfterEach
  void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void describeAndDryRunShowTwoBusyTopicsOfOneGroup() {
    AdminClient admin = client.newAdminClient();
    List.of("first", "idle", "second").forEach(name -> admin.createTopic(name, 1));
    int busyGroupId = admin.describeTopic("first").listGroupIds().getFirst();
    assertThat(admin.describeTopic("second").listGroupIds()).containsExactly(busyGroupId);
    try (Producer producer = client.newProducer()) {
      Awaitility.await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .untilAsserted(
              () -> {
                IntStream.range(0, 2000)
                    .mapToObj(
                        index ->
                            Message.builder(index % 2 == 0 ? "first" : "second")
                                .key(index % 8 < 6 ? "hot" : "key-" + index)
                                .build())
                    .map(producer::sendAsync)
                    .toList()
                    .forEach(CompletableFuture::join);
                assertThat(
                        runClusterCommand(directory, "rebalance", "--dry-run")
                            .parseJson()
                            .get("moves"))
                    .isNotEmpty();
              });
    }
    long version = admin.describeCluster().getVersion();

    JsonNode topic = runOnServers(cluster.getServers(), "topic describe first").parseJson();
    JsonNode plan = runClusterCommand(directory, "rebalance", "--dry-run").parseJson();

    assertThat(topic.at("/queues/0/group_id").asInt()).isEqualTo(busyGroupId);
    assertThat(topic.at("/queues/0/messages_per_second").asDouble()).isPositive();
    assertThat(topic.at("/hottest_keys/0/key").asString()).isEqualTo("hot");
    assertThat(runCommand("topic", "describe", "first", "--server", cluster.getServers()).output())
        .contains("hot")
        .containsIgnoringCase("messages");
    assertThat(plan.get("groups").get(busyGroupId).get("load").asDouble()).isGreaterThan(1.9);
    assertThat(plan.get("groups"))
        .allMatch(group -> Math.abs(group.get("planned_load").asDouble() - 1) < 0.3);
    assertThat(plan.get("moves")).allMatch(move -> move.get("from_group").asInt() == busyGroupId);
    assertThat(plan.at("/moves").findValuesAsString("topic")).containsAnyOf("first", "second");
    assertThat(runCommand("cluster", "rebalance", "--dry-run", "--directory", directory).output())
        .containsAnyOf("first", "second")
        .containsIgnoringCase("planned");
    assertThat(admin.describeCluster().getVersion()).isEqualTo(version);
  }

  @Test
  void progressShowsAMoveAndWhatItWaitsFor() throws Exception {
    client.newAdminClient().createTopic("orders", 2);
    assertThat(runClusterCommand(directory, "progress").parseJson().get("moves")).isEmpty();
    // Neither group has room for the other's backlog.
    client
        .newAdminClient()
        .alterTopic("orders", TopicSettings.NONE.withBacklogQuotaBytes(1L << 30));
    client.newConsumer("stock").topics("orders").start(_ -> {}).close();
    try (Producer producer = client.newProducer()) {
      for (int round = 0; round < 46; round++) {
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    Message.builder("orders").key("key-" + index).body(new byte[30_000]).build())
            .map(producer::sendAsync)
            .toList()
            .forEach(CompletableFuture::join);
      }
    }

    client.newAdminClient().getGrowth().setGroupStatus(1, GroupStatus.DRAINING);

    JsonNode progress =
        Awaitility.await()
            .atMost(TIMEOUT)
            .pollInSameThread()
            .until(
                () -> runClusterCommand(directory, "progress").parseJson(),
                result -> result.get("waits").toString().contains("disk"));
    assertThat(progress.get("draining_group_ids")).hasToString("[1]");
    JsonNode move = progress.at("/moves/0");
    assertThat(List.of(move.get("from_group").asInt(), move.get("to_group").asInt()))
        .containsExactly(1, 0);
    assertThat(move.get("state").asString()).isEqualTo("copying");
    assertThat(move.get("copied_bytes").asLong()).isPositive();
    assertThat(progress.get("waits").findValuesAsString("cause")).contains("move");
    assertThat(runCommand("cluster", "progress", "--directory", directory).output())
        .contains("copying", "disk");
  }
}
