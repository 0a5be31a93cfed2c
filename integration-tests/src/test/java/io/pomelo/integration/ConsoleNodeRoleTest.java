package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console of nodes that serve no clients: a spare, and a standby. */
class ConsoleNodeRoleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  @AfterEach
  void stopCluster() throws IOException {
    LocalCluster.stopCluster(directory);
  }

  @Test
  void spareServesThePagesAndTheWarningsOfAHealthyCluster() throws Exception {
    LocalCluster cluster = createBuilder().spareCount(2).start();
    prepareTransaction(cluster);
    List<NodeConfig> nodes = cluster.getConfigs();
    String memberOption =
        "--server (%s|%s|%s)"
            .formatted(
                nodes.get(0).clientAddress(),
                nodes.get(1).clientAddress(),
                nodes.get(2).clientAddress());
    try (ConsoleBrowser browser =
        new ConsoleBrowser("spare", "http://" + nodes.get(3).httpAddress())) {
      browser.awaitPage("topics", "tbody a", texts -> assertThat(texts).containsExactly("orders"));
      browser.awaitPage("moves", ".statistics dd", texts -> assertThat(texts).startsWith("0"));
      browser.awaitPage(
          "timeline?key=order-1",
          ".notice pre",
          texts -> assertThat(texts).singleElement().asString().containsPattern(memberOption));

      cluster.killNode(4);

      browser.awaitPage(
          "overview",
          ".notice.warning p",
          texts ->
              assertThat(texts)
                  .anySatisfy(
                      text ->
                          assertThat(text)
                              .startsWith("spare_down: ")
                              .containsPattern("pomelo cluster remove-spare 4 " + memberOption))
                  .anyMatch(text -> text.startsWith("witness_not_separate: ")));
    }
  }

  @Test
  void standbyNamesItsRegionAndAdvisesAFailoverOnceThePrimaryIsLost() throws Exception {
    LocalCluster first = createBuilder().start();
    prepareTransaction(first);
    NodeConfig node = first.getConfigs().getFirst();
    LocalRegions regions = new LocalRegions(directory, /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(3 * ClusterLayout.PORTS_PER_NODE) - node.clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    LocalCluster second = regions.openSecondRegion();
    try (ConsoleBrowser browser = new ConsoleBrowser("standby", "http://" + node.httpAddress())) {
      awaitRegion(browser, "primary");

      regions.createAdmin().switchOver(TIMEOUT);
      regions.createAdmin().awaitCopies(TIMEOUT);

      awaitRegion(browser, "standby");
      assertThat(browser.readTexts("#regions tbody:first-of-type tr"))
          .startsWith(
              "primary " + second.getServers().replace(',', ' '),
              "standby this console " + first.getServers().replace(',', ' '));
      browser.awaitPage("topics", "tbody a", texts -> assertThat(texts).containsExactly("orders"));

      second.killNodes(second.listNodeIds());

      browser.awaitPage(
          "overview?lost",
          ".notice.error p, #regions tr",
          texts ->
              assertThat(texts)
                  .anyMatch(
                      text ->
                          text.contains(
                              "pomelo cluster standby failover --server " + node.clientAddress()))
                  .anyMatch(text -> text.matches("0 – 3/3 – – \\d{4}-.*"))
                  .noneMatch(text -> text.contains("promote-survivor")));
      browser.awaitPage(
          "topics?lost",
          ".notice",
          texts -> assertThat(texts).singleElement().asString().contains("group 0"));
    }
  }

  private LocalClusterBuilder createBuilder() {
    return LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(256L << 20);
  }

  private static void prepareTransaction(LocalCluster cluster) {
    try (PomeloClient client =
        PomeloClient.builder().servers(cluster.getServers()).requestTimeout(TIMEOUT).build()) {
      client.newAdminClient().createTopic("orders");
      client
          .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)
          .prepare(Message.builder("orders").key("order-1").build());
    }
  }

  private static void awaitRegion(ConsoleBrowser browser, String role) {
    browser.awaitPage(
        "overview?" + role,
        "#status",
        texts -> assertThat(texts.getFirst()).contains("node 0 of the " + role + " region"));
  }
}
