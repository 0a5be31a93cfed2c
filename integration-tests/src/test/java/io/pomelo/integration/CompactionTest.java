package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionTest {
  private static final long DISK_BUDGET_BYTES = 256L << 20;
  private static final int TRAFFIC_BODY_BYTES = 256 << 10;
  private static final int MESSAGES_PER_ROUND = 16;

  @TempDir Path directory;

  @Test
  void timerHalfMessageAndStalledSubscriptionSurviveTenBudgetsRestartAndRebuild() throws Exception {
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(512L << 20)
                .diskBudget(DISK_BUDGET_BYTES)
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders");
      client.newAdminClient().createTopic("traffic");
      Set<String> bodies = ConcurrentHashMap.newKeySet();
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      try (Consumer _ = startStockConsumer(client, bodies)) {
        producer.send(newOrder("consumed").build());
        awaitBodies(bodies, "consumed");
      }
      producer.send(newOrder("stalled").build());
      SendResult monthTimer =
          producer.send(newOrder("30-day timer").delay(Duration.ofDays(30)).build());
      Transaction transaction =
          producer.prepare(
              newOrder("half").build(),
              newOrder("half timer").delay(Duration.ofSeconds(1)).build());

      sendTraffic(client, cluster, 10 * DISK_BUDGET_BYTES);

      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.killNode(nodeId);
      }
      cluster.startNodes();
      // After all three, every record has passed through a snapshot.
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        rebuildNode(cluster, nodeId);
      }

      transaction.commit();
      try (Consumer _ = startStockConsumer(client, bodies)) {
        awaitBodies(bodies, "consumed", "stalled", "half", "half timer");
      }
      // Real clocks cannot reach the due time, so the test looks for the stored body instead.
      assertThat(listFiles(cluster.getDataDirectory(0).toFile()))
          .filteredOn(file -> file.getName().endsWith(".records"))
          .anySatisfy(
              file ->
                  assertThat(file).content(StandardCharsets.ISO_8859_1).contains("30-day timer"));
      assertThat(producer.cancelTimer(monthTimer.getTimerHandle().orElseThrow()))
          .isEqualTo(CancelResult.CANCELLED);
    }
  }

  /**
   * Sends messages that a consumer acknowledges, and checks each node's disk use after every round.
   */
  private static void sendTraffic(PomeloClient client, LocalCluster cluster, long totalBytes)
      throws InterruptedException {
    Semaphore deliveries = new Semaphore(MESSAGES_PER_ROUND);
    Message message = Message.builder("traffic").body(new byte[TRAFFIC_BODY_BYTES]).build();
    try (Producer producer = client.newProducer();
        Consumer _ =
            client.newConsumer("analytics").topics("traffic").start(_ -> deliveries.release())) {
      for (long sentBytes = 0;
          sentBytes < totalBytes;
          sentBytes += MESSAGES_PER_ROUND * TRAFFIC_BODY_BYTES) {
        IntStream.range(0, MESSAGES_PER_ROUND)
            .mapToObj(_ -> producer.sendAsync(message))
            .toList()
            .forEach(CompletableFuture::join);
        assertThat(deliveries.tryAcquire(MESSAGES_PER_ROUND, 60, TimeUnit.SECONDS)).isTrue();
        for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
          assertThat(
                  listFiles(cluster.getDataDirectory(nodeId).toFile()).stream()
                      .mapToLong(File::length)
                      .sum())
              .as("bytes of node %d", nodeId)
              .isLessThanOrEqualTo(DISK_BUDGET_BYTES);
        }
      }
    }
  }

  private static void rebuildNode(LocalCluster cluster, int nodeId) throws Exception {
    cluster.killNode(nodeId);
    new LocalFileSystem().deleteRecursively(cluster.getDataDirectory(nodeId));
    cluster.startNode(nodeId);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                cluster.getNodeStates().stream()
                    .allMatch(
                        node -> Set.of(NodeRole.LEADER, NodeRole.FOLLOWER).contains(node.role())));
  }

  /** Unlike {@link Files#walk}, tolerates files that are deleted meanwhile. */
  private static List<File> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? List.of(root)
        : Arrays.stream(children).flatMap(child -> listFiles(child).stream()).toList();
  }

  private static Consumer startStockConsumer(PomeloClient client, Set<String> bodies) {
    return client
        .newConsumer("stock")
        .topics("orders")
        .start(message -> bodies.add(message.getBodyAsString()));
  }

  private static Message.Builder newOrder(String body) {
    return Message.builder("orders").key(body).body(body);
  }

  private static void awaitBodies(Set<String> bodies, String... expected) {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> assertThat(bodies).containsExactlyInAnyOrder(expected));
  }
}
