package io.pomelo.integration;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data that {@code src/test/create-sealed-queues-fixture} has stored with release 0.3.0.
 * The tests share one cluster, and the first waits for the conversion whose result the others
 * check.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SealedQueuesDataTest {
  private static final String FIXTURE = "0.3.0-sealed-queues";
  private static final Duration CONVERSION_TIMEOUT = Duration.ofSeconds(15);

  private static List<StoredMessage> messages;
  private static LocalCluster cluster;
  private static PomeloClient client;
  private static AdminClient admin;

  /** A row of the contents file. {@code handle} is a timer handle or a transaction id. */
  private record StoredMessage(
      String kind, Delivery delivery, String handle, List<String> acknowledgingGroups) {
    static StoredMessage parseRow(String row) {
      String[] fields = row.split("\t", -1);
      return new StoredMessage(
          fields[0],
          new Delivery(fields[1], fields[2], fields[3]),
          fields[4],
          List.of(fields[5].split(",", -1)));
    }
  }

  private record Delivery(String key, String body, String messageId) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    messages =
        Files.readAllLines(ReleaseArchive.DIRECTORY.resolve(FIXTURE + ".tsv")).stream()
            .map(StoredMessage::parseRow)
            .toList();
    cluster = ReleaseArchive.extractCluster(FIXTURE, 2, directory);
    ReleaseArchive.upgradeCluster(cluster);
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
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
    await()
        .atMost(CONVERSION_TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(admin.describeTopic("orders").sealedRanges())
                    .as("sealed ranges of orders")
                    .isEmpty());
  }

  @Test
  @Order(2)
  void messageIdsFindTheirMessages() {
    for (StoredMessage message : messages) {
      assertThat(getDetails(message).body()).asString().isEqualTo(message.delivery().body());
    }
  }

  @Test
  @Order(3)
  void handlesCancelTheirTimers() {
    try (Producer producer = client.newProducer()) {
      for (StoredMessage timer : listMessages("timer")) {
        // The timers were due a year after the fixture was made.
        boolean isPending = getDetails(timer).deliverAtMs() > System.currentTimeMillis();
        assertThat(producer.cancelTimer(timer.handle()))
            .isEqualTo(isPending ? CancelResult.CANCELLED : CancelResult.ALREADY_FIRED);
      }
    }
  }

  @Test
  @Order(4)
  void subscriptionsContinueInKeyOrderAfterTheTransactionsCommit() {
    List<String> transactionIds = listMessages("half").stream().map(StoredMessage::handle).toList();
    assertThat(admin.listTransactions())
        .extracting(OpenTransaction::transactionId)
        .containsExactlyInAnyOrderElementsOf(transactionIds);
    transactionIds.reversed().forEach(admin::commitTransaction);

    for (String group : List.of("audit", "billing", "stock", "shipping", "new-group")) {
      assertDeliveries(group);
    }
  }

  private static void assertDeliveries(String group) {
    Map<String, List<Delivery>> expectedByKey =
        messages.stream()
            .filter(message -> !message.kind().equals("timer"))
            .filter(message -> !message.acknowledgingGroups().contains(group))
            .map(StoredMessage::delivery)
            .collect(groupingBy(Delivery::key));
    List<Delivery> deliveries = new CopyOnWriteArrayList<>();
    try (Consumer _ =
        client
            .newConsumer(group)
            .topics("orders")
            .ordered()
            .start(message -> recordDelivery(message, deliveries))) {
      await()
          .atMost(ReleaseArchive.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(deliveries.stream().collect(groupingBy(Delivery::key)))
                      .as("deliveries to %s", group)
                      .isEqualTo(expectedByKey));
    }
  }

  /** Ignores a timer that was due before the test could cancel it. */
  private static void recordDelivery(ReceivedMessage message, List<Delivery> deliveries) {
    if (!message.getBodyAsString().startsWith("timer-")
        || message.getDeliverAtMs() > System.currentTimeMillis()) {
      deliveries.add(
          new Delivery(message.getKey(), message.getBodyAsString(), message.getMessageId()));
    }
  }

  private static List<StoredMessage> listMessages(String kind) {
    List<StoredMessage> matches =
        messages.stream().filter(message -> message.kind().equals(kind)).toList();
    assertThat(matches).isNotEmpty();
    return matches;
  }

  private static MessageDetails getDetails(StoredMessage message) {
    return admin.getMessages().getMessage(message.delivery().messageId());
  }
}
