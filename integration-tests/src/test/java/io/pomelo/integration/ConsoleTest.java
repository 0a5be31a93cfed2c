package io.pomelo.integration;

import static io.pomelo.integration.StuckOrderCluster.BLOCKED_KEY;
import static io.pomelo.integration.StuckOrderCluster.MARKUP;
import static io.pomelo.integration.StuckOrderCluster.TIMEOUT;
import static io.pomelo.integration.StuckOrderCluster.TRACE_CONTEXT;
import static io.pomelo.integration.StuckOrderCluster.UNDECIDED_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the console of a healthy cluster. */
class ConsoleTest {
  private static StuckOrderCluster fixture;
  private static ConsoleBrowser browser;

  @BeforeAll
  static void startClusterAndBrowser(@TempDir Path directory) throws Exception {
    fixture = StuckOrderCluster.start(directory);
    browser = new ConsoleBrowser("healthy", "http://" + fixture.getHttpAddress(1));
  }

  @AfterAll
  static void stopClusterAndBrowser() throws IOException {
    try (StuckOrderCluster _ = fixture;
        ConsoleBrowser _ = browser) {}
  }

  @BeforeEach
  void resetViewport() {
    browser.setViewport(1280, 1000);
  }

  @AfterEach
  void assertNoBrowserErrors() {
    assertThat(browser.takeBrowserErrors()).isEmpty();
  }

