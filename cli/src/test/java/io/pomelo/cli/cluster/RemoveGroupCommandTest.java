package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runOnServers;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code remove-group} does with acknowledged messages, on real node processes. */
class RemoveGroupCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> KEYS =
      IntStream.range(0, 100).mapToObj(index -> "order-" + index).toList();

  @TempDir Path directory;

  @Test
  void keepsAcknowledgedMessagesByDefault() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .groupCount(2)
                .basePort(FreePorts.findBasePort(24))
                .memoryBudget(256 << 20)
                .diskBudget(256 << 20)
                .threadCount(1)
                .start();
        PomeloClient client =
            PomeloClient.builder().servers(cluster.getServers()).requestTimeout(TIMEOUT).build()) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic("orders", 2);
      try (Producer producer = client.newProducer()) {
        KEYS.stream()
            .map(key -> producer.sendAsync(Message.builder("orders").key(key).build()))
            .toList()
            .forEach(CompletableFuture::join);
      }
      consumeAllKeys(client.newConsumer("stock"));

      // A stopped group stays in the metadata, and applies only the last status.
      cluster.killNodes(cluster.listGroupNodeIds(1));
      assertThat(startRemoval(admin, "--force")).isEqualTo(GroupStatus.DRAINING_BY_RETENTION);
      assertThat(startRemoval(admin, "--force", "--discard-acknowledged"))
          .isEqualTo(GroupStatus.DRAINING);
      assertThat(startRemoval(admin, "--await-retention"))
          .isEqualTo(GroupStatus.DRAINING_BY_RETENTION);
      runClusterCommand(directory, "remove-group", 1, "--await-retention", "--discard-acknowledged")
          .assertError(2, "exclude each other");
      cluster.startNodes();
      assertThat(runClusterCommand(directory, "remove-group", 1).parseJson().get("status"))
          .hasToString("\"removed\"");

      consumeAllKeys(client.newReader());
      assertThat(
              runOnServers(cluster.getServers(), "cluster remove-group 1")
                  .parseJson()
                  .get("status"))
          .as("status of a repetition without --directory")
          .hasToString("\"removed\"");
    }
  }

  private GroupStatus startRemoval(AdminClient admin, String... options) {
    runClusterCommand(
            directory,
            "remove-group",
            Stream.concat(Stream.of("1", "--no-wait"), Stream.of(options)).toArray())
        .parseJson();
    return admin.describeCluster().getTopology().findGroup(1).status();
  }

  private static void consumeAllKeys(ConsumerBuilder builder) {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    try (Consumer _ = builder.topics("orders").start(message -> keys.add(message.getKey()))) {
      Awaitility.await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> assertThat(keys).containsExactlyInAnyOrderElementsOf(KEYS));
    }
  }
}
