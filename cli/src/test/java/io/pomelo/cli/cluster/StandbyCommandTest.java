package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.cli.CommandResult;
import io.pomelo.client.Credentials;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.backup.BackupDirectory;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the standby commands on two regions of real processes. */
class StandbyCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;

  private LocalRegions regions;

  private void startRegions(LocalClusterBuilder builder) throws Exception {
    LocalCluster first = builder.memoryBudget(256L << 20).diskBudget(256L << 20).start();
    regions = new LocalRegions(getClusterDirectory(), /* detached= */ false);
    runStandby("switchover").assertError(1, "the cluster has no standby");
    regions.addStandby(
        FreePorts.findBasePort(6 * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  @AfterEach
  void stopRegions() throws IOException {
    LocalCluster.stopCluster(getClusterDirectory());
  }

  @Test
  void securedClusterSwitchesOverAndBackWithAnAddedGroup() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()).secure());
    runStandby("failover", "--force").assertError(1, "switchover' loses nothing");
    runStandby("rejoin", "--force").assertError(1, "no region is fenced");
    List<String> bodies = new CopyOnWriteArrayList<>();
    // The client knows only the first region, which names the primary when it is the standby.
    try (PomeloClient client =
        PomeloClient.builder()
            .servers(regions.openFirstRegion().getServers().split(","))
            .credentials(Credentials.readFile(getClusterDirectory().resolve("admin.credentials")))
            .build()) {
      client.newAdminClient().createTopic("orders", 2);
      Producer producer = client.newProducer();
      var _ =
          client
              .newConsumer("stock")
              .topics("orders")
              .start(message -> bodies.add(message.getBodyAsString()));
      producer.send(createMessage("created"));

      assertThat(runStandby("switchover").parseJson().get("epoch").asInt()).isEqualTo(1);
      producer.send(createMessage("paid"));
      assertThat(runCluster("status").parseJson().get("nodes").valueStream().limit(3))
          .allMatch(node -> node.get("role").asString().equals("standby"));
      runCluster("add-group").assertError(1, "are the standby; pass --directory");

      regions.openSecondRegion().addGroups(1);
      runStandby("switchover").assertError(1, "group 1 has no standby nodes");
      assertThat(runCluster("health").output()).contains("standby_unavailable", "group 1 has no");
      regions.addStandby(0);
      regions.createAdmin().awaitCopies(TIMEOUT);
      runCluster("rebalance").parseJson();
      runCluster("health", "--wait", "1m").parseJson();

      assertThat(runStandby("switchover").parseJson().get("groups")).hasSize(3);
      producer.send(createMessage("shipped"));
      await().atMost(TIMEOUT).until(() -> bodies.contains("shipped"));
      assertThat(bodies.stream().distinct()).containsExactly("created", "paid", "shipped");
    }

    assertThat(runStandby("remove", "--force").parseJson().get("state").asString())
        .isEqualTo("none");
    regions.openSecondRegion().close();
    runCluster("health", "--wait", "1m").parseJson();
  }

  @Test
  void rejoinDeliversWhatTheOldPrimaryAcknowledgedAndDidNotShip() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(scrapeLeader())
                    .contains(
                        "\npomelo_region_epoch{",
                        "\npomelo_node_is_standby{",
                        "\npomelo_standby_lag_seconds{",
                        "\npomelo_standby_lag_bytes{"));
    LocalCluster first = regions.openFirstRegion();
    LocalCluster second = regions.openSecondRegion();
    String conflictId;
    String openId;
    String sharedTimer;
    try (PomeloClient client = openClient()) {
      client.newAdminClient().createTopic("orders", 1);
      Producer producer = client.newProducer();
      TransactionProducer checkout =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      producer.send(createMessage("shipped"));
      Transaction conflict = checkout.prepare(createMessage("conflict", "conflict"));
      Transaction shared = checkout.prepare(createMessage("shared", "committed after the fork"));
      sharedTimer =
          producer.send(createTimer("cancelled after the fork")).getTimerHandle().orElseThrow();
      awaitShipping();

      second.killNodes(second.listNodeIds());
      producer.send(createMessage("unshipped"));
      producer.send(createTimer("unshipped timer"));
      producer.cancelTimer(sharedTimer);
      conflict.commit();
      shared.commit();
      conflictId = conflict.getId();
      openId = checkout.prepare(createMessage("open", "open")).getId();
      first.killNodes(first.listNodeIds());
    }
    second.restartNodes(second.listNodeIds());

    assertThat(runStandby("failover", "--dry-run").parseJson().get("groups").valueStream())
        .hasSize(2)
        .allMatch(
            group ->
                Instant.parse(group.get("data_until").asString())
                    .isAfter(Instant.now().minus(TIMEOUT.multipliedBy(5))));
    assertThat(runStandby("failover", "--force").parseJson().get("state").asString())
        .isEqualTo("fenced");

    try (PomeloClient client = openClient()) {
      client.newProducer().send(createMessage("after the failover"));
      client.newAdminClient().rollbackTransaction(conflictId);
      regions.startNodes();
      runStandby("switchover").assertError(1, "is fenced");
      runStandby("rejoin", "--force").assertError(1, openId + " needs exactly one of");
      String fencedServers = regions.openFirstRegion().getServers();
      assertThat(
              CommandResult.runOnServers(fencedServers, "cluster standby rejoin --dry-run")
                  .parseJson()
                  .toString())
          .contains(openId);

      JsonNode result =
          runStandby(
                  "rejoin",
                  "--force",
                  "--commit",
                  openId,
                  "--timer-handles",
                  directory.resolve("handles"))
              .parseJson();

      assertThat(result.get("message_count").asInt()).isEqualTo(2);
      assertThat(result.get("timer_count").asInt()).isEqualTo(1);
      assertThat(result.get("reordered_keys").findValuesAsString("key"))
          .containsExactly("order", "open");
      assertThat(result.get("conflicts").findValuesAsString("id")).containsExactly(conflictId);
      assertThat(result.get("unchecked_group_ids")).isEmpty();
      runCluster("health", "--wait", "1m").parseJson();
      runStandby("switchover").parseJson();
    }
    String servers = first.getServers();
    assertThat(CommandResult.runOnServers(servers, "consume orders --count 5").output().lines())
        .map(line -> JsonMapper.shared().readTree(line).get("body").asString())
        .containsExactly(
            "shipped", "after the failover", "committed after the fork", "unshipped", "open");
    JsonNode timers = CommandResult.runOnServers(servers, "timer list").parseJson();
    assertThat(timers.findValuesAsString("timer_handle"))
        .containsExactly(
            sharedTimer, Files.readString(directory.resolve("handles")).strip().split("\t", -1)[1]);
    assertThat(timers.findValuesAsString("state")).containsExactly("cancelled", "scheduled");
    assertThat(first.getDataDirectory(0).resolve("broker.discarded-1")).isDirectory();
  }

  @Test
  void failoverGivesUpAGroupWithoutStandbyNodesUntilItsRegionRejoins() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()).groupCount(2));
    LocalCluster first = regions.openFirstRegion();
    runStandby("remove", "--force").parseJson();
    List<String> standbyAddresses = List.of(regions.openSecondRegion().getServers().split(","));
    runStandby("add", "--nodes", String.join(",", standbyAddresses.subList(0, 2)))
        .assertError(1, "group 0 has 2 nodes in the standby region; expected 3");
    runStandby("add", "--nodes", String.join(",", standbyAddresses.subList(0, 3))).parseJson();
    List<String> topics = List.of("first", "second", "third", "fourth");
    try (PomeloClient client = openClient()) {
      Producer producer = client.newProducer();
      for (String topic : topics) {
        client.newAdminClient().createTopic(topic, 1);
        producer.send(Message.builder(topic).key("order").body(topic).build());
      }
      assertThat(client.newAdminClient().listTopics())
          .anyMatch(topic -> !topic.listRanges(1).isEmpty());
      awaitShipping();
    }
    first.killNodes(first.listNodeIds());

    CommandResult failover = runStandby("failover", "--force");
    failover.parseJson();
    assertThat(failover.errorOutput()).contains("Group 1 has no copy there");
    regions.startNodes();
    runStandby("rejoin", "--force", "--timer-handles", directory.resolve("handles")).parseJson();

    for (String topic : topics) {
      String servers = regions.openSecondRegion().getServers();
      assertThat(
              CommandResult.runOnServers(
                      servers, "consume " + topic + " --count 1 --idle-timeout 20s")
                  .parseJson()
                  .get("body")
                  .asString())
          .isEqualTo(topic);
    }
    runCluster("health", "--wait", "1m").parseJson();
  }

  @Test
  void rejoinRepeatsNoShippedTimerOfAGroupThatWasRemovedMeanwhile() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()).groupCount(2));
    LocalCluster first = regions.openFirstRegion();
    try (PomeloClient client = openClient()) {
      client.newAdminClient().createTopic("orders", 4);
      Producer producer = client.newProducer();
      assertThat(
              IntStream.range(0, 20)
                  .mapToObj(
                      index ->
                          producer
                              .send(
                                  Message.builder("orders")
                                      .key("key-" + index)
                                      .body("timer")
                                      .delay(Duration.ofHours(1))
                                      .build())
                              .getMessageId())
                  .toList())
          .anyMatch(id -> id.contains("-1-"));
    }
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runStandby("status").parseJson().findValuesAsString("lag_bytes").stream()
                    .allMatch("0"::equals));
    first.killNodes(first.listNodeIds());
    runStandby("failover", "--force").parseJson();
    CommandResult.runClusterCommand(
            getClusterDirectory().resolve("standby"), "remove-group", "1", "--force")
        .parseJson();
    regions.startNodes();

    JsonNode result =
        runStandby("rejoin", "--force", "--timer-handles", directory.resolve("handles"))
            .parseJson();

    assertThat(result.get("timer_count").asInt()).isZero();
    assertThat(result.get("unchecked_group_ids")).isEmpty();
  }

  @Test
  void healthAdvisesAFailoverOnceThePrimaryRegionIsLost() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()));
    LocalCluster first = regions.openFirstRegion();
    LocalCluster second = regions.openSecondRegion();

    first.killNodes(first.listNodeIds());

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        List.of(
                            CommandResult.runOnServers(second.getServers(), "cluster health")
                                .output(),
                            fetchPage(second, 0, "/health"),
                            fetchPage(second, 0, "/api/overview")))
                    .allSatisfy(
                        text ->
                            assertThat(text)
                                .contains("has its data until", "pomelo cluster standby failover")
                                .doesNotContain("promote-survivor")));
  }

  @Test
  void additionSkipsTheUnregisteredAndRemovedSparesOfThePrimary() throws Exception {
    startRegions(LocalCluster.builder(getClusterDirectory()));
    ClusterDirectory first = new ClusterDirectory(getClusterDirectory());
    String spareAddress =
        ClusterExtension.writeSpares(
                first, List.of(ClusterHost.ofNode(first.readConfigs().getFirst())), 1, _ -> {})
            .getFirst()
            .clientAddress()
            .toString();

    regions.addStandby(0);

    assertThat(regions.createAdmin().fetchView().plan().getStandby().nodes())
        .map(node -> HostPort.parse(node.clientAddress()))
        .isEqualTo(first.getSecondRegion().listRegionAddresses());
    runCluster("add-spare", "--nodes", spareAddress).parseJson();

    // Without --directory, the command neither stops the node nor marks it as removed.
    String servers = regions.openFirstRegion().getServers();
    CommandResult.runOnServers(servers, "cluster remove-spare 3 --force").parseJson();
    regions.addStandby(0);

    assertThat(regions.createAdmin().fetchView().plan().getStandby().hasAddress(spareAddress))
        .isFalse();
  }

  @Test
  void storedBackupsHaveOneLineageAcrossASwitchoverAndAFailover() throws Exception {
    String url = "file:" + Files.createDirectory(directory.resolve("objects"));
    startRegions(
        LocalCluster.builder(getClusterDirectory())
            .budgets(new Settings().set(Setting.OBJECT_STORE, url)));
    assertThat(takeBackup(url)).containsExactly(1);

    runStandby("switchover").parseJson();
    assertThat(takeBackup(url)).as("the backups after the switchover").containsExactly(2);

    LocalCluster second = regions.openSecondRegion();
    regions.createAdmin().awaitCopies(TIMEOUT);
    second.killNodes(second.listNodeIds());
    await().atMost(TIMEOUT).untilAsserted(() -> runStandby("failover", "--force").parseJson());
    assertThat(takeBackup(url))
        .as("the backups while the old primary may have unshipped data")
        .containsExactly(2, 3);
    openBackups(url).checkSingleLineage();

    runStandby("remove", "--force").parseJson();
    assertThat(takeBackup(url)).as("the backups after the fence has ended").containsExactly(4);
  }

  /** Returns the numbers of the backups that remain. */
  private List<Integer> takeBackup(String url) throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> runCluster("backup", "--to", url, "--keep=1").parseJson());
    return openBackups(url).listNumbers();
  }

  private static BackupDirectory openBackups(String url) {
    return new BackupDirectory(
        BackupLocations.openStore(BackupLocations.findStoreSettings(url, new Settings())));
  }

  private String scrapeLeader() throws Exception {
    LocalCluster primary = regions.openFirstRegion();
    return fetchPage(primary, primary.awaitLeader(0), "/metrics");
  }

  private static String fetchPage(LocalCluster region, int nodeId, String path) throws Exception {
    URI uri = URI.create("http://" + region.getConfigs().get(nodeId).httpAddress() + path);
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body();
    }
  }

  private void awaitShipping() {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runStandby("status").parseJson().get("groups").get(0).get("lag_bytes").asLong(-1)
                    == 0);
  }

  private PomeloClient openClient() throws IOException {
    return PomeloClient.builder()
        .servers(
            new ClusterDirectory(getClusterDirectory())
                .listClientAddresses().stream().map(HostPort::toString).toArray(String[]::new))
        .build();
  }

  private static Message createMessage(String body) {
    return createMessage("order", body);
  }

  private static Message createMessage(String key, String body) {
    return Message.builder("orders").key(key).body(body).build();
  }

  private static Message createTimer(String body) {
    return Message.builder("orders").key("timer").body(body).delay(Duration.ofHours(1)).build();
  }

  private CommandResult runCluster(String subcommand, Object... options) {
    return CommandResult.runClusterCommand(getClusterDirectory(), subcommand, options);
  }

  private CommandResult runStandby(String subcommand, Object... options) {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "cluster",
                "standby",
                subcommand,
                "--directory",
                getClusterDirectory(),
                "--output=json"));
    Collections.addAll(arguments, options);
    return runCommand(arguments.toArray());
  }
}
