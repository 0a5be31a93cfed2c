package io.pomelo.integration;

import static io.pomelo.integration.StuckOrderCluster.TIMEOUT;
import static io.pomelo.integration.StuckOrderCluster.TIMER_COUNT;
import static io.pomelo.integration.StuckOrderCluster.VISIBLE_MESSAGE_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.Programs;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the HTTP port of real nodes, and the files in monitoring/ against their metrics. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringTest {
  private static final Path MONITORING_DIRECTORY = Path.of("..", "monitoring");
  private static final Path DOCS_DIRECTORY = Path.of("..", "docs", "operators");

  private static StuckOrderCluster fixture;

  private record Response(int status, String headers, String body) {}

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = StuckOrderCluster.start(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }

  @Test
  void metricsMatchTheTraffic() throws IOException {
    String metrics = scrapeNodes();

    int sentCount = VISIBLE_MESSAGE_COUNT + TIMER_COUNT + 2;
    assertThat(sumSeries(metrics, "pomelo_sent_messages_total{")).isEqualTo(sentCount);
    assertThat(sumSeries(metrics, "pomelo_acknowledgement_latency_seconds_count{"))
        .isEqualTo(sentCount);
    assertThat(sumSeries(metrics, "pomelo_acknowledgement_latency_seconds_sum{") / sentCount)
        .isStrictlyBetween(0.0, (double) TIMEOUT.toSeconds());
    assertThat(sumSeries(metrics, "pomelo_fsync_latency_seconds_sum{")).isPositive();
    assertThat(sumSeries(metrics, "pomelo_delivered_messages_total{"))
        .isGreaterThanOrEqualTo(VISIBLE_MESSAGE_COUNT);
    assertThat(sumSeries(metrics, "pomelo_consumer_lag_messages{consumer_group=\"audit\""))
        .isEqualTo(VISIBLE_MESSAGE_COUNT);
    assertThat(sumSeries(metrics, "pomelo_consumer_blocked_keys{consumer_group=\"stock\""))
        .isEqualTo(2);
    assertThat(sumSeries(metrics, "pomelo_consumer_members{")).isEqualTo(1);
    assertThat(sumSeries(metrics, "pomelo_open_transactions{")).isEqualTo(1);
    assertThat(sumSeries(metrics, "pomelo_oldest_transaction_age_seconds{"))
        .isStrictlyBetween(0.0, 600.0);
    assertThat(sumSeries(metrics, "pomelo_pending_timers{")).isEqualTo(TIMER_COUNT);
    assertThat(sumSeries(metrics, "pomelo_timer_lateness_seconds{")).isZero();
    assertThat(sumSeries(metrics, "pomelo_replica_is_leader{")).isEqualTo(1);
    assertThat(sumSeries(metrics, "pomelo_disk_used_bytes{"))
        .isStrictlyBetween(0.0, sumSeries(metrics, "pomelo_disk_capacity_bytes{"));
    for (String stage : List.of("admission", "batching", "write", "replication", "apply")) {
      assertThat(metrics.lines().filter(line -> line.contains("stage=\"" + stage + "\"}")).toList())
          .as(stage)
          .anyMatch(line -> line.matches(".*_count.* [1-9].*"));
    }
    assertThat(metrics).containsPattern("pomelo_written_bytes_total.*kind=\"log\".* [1-9]");
    assertThat(metrics.lines().filter(line -> !line.startsWith("#"))).hasSizeLessThan(3 * 400);
  }

  @Test
  void rulesDashboardAndDocsNameOnlyExportedMetrics() throws IOException {
    String metrics = scrapeNodes();
    // Only a cluster with a standby region exports these, which StandbyCommandTest checks.
    List<String> standbyNames =
        List.of(
            "pomelo_region_epoch",
            "pomelo_node_is_standby",
            "pomelo_standby_lag_seconds",
            "pomelo_standby_lag_bytes");
    List<String> families = new ArrayList<>(standbyNames);
    families.addAll(findMatches("(?<=# TYPE )pomelo_\\w+", metrics));
    List<String> seriesNames = new ArrayList<>(standbyNames);
    seriesNames.addAll(findMatches("(?m)^\\w+", metrics));
    String namePattern = "\\b(pomelo|jvm|process)_\\w+";

    for (String file : List.of("alerts.yaml", "grafana-dashboard.json")) {
      assertThat(findMatches(namePattern, Files.readString(MONITORING_DIRECTORY.resolve(file))))
          .as(file)
          .isNotEmpty()
          .isSubsetOf(seriesNames);
    }
    assertThat(families)
        .hasSameElementsAs(Arrays.stream(Metric.values()).map(Metric::getName).toList());
    assertThat(
            findMatches("pomelo_\\w+", Files.readString(DOCS_DIRECTORY.resolve("monitoring.md"))))
        .hasSameElementsAs(families);
    assertThat(findMatches(namePattern, Files.readString(DOCS_DIRECTORY.resolve("runbooks.md"))))
        .isSubsetOf(families);
  }

  @Test
  void everyAlertHasARunbookAndAUnitTest() throws IOException {
    List<String> alerts =
        findMatches(
            "(?<=alert: )\\w+", Files.readString(MONITORING_DIRECTORY.resolve("alerts.yaml")));

    assertThat(findMatches("(?<=## )\\w+", Files.readString(DOCS_DIRECTORY.resolve("runbooks.md"))))
        .isNotEmpty()
        .isEqualTo(alerts);
    assertThat(
            findMatches(
                "(?<=alertname: )\\w+",
                Files.readString(MONITORING_DIRECTORY.resolve("alerts-test.yaml"))))
        .hasSameElementsAs(alerts);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"check rules alerts.yaml", "test rules alerts-test.yaml", "check metrics"})
  void promtoolSucceeds(String arguments, @TempDir Path directory) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
    command.addFirst(Programs.findProgram("promtool").toString());
    Path metricsFile =
        Files.writeString(
            directory.resolve("metrics"),
            fetchPath(fixture.cluster().awaitLeader(0), "/metrics").body());

    Process promtool =
        new ProcessBuilder(command)
            .directory(MONITORING_DIRECTORY.toFile())
            .redirectInput(metricsFile.toFile())
            .redirectErrorStream(true)
            .start();

    String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
    assertThat(promtool.waitFor()).as(output).isZero();
  }

  @Test
  void clusterStatusListsTheHttpAddresses() {
    assertThat(fixture.cluster().getNodeStates())
        .allSatisfy(
            node ->
                assertThat(HostPort.parse(node.httpAddress()).port())
                    .isEqualTo(HostPort.parse(node.address()).port() + 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          GET /healthz                       | Host: LOCALHOST:9000          | 200 | live
          GET /healthz                       | Host: [::1]:9000              | 200 | live
          GET /                              | Host: shop.example            | 403 | 'shop.example'
          GET /metrics                       | Host: 127.0.0.1.shop.example  | 403 | Host header
          GET /metrics                       | Accept: */*                   | 403 | Host header
          POST /api/topics                   | Host: localhost               | 405 | GET or HEAD
          GET /../ConsoleFiles.class         | Host: localhost               | 404 | does not exist
          GET /pages/%2e%2e/main.js          | Host: localhost               | 404 | does not exist
          GET /%zz                           | Host: localhost               | 400 | malformed request
          GET /                              | no header name                | 400 | malformed request
          GET /api/orders                    | Host: localhost               | 404 | query 'orders'
          GET /api/timeline                  | Host: localhost               | 400 | 'key' is required
          GET /api/timer-counts?range=soon   | Host: localhost               | 400 | parameter 'range'
          GET /api/timer-counts?range=400d   | Host: localhost               | 400 | from 1s to 366d
          GET /api/consumer-group            | Host: localhost               | 400 | consumer group
          GET /api/consumer-group?name=sales | Host: localhost               | 404 | 'sales' does not exist
          """)
  void requestGetsItsStatusAndCause(String request, String header, int status, String cause)
      throws IOException {
    Response response = sendRequest(0, request + " HTTP/1.1\r\n" + header);

    assertThat(response.body()).contains(cause);
    assertThat(response.status()).isEqualTo(status);
    assertThat(response.headers())
        .contains("content-security-policy: default-src 'none'", "nosniff");
  }

  @Test
  void anotherSiteMayLinkToTheConsoleButNotQueryIt() throws IOException {
    String suffix = " HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Site: cross-site";

    assertThat(sendRequest(0, "GET /" + suffix).status()).isEqualTo(200);
    assertThat(sendRequest(0, "GET /api/topics" + suffix).status()).isEqualTo(403);
  }

  @Test
  void idleConnectionsBeyondTheLimitAreClosedAndDoNotFailAProbe() throws IOException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 256) {
        sockets.add(openSocket(0));
      }

      assertThat(fetchPath(0, "/healthz").status()).isEqualTo(200);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String suffix = " HTTP/1.1\r\nHost: localhost";

    Response first = sendRequest(0, "GET /api/topics" + suffix + "\r\n\r\nGET /healthz" + suffix);

    assertThat(first.body()).startsWith("{").contains("}HTTP/1.1 200 OK").endsWith("live\n");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void firedTimersAreCounted() {
    fixture
        .client()
        .newProducer()
        .send(Message.builder("orders").delay(Duration.ofMillis(1)).build());

    await()
        .atMost(TIMEOUT)
        .until(() -> sumSeries(scrapeNodes(), "pomelo_fired_timers_total{") == 1);
  }

  @Test
  @Order(Order.DEFAULT + 2)
  void refusalsAreCountedByReason() throws IOException {
    fixture
        .client()
        .newAdminClient()
        .alterTopic("orders", new TopicSettings(null, null, null, 1L, null, null));
    Producer producer = fixture.client().newProducer();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> producer.send(Message.builder("orders").build()))
                    .isInstanceOf(SendRefusedException.class));

    assertThat(scrapeNodes())
        .containsPattern("pomelo_refused_messages_total.*backlog_quota_exceeded\"} 1\\.0");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void probesFollowTheLossOfOneNodeAndThenOfTheMajority() throws IOException {
    fixture.client().newAdminClient().deleteTopic("orders");
    fixture.client().close();
    awaitResponse("/health", 200, "\"healthy\":true");

    fixture.cluster().killNode(2);
    awaitResponse("/health", 503, "\"cause\":\"node_down\"");
    awaitResponse("/readyz", 200, "ready");

    fixture.cluster().killNode(1);
    awaitResponse("/readyz", 503, "knows no leader");
    awaitResponse("/healthz", 200, "live");
    awaitResponse("/metrics", 200, "pomelo_node_ready{group_id=\"0\",node_id=\"0\"} 0.0");
    awaitResponse("/api/overview", 200, "\"cause\":\"no_leader\"");
  }

  private static void awaitResponse(String path, int status, String text) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> fetchPath(0, path),
            response -> response.status() == status && response.body().contains(text));
  }

  private static String scrapeNodes() throws IOException {
    return fetchPath(0, "/metrics").body()
        + fetchPath(1, "/metrics").body()
        + fetchPath(2, "/metrics").body();
  }

  private static double sumSeries(String metrics, String prefix) {
    return metrics
        .lines()
        .filter(line -> line.startsWith(prefix))
        .map(line -> Double.valueOf(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum)
        .orElseThrow(
            () -> new AssertionError("no series starts with " + prefix + " in\n" + metrics));
  }

  private static List<String> findMatches(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(MatchResult::group).toList();
  }

  private static Response fetchPath(int nodeId, String path) throws IOException {
    return sendRequest(nodeId, "GET " + path + " HTTP/1.1\r\nHost: localhost");
  }

  private static Socket openSocket(int nodeId) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.connect(fixture.getHttpAddress(nodeId).resolveAddress());
    return socket;
  }

  /** Uses a socket, because HTTP clients refuse to send malformed requests. */
  private static Response sendRequest(int nodeId, String head) throws IOException {
    try (Socket socket = openSocket(nodeId)) {
      socket.getOutputStream().write((head + "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("\r\n\r\n", 2);
      return new Response(Integer.parseInt(parts[0].split(" ", 3)[1]), parts[0], parts[1]);
    }
  }
}
