package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Drives the console on data that a sum, a maximum or a form could misrepresent. */
class ConsoleAccuracyTest {
  private static LocalCluster cluster;
  private static PomeloClient client;
  private static ConsoleBrowser browser;

  @BeforeAll
  static void startClusterAndBrowser(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(512L << 20).start();
    client =
        PomeloClient.builder()
            .servers(cluster.getServers())
            .requestTimeout(Duration.ofMinutes(1))
            .build();
    client.newAdminClient().createTopic("orders");
    client.newAdminClient().createTopic("payments");
    browser = new ConsoleBrowser("accuracy", "http://" + cluster.getConfigs().get(0).httpAddress());
  }

  @AfterAll
  static void stopClusterAndBrowser() throws IOException {
    try (LocalCluster _ = cluster;
        PomeloClient _ = client;
        ConsoleBrowser _ = browser) {}
  }

  @Test
  void intervalThatSpansTheEndOfTheRangeGivesTwoBounds() throws IOException {
    browser.openPage("timers");
    assertThat(browser.readTexts(".statistics div")).contains("Due in this range 0");

    // Whether a real interval spans the end depends on the time of day.
    browser.executeScript(
        """
        const fetchOriginal = window.fetch;
        window.fetch = async (url, options) => {
          const response = await fetchOriginal(url, options);
          if (!String(url).includes('timer-counts')) {
            return response;
          }
          const result = await response.json();
          result.counts = [
            {start_ms: result.from_ms, end_ms: result.from_ms + 60000, count: 38},
            {start_ms: result.to_ms - 500000, end_ms: result.to_ms + 500000, count: 500},
          ];
          return Response.json(result);
        };
        document.querySelector('form').requestSubmit();
        """);
    browser.awaitContent();

    assertThat(browser.readTexts(".statistics div")).contains("Due in this range 38 to 538");
  }

  @Test
  void listCountsTheMembersOfAllTopicsOfAGroup() throws IOException {
    client.newConsumer("audit").topics("orders").start(_ -> {});
    client.newConsumer("audit").topics("payments").start(_ -> {});

    browser.openPage("consumers");

    assertThat(browser.readTexts("tbody td:nth-child(3)")).containsExactly("2");
  }

  @Test
  void repeatedSearchKeepsTheLineBreakOfALinkedKey() throws IOException {
    client.newProducer().send(Message.builder("orders").key("order\n1").build());
    browser.openPage("timeline?key=order%0A1");

    browser.submitField("topic", "orders");

    assertThat(browser.readTexts(".timeline li")).hasSize(1);
  }

  @Test
  void textKeepsItsSpacesAndShowsControlCharacters() throws IOException {
    String key = " order  2\u202egnp.exe\u0007";
    Producer producer = client.newProducer();
    producer.send(
        Message.builder("payments")
            .key(key)
            .delay(Duration.ofDays(2))
            .body(key.substring(0, 10))
            .build());
    producer.send(Message.builder("payments").key(key).body(new byte[] {0, 1, 65}).build());

    browser.openPage("timers");
    assertThat(browser.executeScript("return document.querySelector('tbody a').innerText"))
        .isEqualTo(" order  2U+202Egnp.exeU+0007");

    browser.openPage("timeline?key=" + URLEncoder.encode(key, UTF_8));
    assertThat(browser.readTexts(".timeline pre"))
        .containsExactlyInAnyOrder("order 2U+202E", "hex 00 01 41");
  }

  @Test
  void longNamesWrapOnAPhone() throws IOException {
    String name = "w".repeat(100);
    client.newAdminClient().createTopic(name);
    client.newConsumer(name).topics(name).start(_ -> {}).close();
    client.newProducer().send(Message.builder(name).key(name).build());
    browser.setViewport(390, 1000);
    try {
      for (String page : List.of("topics/topic?name=", "consumers/group?name=", "timeline?key=")) {
        browser.openPage(page + name);

        assertThat(browser.readTexts("main")).singleElement().asString().contains(name);
        assertThat(browser.listOverflowingTexts()).as(page).isEmpty();
      }
    } finally {
      browser.setViewport(1280, 1000);
      client.newAdminClient().getConsumerGroups().deleteSubscription(name, name);
    }
  }
}
