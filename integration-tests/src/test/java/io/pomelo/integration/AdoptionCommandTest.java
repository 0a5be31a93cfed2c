package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster adopt-group} after the restore of a backup that lacks group 1 and the topic. */
@Timeout(300)
class AdoptionCommandTest {
  private static final String TOPIC = "refunds";
  private static final String TIMER_TOPIC = "timeouts";
  private static final int KEY_COUNT = 32;
  private static final List<Integer> FIRST_NODE_IDS = List.of(0, 1, 2);

  @TempDir Path directory;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private LocalCluster cluster;
  private PomeloClient client;
  private AdminClient admin;
  private String addedAddresses;

  @BeforeEach
  void startCluster() throws Exception {
    connectClient(TestClusters.startCluster(directory, 1));
  }

  private void addGroupAfterBackup() throws Exception {
    takeBackup();
    addGroup();
  }

  private void takeBackup() {
    runCommand("cluster", "backup", "--directory", getClusterDirectory(), "--to", getBackups());
  }

  private void addGroup() throws Exception {
    addedAddresses =
        cluster.addGroups(1).stream().map(Object::toString).collect(Collectors.joining(","));
    admin.createTopic(TOPIC, 4);
    admin.getGrowth().startRebalance();
    awaitAssertion(() -> assertThat(admin.describeTopic(TOPIC).listGroupIds()).hasSize(2));
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.removeLast().close();
    }
  }

  @Test
  void groupIsAdoptedAfterARestoreAtOtherAddresses() throws Exception {
    addGroupAfterBackup();
    Set<String> keys = sendMessages(TOPIC);
    client.close();
    cluster.killNodes(FIRST_NODE_IDS);
    Path restored = directory.resolve("restored");
    int basePort = FreePorts.findBasePort(12);
    runCommand(
        "cluster",
        "restore",
        "--from",
        getBackups(),
        "--directory",
        restored,
        "--base-port",
        basePort);
    connectClient(LocalCluster.open(restored));
    cluster.startNodes();

    runAdoption();

    assertThat(findMessages(TOPIC)).map(MessageDetails::key).containsAll(keys);
  }

  @Test
  void subscriptionThatStartedAtTheLatestGetsItsBacklog() throws Exception {
    addGroupAfterBackup();
    client.newConsumer("billing").topics(TOPIC).startAtLatest().start(_ -> {}).close();
    Set<String> keys = sendMessages(TOPIC);
    restoreFirstGroup();
    startAllNodes();
    adoptGroup();

    Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
    resources.add(
        client
            .newConsumer("billing")
            .topics(TOPIC)
            .startAtLatest()
            .start(message -> receivedKeys.add(message.getKey())));

    awaitNoLag("billing");
    assertThat(receivedKeys).as("adopted backlog").containsAll(keys);
  }

  @Test
  void pendingRetryIsDelivered() throws Exception {
    addGroupAfterBackup();
    String retryTopic = "%RETRY%billing";
    sendMessages(TOPIC);
    try (var _ =
        client
            .newConsumer("billing")
            .topics(TOPIC)
            .unordered()
            .retryBackoff(Duration.ofSeconds(15), Duration.ofSeconds(15))
            .start(
                _ -> {
                  throw new IllegalStateException("expected failure");
                })) {
      awaitNoLag("billing");
    }
    // Only this message makes the adoption create the topic.
    try (Producer producer = client.newProducer()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        producer.send(Message.builder(TOPIC).key("later-" + index).build());
      }
    }
    restoreFirstGroup();
    startAllNodes();
    // This topic takes the id that the adopted one has had.
    awaitAssertion(() -> admin.createTopic("invoices", 1));
    adoptGroup();
    awaitAssertion(
        () ->
            assertThat(findMessages(retryTopic))
                .isNotEmpty()
                .allMatch(retry -> retry.offset() != null));

    Set<String> receivedKeys = ConcurrentHashMap.newKeySet();
    resources.add(
        client
            .newConsumer("billing")
            .topics(TOPIC)
            .unordered()
            .start(message -> receivedKeys.add(message.getKey())));

    awaitNoLag("billing");
    assertThat(receivedKeys)
        .as("adopted retries")
        .containsAll(findMessages(retryTopic).stream().map(MessageDetails::key).toList());
  }

  /** A purge drops a far bucket's cancelled timers, after which no search finds them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgedTimerStaysCancelled(boolean cancelsAfterRestore) throws Exception {
    admin.createTopic(TIMER_TOPIC, 4);
    Instant dueTime = Instant.now().plus(Duration.ofHours(2));
    Map<String, String> handlesByKey = new HashMap<>();
    try (Producer producer = client.newProducer()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = "key-" + index;
        Message timer = Message.builder(TIMER_TOPIC).key(key).deliverAt(dueTime).build();
        handlesByKey.put(key, producer.send(timer).getTimerHandle().orElseThrow());
      }
    }
    addGroupAfterBackup();
    awaitAssertion(() -> assertThat(admin.describeTopic(TIMER_TOPIC).listGroupIds()).hasSize(2));
    Set<String> movedKeys = sendMessages(TIMER_TOPIC);
    String liveKey = movedKeys.iterator().next();
    handlesByKey.remove(liveKey);
    List<String> expectedKeys = new ArrayList<>(List.of(liveKey));
    if (!cancelsAfterRestore) {
      cancelAndAwaitPurge(handlesByKey.values());
      // The restore loses the cancellations of group 0.
      handlesByKey.keySet().stream().filter(not(movedKeys::contains)).forEach(expectedKeys::add);
    }
    restoreFirstGroup();
    startAllNodes();
    if (cancelsAfterRestore) {
      cancelAndAwaitPurge(handlesByKey.values());
    }

    adoptGroup();

    assertThat(admin.getMessages().findScheduledTimers(MessageQuery.ALL).readPage(1000))
        .map(MessageDetails::key)
        .as("keys of the pending timers")
        .containsExactlyInAnyOrderElementsOf(expectedKeys);
  }

  /** The restored cluster lacks the subscription, and has another retention. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void backlogThatOnlyTheClusterHasExpiredIsSent(boolean hasSubscription) throws Exception {
    checkExpiredBacklog(hasSubscription, "1d");
  }

  @Test
  @ExpectedFailure(bug = "adoption-drops-expired-backlog", message = "keys with the body timer")
  void expiredTimersAreSentAlthoughTheRetentionIsEqualAgain() throws Exception {
    checkExpiredBacklog(/* hasSubscription= */ false, "3d");
  }

  private void checkExpiredBacklog(boolean hasSubscription, String finalRetention)
      throws Exception {
    admin.createTopic(TIMER_TOPIC, 4);
    try (Producer producer = client.newProducer()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        Message.Builder message = Message.builder(TIMER_TOPIC).key("key-" + index);
        producer.send(message.body("plain").build());
        producer.send(message.body("timer").deliverAt(Instant.now()).build());
      }
    }
    takeBackup();
    Consumer consumer =
        client
            .newConsumer("billing")
            .topics(TIMER_TOPIC)
            .start(
                _ -> {
                  throw new IllegalStateException("expected failure");
                });
    consumer.close();
    addGroup();
    awaitAssertion(() -> assertThat(admin.describeTopic(TIMER_TOPIC).listGroupIds()).hasSize(2));
    if (!hasSubscription) {
      // As a backlog, the messages were copied before the handover.
      awaitAssertion(() -> admin.getConsumerGroups().deleteSubscription("billing", TIMER_TOPIC));
    }
    Set<String> movedKeys = sendMessages(TIMER_TOPIC);
    restoreFirstGroup();
    startAllNodes();
    setRetention("1s");
    awaitAssertion(() -> assertThat(findMessages(TIMER_TOPIC)).isEmpty());
    setRetention(finalRetention);

    adoptGroup();

    for (String body : List.of("plain", "timer")) {
      assertThat(findMessages(TIMER_TOPIC))
          .filteredOn(message -> Arrays.equals(message.body(), body.getBytes(UTF_8)))
          .map(MessageDetails::key)
          .as("keys with the body %s", body)
          .containsExactlyInAnyOrderElementsOf(movedKeys);
    }
  }

  @Test
  void commitBehindAnOpenTransactionIsRepeated() throws Exception {
    admin.createTopic(TIMER_TOPIC, 4);
    Map<String, String> laterIdsByKey = new HashMap<>();
    try (TransactionProducer producer =
        client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)) {
      for (int index = 0; index < KEY_COUNT; index++) {
        Message message = Message.builder(TIMER_TOPIC).key("key-" + index).build();
        producer.prepare(message);
        laterIdsByKey.put("key-" + index, producer.prepare(message).getId());
      }
    }
    addGroupAfterBackup();
    awaitAssertion(() -> assertThat(admin.describeTopic(TIMER_TOPIC).listGroupIds()).hasSize(2));
    List<String> committedIds = sendMessages(TIMER_TOPIC).stream().map(laterIdsByKey::get).toList();
    committedIds.forEach(admin::commitTransaction);
    restoreFirstGroup();
    startAllNodes();

    adoptGroup();

    assertThat(admin.listTransactions())
        .map(open -> open.transactionId())
        .as("open transactions")
        .doesNotContainAnyElementsOf(committedIds)
        .hasSize(2 * KEY_COUNT - committedIds.size());
  }

  private void setRetention(String retention) {
    Object server = cluster.getConfigs().getFirst().clientAddress();
    awaitAssertion(
        () ->
            runCommand(
                "topic", "alter", TIMER_TOPIC, "--retention", retention, "--server", server));
  }

  private void cancelAndAwaitPurge(Collection<String> handles) {
    try (Producer producer = client.newProducer()) {
      handles.forEach(handle -> awaitAssertion(() -> producer.cancelTimer(handle)));
    }
    awaitAssertion(
        () ->
            assertThat(findMessages(TIMER_TOPIC))
                .map(MessageDetails::state)
                .doesNotContain(MessageState.CANCELLED));
  }

  /** Returns the keys whose message group 1 has stored. */
  private Set<String> sendMessages(String topic) {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    try (Producer producer = client.newProducer()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        String key = "key-" + index;
        if (producer.send(Message.builder(topic).key(key).build()).getMessageId().contains("-1-")) {
          keys.add(key);
        }
      }
    }
    assertThat(keys).isNotEmpty();
    return keys;
  }

  /** Leaves all nodes stopped. */
  private void restoreFirstGroup() throws IOException {
    client.close();
    cluster.killNodes(cluster.listNodeIds());
    for (int nodeId : FIRST_NODE_IDS) {
      Files.move(cluster.getDataDirectory(nodeId), directory.resolve("lost-" + nodeId));
    }
    runCommand(
        "cluster",
        "restore",
        "--from",
        getBackups(),
        "--directory",
        getClusterDirectory(),
        "--abandon-groups",
        1);
    connectClient(cluster);
  }

  /** Starts the nodes of group 1 too, as their supervisors would. */
  private void startAllNodes() throws IOException, InterruptedException {
    for (int nodeId : List.of(3, 4, 5)) {
      Files.deleteIfExists(getClusterDirectory().resolve("node-" + nodeId).resolve("removed"));
    }
    cluster.restartNodes(cluster.listNodeIds());
  }

  private void connectClient(LocalCluster newCluster) {
    cluster = newCluster;
    String firstAddress = cluster.getConfigs().getFirst().clientAddress().toString();
    client = PomeloClient.builder().servers(firstAddress).build();
    admin = client.newAdminClient();
    resources.addAll(List.of(cluster, client));
  }

  /** The group needs a leader, which must learn of the restore. */
  private void adoptGroup() {
    awaitAssertion(() -> runAdoption("--dry-run"));
    runAdoption();
  }

  private void runAdoption(String... options) {
    List<Object> arguments =
        new ArrayList<>(List.of("cluster", "adopt-group", 1, "--nodes", addedAddresses, "--force"));
    arguments.addAll(List.of("--server", cluster.getConfigs().getFirst().clientAddress()));
    arguments.addAll(List.of("--timer-handles", directory.resolve("handles.tsv")));
    arguments.addAll(List.of(options));
    runCommand(arguments.toArray());
  }

  private List<MessageDetails> findMessages(String topic) {
    return admin.getMessages().findMessages(MessageQuery.ALL.withTopic(topic)).readPage(1000);
  }

  private void awaitNoLag(String consumerGroup) {
    awaitAssertion(
        () ->
            assertThat(admin.getConsumerGroups().listSubscriptions(consumerGroup))
                .isNotEmpty()
                .allMatch(totals -> totals.lag() == 0));
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  private Path getBackups() {
    return directory.resolve("backups");
  }

  private static void runCommand(Object... arguments) {
    assertThat(
            PomeloCommand.createCommandLine()
                .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new)))
        .as("exit code of %s", Arrays.toString(arguments))
        .isZero();
  }

  private static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(70))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(assertion);
  }
}
