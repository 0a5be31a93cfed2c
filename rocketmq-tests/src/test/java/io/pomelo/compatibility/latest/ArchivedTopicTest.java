package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.UtilAll;
import org.apache.rocketmq.common.message.MessageExt;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * After each operation on a partly archived topic, searches by key, replays and a stopped group's
 * lag agree with what was sent. The system properties {@code archive.steps}, {@code archive.seed}
 * and {@code archive.messages} select other runs.
 */
@Isolated
@Timeout(900)
@SuppressWarnings("deprecation")
class ArchivedTopicTest extends Scenario {
  private static final int INITIAL_MESSAGE_COUNT = Integer.getInteger("archive.messages", 6000);
  private static final int ORDER_KEY_COUNT = 200;
  private static final int MESSAGES_PER_LOOKUP_KEY = 5;
  private static final int BATCH_SIZE = 100;

  /** Exceeds the quarter of the disk budget that stays local. */
  private static final int INITIAL_BYTES = 120 << 20;

  private enum Step {
    SPLIT,
    ADD_GROUP,
    REMOVE_GROUP,
    KILL_LEADER,
    WIPE_LEADER,
    RESTART,
    RESTORE,
    FILL,
    RESUME
  }

  private final Random random = new Random(Long.getLong("archive.seed", 1));
  private final List<String> orderKeys = new ArrayList<>();
  private int acknowledgedCount;

  @TempDir private Path directory;
  private Path clusterDirectory;
  private LocalCluster cluster;
  private PomeloClient client;
  private AdminClient admin;
  private DefaultMQProducer searcher;

