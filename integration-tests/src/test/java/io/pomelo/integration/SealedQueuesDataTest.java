package io.pomelo.integration;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ResetTarget;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data that {@code src/test/create-sealed-queues-fixture} has stored with release 0.3.0.
 * The tests share one cluster, and the first waits for the conversion whose result the others
 * check.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ExtendWith(ReleasePorts.class)
class SealedQueuesDataTest {
  static final String FIXTURE = "0.3.0-sealed-queues";
  static final List<String> GROUPS = List.of("audit", "billing", "stock", "shipping", "new-group");

  private static LocalCluster cluster;
  private static PomeloClient client;
  private static SealedFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = ReleaseArchive.extractCluster(FIXTURE, 2, directory);
    ReleaseArchive.upgradeCluster(cluster);
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    fixture = new SealedFixture(FIXTURE, client);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster _ = cluster) {
      client.close();
      cluster.killNodes(cluster.listNodeIds());
      ReleaseArchive.verifyDirectories(cluster);
    }
  }

  @Test
  @Order(1)
  void noSealedQueueRemains() {
    fixture.awaitConversion();
  }

  @Test
  @Order(2)
  void messageIdsFindTheirMessages() {
    fixture.checkMessageIds();
  }

  @Test
  @Order(3)
  void handlesCancelTheirTimers() {
    fixture.cancelTimers();
  }

  @Test
  @Order(4)
  void subscriptionsContinueInKeyOrderAfterTheTransactionsCommit() {
    fixture.commitTransactions();

    GROUPS.forEach(fixture::checkDeliveries);
  }

  @Test
  @Order(5)
  void resetReplaysAllGenerationsInKeyOrder() {
    ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();
    groups.applyReset(groups.planReset("shipping", "orders", ResetTarget.toEarliest()));

    fixture.checkReplay(client.newConsumer("shipping"));
  }

  @Test
  @Order(6)
  void orderedReaderGetsAllGenerationsInKeyOrder() {
    fixture.checkReplay(client.newReader());
  }
}