  @Test
  void overviewShowsTheLeaderAndLiveCharts() throws Exception {
    browser.openPage("overview");

    assertThat(browser.readTexts("#status .badge")).containsExactly("Healthy");
    assertThat(browser.readTexts("tbody tr")).hasSize(3);
    assertThat(browser.readTexts("tbody tr td:nth-child(4)").get(fixture.cluster().awaitLeader(0)))
        .isEqualTo("leader");
    assertThat(browser.readTexts(".statistics div"))
        .contains("Open transactions 1", "Pending timers 500");

    AdminClient admin = fixture.client().newAdminClient();
    admin.createTopic("clicks");
    try (Producer producer = fixture.client().newProducer()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                producer.send(Message.builder("clicks").build());
                assertThat(browser.readTexts(".statistics").getFirst())
                    .containsPattern("Sent per second [1-9].* Acknowledgement p99 [\\d.]+ m?s");
              });
    } finally {
      admin.deleteTopic("clicks");
    }
    assertThat(browser.readTexts(".chart path[d^=M]")).hasSize(8);
  }

  @Test
  void topicsAreCountedAndFiltered() throws IOException {
    browser.openPage("topics");
    assertThat(browser.readTexts(".statistics div")).containsExactly("Topics 101", "Queues 30,000");

    browser.submitField("name", "orders");

    assertThat(browser.readTexts("tbody tr"))
        .containsExactly("orders 0 prepare never refuse automatic 3 d 20,000 2 1,004");
  }

  @Test
  void consumersShowLagAndBlockedKeys() throws IOException {
    browser.openPage("consumers");
    assertThat(browser.readTexts("tbody tr"))
        .containsExactly("stock handler failing 1 2 3", "audit no members 0 0 1,004");

    browser.openPage("consumers/group?name=stock");

    List<String> cards = browser.readTexts("section");
    assertThat(cards.get(0)).contains(BLOCKED_KEY, "unknown SKU 40417");
    assertThat(cards.get(1)).endsWith("30,000 3");
    assertThat(browser.readTexts(".columns section:last-child td:last-child"))
        .hasSize(20)
        .startsWith("2", "1", "0");
  }

  @Test
  void timelineExplainsABlockedOrder() throws IOException {
    browser.openPage("timeline?key=" + BLOCKED_KEY);

    assertThat(browser.readTexts(".timeline li"))
        .satisfiesExactly(
            created ->
                assertThat(created)
                    .contains("created", "acknowledged by stock", "pending for audit"),
            paid ->
                assertThat(paid)
                    .contains(
                        "failing in stock",
                        "unknown SKU",
                        "pomelo dead-letter add --server "
                            + fixture.cluster().getConfigs().get(1).clientAddress()
                            + " stock",
                        TRACE_CONTEXT.traceParent()),
            shipped -> assertThat(shipped).contains("shipped", "pending for stock"),
            timeout -> assertThat(timeout).contains("order-timeouts", "scheduled"));
  }

  @Test
  void openTransactionLinksToTheMessagesBehindIt() throws IOException {
    browser.openPage("transactions?show=blocking");
    assertThat(browser.readTexts("tbody tr"))
        .singleElement()
        .asString()
        .contains("checkout orders " + UNDECIDED_KEY)
        .endsWith(" 1");

    // A script cannot meet a stale element, as a lookup and a click around a refresh could.
    browser.executeScript("document.querySelector('tbody a').click()");

    assertThat(
            await()
                .atMost(TIMEOUT)
                .until(() -> browser.readTexts(".timeline .badge"), states -> !states.isEmpty()))
        .containsExactly("half", "waiting", "scheduled");
  }

  @Test
  void timersAreShownByDueTime() throws IOException {
    browser.openPage("timers");
    assertThat(browser.readTexts(".statistics div"))
        .contains("Pending 500", "Due in this range 500");
    assertThat(browser.readTexts(".chart rect")).hasSizeBetween(9, 11);
    assertThat(browser.readTexts("tbody a")).hasSize(20).startsWith("order-0", "order-1");

    browser.openPage("timers?range=1m");
    assertThat(browser.readTexts(".statistics div")).contains("Pending 500", "Due in this range 0");
  }

  @Test
  void markupInMessagesAndErrorsStaysText() throws IOException {
    browser.openPage("timeline");
    browser.submitField("key", MARKUP);
    assertThat(browser.readTexts(".timeline pre, .timeline code"))
        .contains(MARKUP, MARKUP + ": " + MARKUP, "java.lang.IllegalArgumentException: " + MARKUP);
    assertThat(browser.readTexts("main img")).isEmpty();

    browser.submitField("topic", "<img>");
    assertThat(browser.readTexts(".notice")).singleElement().asString().contains("topic '<img>'");
    assertThat(browser.takeBrowserErrors()).singleElement().asString().contains("404");
  }

  @Test
  void commandsQuoteNamesForTheShell() throws IOException {
    browser.openPage("overview");
    assertThat(
            browser.evaluateExport(
                "format.js", "formatCommand('[::1]:7400', 'dead-letter add', 'shop|stock', '0-1')"))
        .isEqualTo("pomelo dead-letter add --server '[::1]:7400' 'shop|stock' 0-1");
    assertThat(
            browser.evaluateExport(
                "format.js", "formatCommand('[::1]:7400', 'dead-letter add', '--force', '0-1')"))
        .isEqualTo("pomelo dead-letter add --server '[::1]:7400' -- --force 0-1");
  }

  @ParameterizedTest
  @CsvSource({
    "cluster config set spare-reuse=any-group, cluster config set spare-reuse=any-group --server a:1",
    "cluster promote-survivor --group 0, cluster promote-survivor --server a:1 --group 0",
    "storage discard-log, storage discard-log"
  })
  void commandOfAHealthCauseGetsTheServer(String arguments, String expectedArguments)
      throws IOException {
    browser.openPage("overview");
    assertThat(
            browser.evaluateExport(
                "format.js", "addServerOption('pomelo " + arguments + "', 'a:1')"))
        .isEqualTo("pomelo " + expectedArguments);
  }

  @Test
  void totalIsALowerBoundWhileAGroupHasNoLeader() throws IOException {
    browser.openPage("overview");
    String leader =
        "{group_id: 0, status: {broker: {role: 'leader', term: %d}}, metrics: [{metric: 'pending_timers', label_value: '', value: %d}]}";
    String nodes = leader.formatted(1, 5) + ", " + leader.formatted(2, 7);
    String call = "formatTotalCount({nodes: [%s]}, 'pending_timers')";

    assertThat(browser.evaluateExport("monitor.js", call.formatted(nodes))).isEqualTo("7");
    assertThat(
            browser.evaluateExport(
                "monitor.js", call.formatted(nodes + ", {group_id: 1, metrics: []}")))
        .isEqualTo("at least 7");
  }

  @Test
  void searchesIgnoreSurroundingSpacesAndTheCaseOfTopics() throws IOException {
    browser.openPage("topics");
    browser.submitField("name", " Orders ");
    assertThat(browser.readTexts("tbody td:first-child")).containsExactly("orders");

    browser.openPage("timeline?topic=+orders+");
    browser.submitField("key", " " + BLOCKED_KEY + " ");
    assertThat(browser.readTexts(".timeline li")).hasSize(3);

    browser.openPage("timeline?topic=orders&key=+");
    assertThat(browser.readTexts(".timeline li")).isEmpty();
  }

  @Test
  void selectionPausesThePageVisibly() throws IOException {
    browser.openPage("overview");
    assertThat(browser.readTexts("#age")).singleElement().asString().startsWith("As of ");

    browser.executeScript("getSelection().selectAllChildren(document.querySelector('tbody'))");
    await()
        .atMost(TIMEOUT)
        .until(() -> browser.readTexts("#age .info").contains("Paused while text is selected"));

    browser.executeScript("getSelection().removeAllRanges()");
    await().atMost(TIMEOUT).until(() -> browser.readTexts("#age .badge").isEmpty());
  }

  @Test
  void refreshKeepsScrollOffsetsAndFocus() throws IOException {
    browser.setViewport(660, 400);
    browser.openPage("timers");
    String stateScript =
        "return [scrollY, document.querySelector('section:last-child').scrollLeft, document.activeElement.innerText]";
    browser.executeScript(
        """
        document.querySelectorAll('tbody a')[3].focus();
        document.querySelector('section:last-child').scrollLeft = 10;
        document.querySelector('tbody').id = 'previous';
        scrollTo(0, 500);
        """);
    assertThat(browser.executeScript(stateScript)).isEqualTo(List.of(500L, 10L, "order-3"));

    await().atMost(TIMEOUT).until(() -> browser.readTexts("#previous").isEmpty());

    assertThat(browser.executeScript(stateScript)).isEqualTo(List.of(500L, 10L, "order-3"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"overview", "topics", "consumers/group?name=stock", "transactions", "timers"})
  void tablesFitAPhone(String page) throws IOException {
    browser.setViewport(375, 1400);
    browser.openPage(page + (page.contains("?") ? "&" : "?") + "phone");

    assertThat(browser.listOverflowingTexts()).isEmpty();
    assertThat(
            browser.executeScript(
                "return getComputedStyle(document.querySelector('td'), '::before').content"))
        .isEqualTo('"' + browser.readTexts("th").getFirst() + '"');
  }
}
