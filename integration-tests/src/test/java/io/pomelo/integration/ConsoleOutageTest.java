package io.pomelo.integration;

import static io.pomelo.integration.StuckOrderCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console of a secured cluster in which one of two groups loses its majority. */
class ConsoleOutageTest {
  @Test
  void pagesShowTheReachableGroupAndNameTheOther(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .groupCount(2)
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .secure()
            .start()) {
      Credentials credentials = Credentials.readFile(directory.resolve("admin.credentials"));
      List<String> keysByGroupId = sendOrders(cluster, credentials);
      String reachableKey = keysByGroupId.get(1);
      String origin =
          "https://%s:%s@%s"
              .formatted(
                  credentials.getName(),
                  credentials.getSecret().value(),
                  cluster.getConfigs().get(5).httpAddress());
      try (ConsoleBrowser browser = new ConsoleBrowser("outage", origin)) {
        browser.openPage("transactions");
        assertThat(browser.readTexts("tbody a")).hasSameElementsAs(keysByGroupId);
        assertThat(browser.readTexts(".notice")).isEmpty();

        // A surviving leader would answer until it notices the loss of its majority.
        int leaderId = cluster.awaitLeader(0);
        cluster.killNodes(List.of(leaderId, leaderId == 0 ? 1 : 0));

        assertPartialPage(browser, "topics", "tbody td:first-child", "orders");
        assertThat(browser.readTexts("tbody td:last-child")).containsExactly("at least 1");
        assertPartialPage(
            browser,
            "consumers",
            "tbody tr",
            "stock no members found at least 0 at least 0 at least 1");
        assertPartialPage(
            browser,
            "consumers/group?name=stock",
            ".statistics dd",
            "stock",
            "at least 1",
            "at least 0");
        assertPartialPage(
            browser,
            "timeline?key=" + keysByGroupId.get(0),
            ".content > p",
            "No message found in the reachable groups.");
        assertPartialPage(
            browser,
            "timeline?key=" + reachableKey,
            ".timeline strong + .badge",
            "visible",
            "half",
            "scheduled");
        assertThat(browser.readTexts(".timeline .notice"))
            .singleElement()
            .asString()
            .contains(
                "commit --server " + cluster.getConfigs().get(5).clientAddress(),
                "POMELO_CREDENTIALS");
        assertPartialPage(browser, "timers", "tbody a", reachableKey);
        assertThat(browser.readTexts(".statistics div")).contains("Due in this range at least 1");
        assertPartialPage(browser, "transactions", "tbody a", reachableKey);
        assertThat(browser.takeBrowserErrors()).isEmpty();

        cluster.killNode(5);

        await().atMost(TIMEOUT).until(() -> !browser.readTexts(".notice.error").isEmpty());
        assertThat(browser.readTexts("#age .badge"))
            .singleElement()
            .asString()
            .startsWith("Stale for ");
        assertThat(browser.readTexts("tbody a")).containsExactly(reachableKey);
        browser.saveScreenshot("stale");
      }
      cluster.killNodes(cluster.listNodeIds());
    }
  }

  private static void assertPartialPage(
      ConsoleBrowser browser, String page, String selector, String... expectedTexts)
      throws Exception {
    browser.openPage(page);
    assertThat(browser.readTexts(".content > .notice"))
        .as(page)
        .singleElement()
        .asString()
        .startsWith("Incomplete: no leader is reachable in group 0.");
    assertThat(browser.readTexts(selector)).as(page).containsExactly(expectedTexts);
  }

  /** Stores a message, a timer and an open transaction for one key of each group. */
  private static List<String> sendOrders(LocalCluster cluster, Credentials credentials) {
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(cluster.getServers())
            .credentials(credentials)
            .requestTimeout(TIMEOUT)
            .build()) {
      TopicMetadata topic = client.newAdminClient().createTopic("orders", 4);
      client.newConsumer("stock").topics(List.of("orders")).start(_ -> {}).close();
      List<String> keys = List.of(findKey(topic, 0), findKey(topic, 1));
      Producer producer = client.newProducer();
      for (String key : keys) {
        producer.send(Message.builder("orders").key(key).build());
        producer.send(Message.builder("orders").key(key).delay(Duration.ofMinutes(30)).build());
        client
            .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)
            .prepare(Message.builder("orders").key(key).build());
      }
      return keys;
    }
  }

  private static String findKey(TopicMetadata topic, int groupId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "order-" + index)
        .filter(
            key ->
                topic.listQueues().stream()
                    .anyMatch(
                        queue ->
                            queue.groupId() == groupId
                                && queue
                                    .hashRange()
                                    .contains(
                                        KeyHash.getRoutingHash(
                                            KeyHash.hashKey(
                                                key.getBytes(StandardCharsets.UTF_8))))))
        .findFirst()
        .orElseThrow();
  }
}