  @Test
  void searchesReplaysAndLagSurviveOperations() throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    clusterDirectory = directory.resolve("cluster");
    startCluster();
    admin.createTopic(topic, 2);
    client.newConsumer(group).topics(topic).start(_ -> {}).close();
    sendMessages(INITIAL_MESSAGE_COUNT, INITIAL_BYTES / INITIAL_MESSAGE_COUNT);
    awaitAssertion(
        () -> {
          try (Stream<Path> files = Files.walk(directory.resolve("objects"))) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum())
                .isGreaterThan(INITIAL_BYTES / 4);
          }
        });

    String steps = System.getProperty("archive.steps", "SPLIT,RESTORE");
    for (String step : steps.split(",", -1)) {
      runStep(Step.valueOf(step));
      sendMessages(BATCH_SIZE, 100);
      assertSearches(step);
      assertReplay(step);
      assertLag(step);
    }
  }

  private void runStep(Step step) throws Exception {
    switch (step) {
      case SPLIT ->
          admin
              .getGrowth()
              .raiseQueueCount(
                  topic, admin.describeTopic(topic).getQueueCount() + 3 + random.nextInt(12));
      case ADD_GROUP -> {
        cluster.addGroups(1);
        int groupId = admin.describeCluster().getGroups().getLast().groupId();
        admin.getGrowth().startRebalance();
        awaitAssertion(
            () -> assertThat(admin.describeTopic(topic).listGroupIds()).contains(groupId));
      }
      case REMOVE_GROUP -> {
        int groupId = admin.describeCluster().getGroups().getFirst().groupId();
        admin.getGrowth().setGroupStatus(groupId, GroupStatus.DRAINING_BY_RETENTION);
        awaitAssertion(
            () -> assertThat(admin.describeTopic(topic).listGroupIds()).doesNotContain(groupId));
        killLeader(/* isWiped= */ false);
        assertSearches("the handover");
        awaitAssertion(
            () ->
                assertThat(admin.describeCluster().getGroups())
                    .noneMatch(remaining -> remaining.groupId() == groupId));
        cluster.retireGroup(groupId);
        startSearcher();
      }
      case KILL_LEADER, WIPE_LEADER -> killLeader(step == Step.WIPE_LEADER);
      case RESTART -> {
        cluster.killNodes(cluster.listNodeIds());
        cluster.startNodes();
      }
      case RESTORE -> restoreBackup();
      case FILL -> sendMessages(INITIAL_MESSAGE_COUNT, INITIAL_BYTES / INITIAL_MESSAGE_COUNT);
      case RESUME -> {
        var groups = admin.getConsumerGroups();
        groups.applyReset(groups.planReset(group, topic, ResetTarget.toEarliest()));
        Deliveries deliveries = new Deliveries();
        try (Consumer _ = deliveries.startConsumer(client.newConsumer(group))) {
          deliveries.assertComplete("the resumption");
        }
        acknowledgedCount = orderKeys.size();
      }
    }
  }

  private void killLeader(boolean isWiped) throws Exception {
    List<Integer> groupIds = admin.describeTopic(topic).listGroupIds();
    int nodeId = cluster.awaitLeader(groupIds.get(random.nextInt(groupIds.size())));
    cluster.killNode(nodeId);
    if (isWiped) {
      UtilAll.deleteFile(cluster.getDataDirectory(nodeId).toFile());
    }
    cluster.startNodes();
  }

  /** The restored cluster gives other messages the offsets of those after the backup. */
  private void restoreBackup() throws Exception {
    String backup = directory.resolve(createName("backup")).toString();
    runCommand(
        "cluster", "backup", "--server", cluster.getServers(), "--rate=1GiB", "--to", backup);
    int savedCount = orderKeys.size();
    sendMessages(20 * BATCH_SIZE, 100);
    assertSearches("the backup");
    orderKeys.subList(savedCount, orderKeys.size()).clear();
    client.close();
    cluster.killNodes(cluster.listNodeIds());
    for (int nodeId : cluster.listNodeIds()) {
      UtilAll.deleteFile(cluster.getDataDirectory(nodeId).toFile());
    }
    runCommand("cluster", "restore", "--from", backup, "--directory", clusterDirectory.toString());
    startCluster();
  }

  private void startCluster() throws Exception {
    LocalClusterBuilder builder =
        LocalCluster.builder(clusterDirectory)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .budgets(
                new Settings()
                    .set(Setting.ROCKETMQ_DRAIN_TIME, "0s")
                    .set(Setting.OBJECT_STORE, "file:" + directory.resolve("objects")));
    if (cluster == null) {
      Files.createDirectories(directory.resolve("objects"));
      cluster = addResource(builder.start());
    } else {
      cluster.startNodes();
    }
    client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    admin = client.newAdminClient();
    startSearcher();
  }

  private void startSearcher() throws Exception {
    int groupId = admin.describeCluster().getGroups().getLast().groupId();
    searcher = new DefaultMQProducer(createName("searchers"));
    configureClient(searcher);
    searcher.setNamesrvAddr(
        cluster.getConfigs().get(cluster.awaitLeader(groupId)).rocketMqAddress().toString());
    searcher.start();
    addResource(searcher::shutdown);
  }

  /** A few order keys have most of the messages. */
  private void sendMessages(int count, int meanBodySize) {
    try (Producer producer = client.newProducer()) {
      for (int sentCount = 0; sentCount < count; sentCount += BATCH_SIZE) {
        Stream.generate(() -> producer.sendAsync(createNextMessage(meanBodySize)))
            .limit(BATCH_SIZE)
            .toList()
            .forEach(CompletableFuture::join);
      }
    }
  }

  private Message createNextMessage(int meanBodySize) {
    int number = orderKeys.size();
    orderKeys.add("customer-" + (int) (Math.pow(random.nextDouble(), 3) * ORDER_KEY_COUNT));
    ByteBuffer body = ByteBuffer.allocate(Integer.BYTES + random.nextInt(2 * meanBodySize));
    return Message.builder(topic)
        .key(orderKeys.getLast())
        .property("KEYS", "item-" + number + " order-" + number / MESSAGES_PER_LOOKUP_KEY)
        .body(body.putInt(number).array())
        .build();
  }

  private void assertSearches(String step) throws Exception {
    int lookupKeyCount = orderKeys.size() / MESSAGES_PER_LOOKUP_KEY;
    for (int index = 0; index < 4; index++) {
      int order = index == 0 ? lookupKeyCount - 1 : random.nextInt(lookupKeyCount);
      assertThat(findMessages("order-" + order))
          .as("order-%d after %s", order, step)
          .map(message -> ByteBuffer.wrap(message.getBody()).getInt())
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, MESSAGES_PER_LOOKUP_KEY)
                  .mapToObj(item -> order * MESSAGES_PER_LOOKUP_KEY + item)
                  .toList());
    }
  }

  /** Repeats the search while its result is marked as incomplete. */
  private List<MessageExt> findMessages(String key) throws Exception {
    searcher
        .getDefaultMQProducerImpl()
        .getMqClientFactory()
        .updateTopicRouteInfoFromNameServer(topic);
    return Awaitility.await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(
            () -> searcher.queryMessage(topic, key, 64, 0, Long.MAX_VALUE).getMessageList(),
            found -> found.getFirst().getProperty("pomelo.search_incomplete") == null);
  }

  private void assertReplay(String step) {
    Deliveries deliveries = new Deliveries();
    try (Consumer _ = deliveries.startConsumer(client.newReader())) {
      deliveries.assertComplete(step);
    }
  }

  private void assertLag(String step) {
    // A split queue's lag is an estimate until the node has read its index.
    awaitAssertion(
        () ->
            assertThat(admin.getConsumerGroups().listSubscriptions(group))
                .as("subscriptions after %s", step)
                .extracting(SubscriptionTotals::lag)
                .containsExactly((long) orderKeys.size() - acknowledgedCount));
  }

  private static void runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, /* autoFlush= */ true);
    assertThat(PomeloCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments))
        .as("exit code after: %s", output)
        .isZero();
  }

  /** The numbers of the messages that some consumers have handled. */
  private final class Deliveries {
    private final Map<String, List<Integer>> numbersByKey = new ConcurrentHashMap<>();

    Consumer startConsumer(ConsumerBuilder builder) {
      return builder
          .topics(topic)
          .ordered()
          .start(
              message ->
                  numbersByKey
                      .computeIfAbsent(
                          message.getKey(), _ -> Collections.synchronizedList(new ArrayList<>()))
                      .add(message.getBodyBuffer().getInt()));
    }

    void assertComplete(String step) {
      awaitAssertion(
          () ->
              assertThat(numbersByKey.values().stream().mapToInt(List::size).sum())
                  .as("deliveries after %s", step)
                  .isGreaterThanOrEqualTo(orderKeys.size()));
      IntStream.range(0, orderKeys.size())
          .boxed()
          .collect(Collectors.groupingBy(orderKeys::get))
          .forEach(
              (key, numbers) ->
                  assertThat(numbersByKey.get(key))
                      .as("%s after %s", key, step)
                      .isEqualTo(numbers));
    }
  }
}
