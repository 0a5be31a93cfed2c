package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Operates a cluster whose target has copied a shard, while an open transaction with keys on both
 * sides of the shard's boundary delays the handover.
 */
@Timeout(400)
class PendingMoveTest {
  private static final String TOPIC = "orders";
  private static final String OTHER_TOPIC = "other";
  private static final String GROUP = "stock";
  private static final int KEY_COUNT = 32;

  @TempDir Path directory;

  /** The ids of each key's messages, in send order. */
  private final Map<String, List<String>> acknowledgedIds = new HashMap<>();

  private final Map<String, List<String>> backlogIds = new HashMap<>();
  private LocalCluster cluster;
  private PomeloClient client;
  private AdminClient admin;
  private List<SendResult> timers;
  private String transactionId;

  @BeforeEach
  void startMove() throws Exception {
    cluster = TestClusters.startCluster(directory, 1);
    connectClient();
    admin.createTopic(TOPIC, 1);
    admin.createTopic(OTHER_TOPIC, 1);
    addIds(acknowledgedIds, sendToEachKey(TOPIC, Duration.ZERO));
    assertDeliveries(client.newConsumer(GROUP).topics(TOPIC), acknowledgedIds);
    addIds(backlogIds, sendToEachKey(TOPIC, Duration.ZERO));
    timers = sendToEachKey(TOPIC, Duration.ofDays(360));
    sendToEachKey(OTHER_TOPIC, Duration.ZERO);
    sendToEachKey(OTHER_TOPIC, Duration.ofDays(360));
    try (TransactionProducer producer =
        client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)) {
      var transaction = producer.prepare(createMessages(TOPIC, Duration.ZERO));
      transactionId = transaction.getId();
      addIds(backlogIds, transaction.getSendResults());
    }
    addIds(backlogIds, sendToEachKey(TOPIC, Duration.ZERO));
    cluster.addGroups(1);
    admin.getGrowth().startRebalance();
    awaitAssertion(
        () ->
            assertThat(admin.getGrowth().describeGrowth().waits())
                .map(GrowthWait::description)
                .anyMatch(description -> description.contains("transaction")));
  }

  @AfterEach
  void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void backupOfThePendingMoveRestoresEverything() throws Exception {
    Path backups = directory.resolve("backups");
    Path restored = directory.resolve("restored");
    runCommand("cluster", "backup", "--directory", directory.resolve("cluster"), "--to", backups);
    stopCluster();
    int basePort = FreePorts.findBasePort(24);
    runCommand(
        "cluster", "restore", "--from", backups, "--directory", restored, "--base-port", basePort);
    cluster = LocalCluster.open(restored);
    cluster.startNodes();
    connectClient();

    finishMove();

    assertStateIsWhole(KEY_COUNT);
  }

  @Test
  void topicChangesAndACrashOfAllNodesLoseNothing() throws Exception {
    admin.deleteTopic(OTHER_TOPIC);
    admin.createTopic(OTHER_TOPIC, 4);
    Map<String, List<String>> otherIds = new HashMap<>();
    addIds(otherIds, sendToEachKey(OTHER_TOPIC, Duration.ZERO));
    admin.getGrowth().raiseQueueCount(TOPIC, 7);
    cluster.killNodes(cluster.listNodeIds());
    cluster.startNodes();

    finishMove();

    assertStateIsWhole(0);
    assertDeliveries(client.newReader().topics(OTHER_TOPIC), otherIds);
  }

  @Test
  void resetsAndDeadLettersBeforeTheHandoverTakeEffectInTheTarget() {
    var groups = admin.getConsumerGroups();
    groups.applyReset(groups.planReset(GROUP, TOPIC, ResetTarget.toEarliest()));
    Map<String, List<String>> skippedIds = new HashMap<>();
    backlogIds.forEach((key, ids) -> skippedIds.put(key, List.of(ids.getFirst())));
    List<String> letterIds = new ArrayList<>();
    skippedIds
        .values()
        .forEach(ids -> letterIds.add(admin.getDeadLetters().addDeadLetter(GROUP, ids.getFirst())));

    finishMove();

    Map<String, List<String>> expectedIds = combineIds();
    expectedIds.forEach((key, ids) -> ids.removeAll(skippedIds.get(key)));
    assertDeliveries(client.newConsumer(GROUP).topics(TOPIC), expectedIds);
    admin.getDeadLetters().resolveDeadLetters(GROUP, letterIds, Resolution.REDELIVER);
    assertDeliveries(client.newConsumer(GROUP).topics(TOPIC), skippedIds);
    assertThat(admin.getDeadLetters().listDeadLetters(GROUP, MessageQuery.ALL, 100)).isEmpty();
  }

  private void finishMove() {
    awaitAssertion(() -> admin.commitTransaction(transactionId));
    awaitAssertion(
        () -> {
          GrowthStatus status = admin.getGrowth().describeGrowth();
          assertThat(status.movingGroupIds()).as(status.toString()).isEmpty();
          assertThat(admin.describeTopic(TOPIC).listGroupIds()).containsExactlyInAnyOrder(0, 1);
        });
    // A repeated decision succeeds.
    admin.commitTransaction(transactionId);
    addIds(backlogIds, sendToEachKey(TOPIC, Duration.ZERO));
  }

  private void assertStateIsWhole(int otherTimerCount) {
    assertDeliveries(client.newConsumer(GROUP).topics(TOPIC), backlogIds);
    assertDeliveries(client.newReader().topics(TOPIC), combineIds());
    assertTimerCount(KEY_COUNT + otherTimerCount);
    try (Producer producer = client.newProducer()) {
      assertThat(timers)
          .map(timer -> producer.cancelTimer(timer.getTimerHandle().orElseThrow()))
          .containsOnly(CancelResult.CANCELLED);
    }
    assertTimerCount(otherTimerCount);
  }

  private void assertTimerCount(int expectedCount) {
    assertThat(admin.getMessages().findScheduledTimers(MessageQuery.ALL).readPage(1000))
        .hasSize(expectedCount);
    // For some seconds after a move, both groups count its timers.
    awaitAssertion(() -> assertThat(countTimers()).isEqualTo(expectedCount));
  }

  private long countTimers() {
    return admin.getMessages().countTimers(0, Long.MAX_VALUE, Duration.ofDays(1)).stream()
        .mapToLong(interval -> interval.count())
        .sum();
  }

  private Map<String, List<String>> combineIds() {
    Map<String, List<String>> combined = new HashMap<>();
    acknowledgedIds.forEach((key, ids) -> combined.put(key, new ArrayList<>(ids)));
    backlogIds.forEach((key, ids) -> combined.get(key).addAll(ids));
    return combined;
  }

  private static void assertDeliveries(
      ConsumerBuilder builder, Map<String, List<String>> expectedIds) {
    Map<String, List<String>> ids = new ConcurrentHashMap<>();
    try (Consumer _ =
        builder.start(
            message ->
                ids.computeIfAbsent(message.getKey(), _ -> new CopyOnWriteArrayList<>())
                    .add(message.getMessageId()))) {
      awaitAssertion(() -> assertThat(ids).containsExactlyInAnyOrderEntriesOf(expectedIds));
    }
  }

  private static void addIds(Map<String, List<String>> ids, List<SendResult> results) {
    for (int index = 0; index < KEY_COUNT; index++) {
      ids.computeIfAbsent("key-" + index, _ -> new ArrayList<>())
          .add(results.get(index).getMessageId());
    }
  }

  private List<SendResult> sendToEachKey(String topic, Duration delay) {
    try (Producer producer = client.newProducer()) {
      return createMessages(topic, delay).stream().map(producer::sendAsync).toList().stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  private static List<Message> createMessages(String topic, Duration delay) {
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> Message.builder(topic).key("key-" + index).body("body"))
        .map(message -> (delay.isZero() ? message : message.delay(delay)).build())
        .toList();
  }

  private void connectClient() {
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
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
