package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console while a group is added, and while a node is silent. */
class ConsoleGrowthTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private LocalCluster cluster;
  private PomeloClient client;
  private TransactionProducer producer;
  private ConsoleBrowser browser;

  @BeforeEach
  void startClusterAndBrowser(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(512L << 20).start();
    client = PomeloClient.builder().servers(cluster.getServers()).requestTimeout(TIMEOUT).build();
    client.newAdminClient().createTopic("orders");
    producer = client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
    browser = new ConsoleBrowser("growth", "http://" + cluster.getConfigs().get(0).httpAddress());
  }

  @AfterEach
  void stopClusterAndBrowser() throws IOException {
    try (LocalCluster _ = cluster;
        PomeloClient _ = client;
        ConsoleBrowser _ = browser) {}
  }

  @Test
  void moveShowsItsWaitAndKeepsMessagesBehindTheirTransaction() throws Exception {
    List<String> keys = IntStream.range(0, 32).mapToObj(index -> "order-" + index).toList();
    for (String key : keys) {
      producer.prepare(createMessage(key));
      producer.send(createMessage(key));
    }
    Transaction spanning =
        producer.prepare(keys.stream().map(key -> createMessage("other-" + key)).toList());
    AdminClient admin = client.newAdminClient();
    cluster.addGroups(1);
    admin.getGrowth().startRebalance();

    browser.openPage("moves");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(browser.readTexts("tbody tr"))
                    .anyMatch(row -> row.contains("all co-located 0 1 copying"))
                    .anyMatch(row -> row.contains("transaction")));
    spanning.rollback();
    await().atMost(TIMEOUT).until(() -> browser.readTexts("tbody tr").isEmpty());

    String movedKey = findMovedKey(admin, keys);
    producer.send(createMessage(movedKey));
    browser.openPage("timeline?key=" + movedKey);
    assertThat(browser.readTexts(".timeline .badge")).containsExactly("half", "waiting", "waiting");
    browser.openPage("transactions");
    assertThat(browser.readTexts("tbody tr"))
        .filteredOn(row -> row.contains(" " + movedKey + " "))
        .singleElement()
        .asString()
        .endsWith(" 2");
    assertThat(browser.takeBrowserErrors()).isEmpty();
  }

  @Test
  void moveKeepsTheIdsOfMessagesAndTheCountOfTimers() throws Exception {
    List<String> keys = IntStream.range(0, 32).mapToObj(index -> "order-" + index).toList();
    Map<String, String> blockedIdsByKey = new HashMap<>();
    Map<String, String> waitingIdsByKey = new HashMap<>();
    for (String key : keys) {
      blockedIdsByKey.put(key, producer.send(createMessage(key)).getMessageId());
      producer.send(Message.builder("orders").key(key).delay(Duration.ofHours(2)).build());
      producer.prepare(createMessage(key));
      waitingIdsByKey.put(key, producer.send(createMessage(key)).getMessageId());
    }
    AdminClient admin = client.newAdminClient();
    cluster.addGroups(1);
    admin.getGrowth().startRebalance();
    await()
        .atMost(TIMEOUT)
        .until(() -> admin.getGrowth().describeGrowth().movingGroupIds().isEmpty());
    client
        .newConsumer("stock")
        .topics("orders")
        .start(
            _ -> {
              throw new IllegalStateException("unknown SKU");
            });

    String movedKey = findMovedKey(admin, keys);
    browser.awaitPage(
        "timeline?key=" + movedKey,
        ".timeline .card > p:last-child code",
        ids ->
            assertThat(ids).contains(blockedIdsByKey.get(movedKey), waitingIdsByKey.get(movedKey)));
    browser.awaitPage(
        "consumers/group?name=stock",
        "section:first-of-type td:nth-child(3) code",
        ids -> assertThat(ids).containsAll(blockedIdsByKey.values()));
    browser.awaitPage(
        "timers?range=1d",
        ".statistics div",
        texts -> assertThat(texts).contains("Pending 32", "Due in this range 32"));
  }

  private static String findMovedKey(AdminClient admin, List<String> keys) {
    TopicMetadata topic = admin.describeTopic("orders");
    return keys.stream()
        .filter(key -> topic.routeKey(KeyHash.hashKey(key.getBytes(UTF_8))).groupId() == 1)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void keylessTransactionHasItsCommandsAndASilentNodeIsTheFirstCause() throws Exception {
    String transactionId = producer.prepare(createMessage("")).getId();
    browser.openPage("transactions");
    browser.executeScript("document.querySelector('summary').click()");
    assertThat(browser.readTexts("tbody pre"))
        .singleElement()
        .asString()
        .containsPattern("pomelo transaction commit --server \\S+ " + transactionId);

    long pid = cluster.findPid(2).orElseThrow();
    sendSignal("STOP", pid);
    try {
      browser.openPage("overview");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(browser.readTexts(".notice strong"))
                      .startsWith("node_down in group 0:", "replica_lagging in group 0:"));
    } finally {
      sendSignal("CONT", pid);
    }
  }

  private static void sendSignal(String name, long pid) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  private static Message createMessage(String key) {
    return Message.builder("orders").key(key).build();
  }
}
