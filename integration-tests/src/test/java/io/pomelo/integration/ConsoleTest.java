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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** Drives the console in headless Chromium. Screenshots and load times go to target/console. */
class ConsoleTest {
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "console");
  private static final List<String> loadTimes = new ArrayList<>();

  private static StuckOrderCluster fixture;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser(@TempDir Path directory) throws Exception {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Programs.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1280,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Programs.findProgram("chromedriver").toFile())
                .build(),
            options);
    Files.createDirectories(OUTPUT_DIRECTORY);
    fixture = StuckOrderCluster.start(directory);
  }

  @AfterAll
  static void stopClusterAndBrowser() throws IOException {
    try (StuckOrderCluster _ = fixture) {
      if (browser != null) {
        browser.quit();
        Files.write(OUTPUT_DIRECTORY.resolve("load-times.txt"), loadTimes);
      }
    }
  }

  @AfterEach
  void assertNoBrowserErrors() {
    assertThat(takeBrowserErrors()).isEmpty();
  }

  @Test
  void overviewShowsTheLeaderAndLiveCharts() throws Exception {
    openPage("overview");

    assertThat(readTexts("#status .badge")).containsExactly("Healthy");
    assertThat(readTexts("tbody tr")).hasSize(3);
    assertThat(readTexts("tbody tr td:nth-child(3)").get(fixture.cluster().awaitLeader(0)))
        .isEqualTo("leader");
    assertThat(readTexts(".statistics div")).contains("Open transactions 1", "Pending timers 500");

    AdminClient admin = fixture.client().newAdminClient();
    admin.createTopic("clicks");
    try (Producer producer = fixture.client().newProducer()) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                producer.send(Message.builder("clicks").build());
                assertThat(readTexts(".statistics").getFirst())
                    .containsPattern("Sent per second [1-9].* Acknowledgement p99 [\\d.]+ m?s");
              });
    } finally {
      admin.deleteTopic("clicks");
    }
    assertThat(readTexts(".chart path[d^=M]")).hasSize(8);
  }

  @Test
  void topicsAreCountedAndFiltered() throws IOException {
    openPage("topics");
    assertThat(readTexts(".statistics div")).containsExactly("Topics 101", "Queues 30,000");

    submitField("name", "orders");

    assertThat(readTexts("tbody tr"))
        .containsExactly("orders 0 refuse automatic 3 d 20,000 2 1,004");
  }

  @Test
  void consumersShowLagAndBlockedKeys() throws IOException {
    openPage("consumers");
    assertThat(readTexts("tbody tr"))
        .containsExactly("stock handler failing 1 2 3", "audit no members 0 0 1,004");

    openPage("consumers/group?name=stock");

    List<String> cards = readTexts("section");
    assertThat(cards.get(0)).contains(BLOCKED_KEY, "unknown SKU 40417");
    assertThat(cards.get(1)).endsWith("30,000 3");
    assertThat(readTexts(".columns section:last-child td:last-child"))
        .hasSize(20)
        .startsWith("2", "1", "0");
  }

  @Test
  void timelineExplainsABlockedOrder() throws IOException {
    openPage("timeline?key=" + BLOCKED_KEY);

    assertThat(readTexts(".timeline li"))
        .satisfiesExactly(
            created ->
                assertThat(created)
                    .contains("created", "acknowledged by stock", "pending for audit"),
            paid ->
                assertThat(paid)
                    .contains(
                        "failing in stock",
                        "unknown SKU",
                        "pomelo dead-letter add stock",
                        TRACE_CONTEXT.traceParent()),
            shipped -> assertThat(shipped).contains("shipped", "pending for stock"),
            timeout -> assertThat(timeout).contains("order-timeouts", "scheduled"));
  }

  @Test
  void openTransactionLinksToTheMessagesBehindIt() throws IOException {
    openPage("transactions?show=blocking");
    assertThat(readTexts("tbody tr"))
        .singleElement()
        .asString()
        .contains("checkout orders " + UNDECIDED_KEY)
        .endsWith(" 1");

    // A script cannot meet a stale element, as a lookup and a click around a refresh could.
    browser.executeScript("document.querySelector('tbody a').click()");

    assertThat(
            await()
                .atMost(TIMEOUT)
                .until(() -> readTexts(".timeline .badge"), states -> !states.isEmpty()))
        .containsExactly("half", "waiting", "scheduled");
  }

  @Test
  void timersAreShownByDueTime() throws IOException {
    openPage("timers");
    assertThat(readTexts(".statistics div")).contains("Pending 500", "Due in this range 500");
    assertThat(readTexts(".chart rect")).hasSizeBetween(9, 11);
    assertThat(readTexts("tbody a")).hasSize(20).startsWith("order-0", "order-1");

    openPage("timers?range=1m");
    assertThat(readTexts(".statistics div")).contains("Pending 500", "Due in this range 0");
  }

  @Test
  void markupInMessagesAndErrorsStaysText() throws IOException {
    openPage("timeline");
    submitField("key", MARKUP);
    assertThat(readTexts(".timeline pre, .timeline code"))
        .contains(MARKUP, MARKUP + ": " + MARKUP, "java.lang.IllegalArgumentException: " + MARKUP);
    assertThat(readTexts("main img")).isEmpty();

    submitField("topic", "<img>");
    assertThat(readTexts(".notice")).singleElement().asString().contains("topic '<img>'");
    assertThat(takeBrowserErrors()).singleElement().asString().contains("404");
  }

  @Test
  void commandsQuoteNamesForTheShell() throws IOException {
    openPage("overview");
    assertThat(evaluateExport("format.js", "formatCommand('dead-letter add', 'shop|stock', '0-1')"))
        .isEqualTo("pomelo dead-letter add 'shop|stock' 0-1");
    assertThat(evaluateExport("format.js", "formatCommand('dead-letter add', '--force', '0-1')"))
        .isEqualTo("pomelo dead-letter add -- --force 0-1");
  }

  @Test
  void totalIsALowerBoundWhileAGroupHasNoLeader() throws IOException {
    openPage("overview");
    String leader =
        "{group_id: 0, status: {broker: {role: 'leader', term: %d}}, metrics: [{metric: 'pending_timers', label_value: '', value: %d}]}";
    String nodes = leader.formatted(1, 5) + ", " + leader.formatted(2, 7);
    String call = "formatTotalCount({nodes: [%s]}, 'pending_timers')";

    assertThat(evaluateExport("monitor.js", call.formatted(nodes))).isEqualTo("7");
    assertThat(evaluateExport("monitor.js", call.formatted(nodes + ", {group_id: 1, metrics: []}")))
        .isEqualTo("at least 7");
  }

  private static Object evaluateExport(String module, String call) {
    return browser.executeAsyncScript(
        "import('./%s').then(module => arguments[0](module.%s))".formatted(module, call));
  }

  /** Loads the page anew, with all of its files, and waits for its data. */
  private static void openPage(String page) throws IOException {
    browser.get("about:blank");
    browser.get("http://" + fixture.getHttpAddress(1) + "/#" + page);
    loadTimes.add(awaitContent() + " ms " + page);
    Files.write(
        OUTPUT_DIRECTORY.resolve(page.replaceAll("\\W", "-") + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }

  private static void submitField(String name, String text) {
    browser.findElement(By.name(name)).sendKeys(text, Keys.ENTER);
    awaitContent();
  }

  /** Returns the milliseconds since the start of the navigation. */
  private static long awaitContent() {
    return (Long)
        browser.executeAsyncScript(
            """
            const checkContent = () => document.querySelector('[aria-busy=false]')
                ? arguments[0](Math.round(performance.now()))
                : requestAnimationFrame(checkContent);
            checkContent();
            """);
  }

  /** Reads all matches in one script, so that no refresh happens in between. */
  private static List<String> readTexts(String selector) {
    Object texts =
        browser.executeScript(
            "return Array.from(document.querySelectorAll(arguments[0]), element => element.innerText ?? '')",
            selector);
    return ((List<?>) texts)
        .stream().map(text -> text.toString().strip().replaceAll("\\s+", " ")).toList();
  }

  private static List<String> takeBrowserErrors() {
    return browser.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(entry -> entry.getMessage())
        .toList();
  }
}
