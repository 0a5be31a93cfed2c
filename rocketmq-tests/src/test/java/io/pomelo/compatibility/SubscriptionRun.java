package io.pomelo.compatibility;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.exception.MQClientException;

/**
 * Workers create subscriptions at the latest message, read them and delete them, while a producer
 * sends to a topic with a short retention and broker groups fail. A message's body is its number.
 */
final class SubscriptionRun implements AutoCloseable {
  enum Disturbance {
    KILL_CONTROLLER_MAJORITY,
    KILL_LAST_GROUP,
    PAUSE_LAST_GROUP,
    KILL_ALL,
    SPLIT,
    REMOVE_LAST_GROUP
  }

  private interface Task {
    void run() throws Exception;
  }

  /** Only a subscription retains its messages for longer than 1 s. */
  private static final String EXPIRING_TOPIC = "expiring";

  private static final String RETAINED_TOPIC = "retained";
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int OUTAGE_MS = 8000;

  /** A start at the latest may precede its call by the clocks' measured lag. */
  private static final int MAX_EARLY_START_MS = 3000;

  private final LocalCluster cluster;
  private final PomeloClient client;
  private final AdminClient admin;
  private final Random random;
  private final int lastGroupId;
  private final AtomicInteger sentCount = new AtomicInteger();
  private final Map<Integer, Long> acknowledgementTimesMs = new ConcurrentHashMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
  private volatile boolean isStopped;

  SubscriptionRun(Path directory, int groupCount, long seed)
      throws IOException, InterruptedException {
    cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .groupCount(groupCount)
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
            .start();
    TestCluster.setSplitDelay(cluster, "0s");
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    random = new Random(seed);
    lastGroupId = groupCount - 1;
  }

  List<String> getViolations() {
    return violations;
  }

  Map<String, Integer> getOutcomeCounts() {
    return outcomeCounts;
  }

  @Override
  public void close() throws IOException {
    isStopped = true;
    try (cluster) {
      client.close();
    }
  }

  void runDisturbances(List<Disturbance> disturbances) throws Exception {
    admin.createTopic(EXPIRING_TOPIC, 6, TopicSettings.NONE.withRetention(Duration.ofSeconds(1)));
    admin.createTopic(RETAINED_TOPIC, 6);
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    tasks.add(startTask(this::sendMessages));
    for (int index = 0; index < 6; index++) {
      String topic = index < 4 ? EXPIRING_TOPIC : RETAINED_TOPIC;
      tasks.add(startTask(() -> repeatSubscriptions(topic)));
    }
    tasks.add(startTask(this::repeatStockStarts));
    for (Disturbance disturbance : disturbances) {
      Thread.sleep(3000 + random.nextInt(4000));
      log(disturbance + " starts");
      runDisturbance(disturbance);
      log(disturbance + " ends");
    }
    isStopped = true;
    tasks.forEach(CompletableFuture::join);
    outcomeCounts.put("acknowledged sends", acknowledgementTimesMs.size());
  }

  private void sendMessages() throws InterruptedException {
    try (Producer producer = client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(TIMEOUT))) {
      while (!isStopped) {
        int number = sentCount.getAndIncrement();
        var _ =
            producer
                .sendAsync(
                    Message.builder(getTopic(number))
                        .key("key-" + number)
                        .body(Integer.toString(number))
                        .build())
                .thenRun(() -> acknowledgementTimesMs.put(number, System.currentTimeMillis()));
        Thread.sleep(10);
      }
    }
  }

  private static String getTopic(int number) {
    return number % 2 == 0 ? EXPIRING_TOPIC : RETAINED_TOPIC;
  }

  /** Reuses a name until a call fails, since that call may still take effect. */
  private void repeatSubscriptions(String topic) throws InterruptedException {
    String name = Scenario.createName("native");
    while (!isStopped) {
      try {
        checkSubscription(name, topic);
        outcomeCounts.merge("native subscriptions", 1, Integer::sum);
      } catch (PomeloException e) {
        outcomeCounts.merge("failure " + e.getErrorCode(), 1, Integer::sum);
        name = Scenario.createName("native");
      }
    }
  }

  private void checkSubscription(String name, String topic) throws InterruptedException {
    Set<Integer> received = ConcurrentHashMap.newKeySet();
    long startMs = System.currentTimeMillis();
    int firstNumber;
    try (var _ = startMember(name, topic, received::add)) {
      firstNumber = sentCount.get();
    }
    long returnMs = System.currentTimeMillis();
    Thread.sleep(random.nextInt(4000));
    try (var _ = startMember(name, topic, received::add)) {
      checkReceipt(name + " of " + startMs + " to " + returnMs, topic, firstNumber, received);
    }
    List<Integer> earlyNumbers =
        received.stream()
            .filter(
                number ->
                    acknowledgementTimesMs.getOrDefault(number, startMs)
                        < startMs - MAX_EARLY_START_MS)
            .sorted()
            .toList();
    if (!earlyNumbers.isEmpty()) {
      addViolation(
          "%s of %d has received %d older messages of %s, the first of %d"
              .formatted(
                  name,
                  startMs,
                  earlyNumbers.size(),
                  topic,
                  acknowledgementTimesMs.get(earlyNumbers.getFirst())));
    }
    admin.getConsumerGroups().deleteSubscription(name, topic);
    // The next subscription must not continue from this one's progress.
    Thread.sleep(random.nextInt(2 * MAX_EARLY_START_MS));
  }

  private Consumer startMember(String name, String topic, IntConsumer handler) {
    return client
        .newConsumer(name)
        .topics(topic)
        .startAtLatest()
        .start(message -> handler.accept(Integer.parseInt(message.getBodyAsString())));
  }

  private void repeatStockStarts() throws InterruptedException {
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    while (!isStopped) {
      starts.add(startTask(this::checkStockStart));
      Thread.sleep(4000);
    }
    starts.forEach(CompletableFuture::join);
  }

  private void checkStockStart() throws InterruptedException, MQClientException {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(Scenario.createName("stock"));
    consumer.setNamesrvAddr(
        cluster.getConfigs().stream()
            .map(config -> config.rocketMqAddress().toString())
            .collect(Collectors.joining(";")));
    consumer.setInstanceName("instance-" + UUID.randomUUID());
    consumer.setPollNameServerInterval(1000);
    consumer.setHeartbeatBrokerInterval(1000);
    consumer.setConsumeThreadMin(1);
    consumer.subscribe(RETAINED_TOPIC, "*");
    Set<Integer> received = ConcurrentHashMap.newKeySet();
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              messages.forEach(
                  message -> received.add(Integer.parseInt(Scenario.getBody(message))));
              return ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    try {
      consumer.start();
      int firstNumber = sentCount.get();
      String name = consumer.getConsumerGroup() + " of " + System.currentTimeMillis();
      Thread.sleep(2000);
      checkReceipt(name, RETAINED_TOPIC, firstNumber, received);
      outcomeCounts.merge("stock subscriptions", 1, Integer::sum);
    } catch (IllegalStateException _) {
      // The client's start fails if its name server is down.
      outcomeCounts.merge("failed stock starts", 1, Integer::sum);
    } finally {
      consumer.shutdown();
    }
  }

  /** Waits for the outcomes of all sends so far. None of them should fail within the timeout. */
  private void checkReceipt(String name, String topic, int firstNumber, Set<Integer> received)
      throws InterruptedException {
    int endNumber = sentCount.get();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<Integer> missing;
    do {
      Thread.sleep(200);
      missing =
          IntStream.range(firstNumber, endNumber)
              .filter(number -> getTopic(number).equals(topic) && !received.contains(number))
              .boxed()
              .toList();
    } while (!missing.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    missing = missing.stream().filter(acknowledgementTimesMs::containsKey).toList();
    if (!missing.isEmpty()) {
      addViolation(
          "%s lacks %d of messages %d to %d of %s, from %d of %d to %d"
              .formatted(
                  name,
                  missing.size(),
                  firstNumber,
                  endNumber,
                  topic,
                  missing.getFirst(),
                  acknowledgementTimesMs.get(missing.getFirst()),
                  missing.getLast()));
    }
  }

  private void runDisturbance(Disturbance disturbance) throws Exception {
    List<Integer> lastNodeIds = IntStream.range(0, 3).mapToObj(i -> 3 * lastGroupId + i).toList();
    switch (disturbance) {
      case KILL_CONTROLLER_MAJORITY ->
          killNodes(
              cluster.getNodeStates().stream()
                  .filter(state -> state.controllerRole() != null)
                  .map(NodeState::nodeId)
                  .limit(2)
                  .toList());
      case KILL_LAST_GROUP -> killNodes(lastNodeIds);
      case KILL_ALL -> killNodes(cluster.listNodeIds());
      case PAUSE_LAST_GROUP -> {
        List<Long> pids = lastNodeIds.stream().flatMap(id -> cluster.findPid(id).stream()).toList();
        Scenario.sendSignal("-STOP", pids);
        Thread.sleep(OUTAGE_MS);
        Scenario.sendSignal("-CONT", pids);
      }
      case SPLIT -> {
        for (String topic : List.of(EXPIRING_TOPIC, RETAINED_TOPIC)) {
          int queueCount = admin.describeTopic(topic).getQueueCount() + 3;
          Scenario.awaitAssertion(() -> admin.getGrowth().raiseQueueCount(topic, queueCount));
        }
      }
      case REMOVE_LAST_GROUP -> {
        Scenario.awaitAssertion(
            () -> admin.getGrowth().setGroupStatus(lastGroupId, GroupStatus.DRAINING));
        Thread.sleep(OUTAGE_MS);
      }
    }
  }

  private void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    log("kill of nodes " + nodeIds);
    cluster.killNodes(nodeIds);
    Thread.sleep(OUTAGE_MS);
    cluster.restartNodes(nodeIds);
  }

  private void addViolation(String description) {
    violations.add(description);
    log("VIOLATION " + description);
  }

  private static void log(String text) {
    System.out.println(System.currentTimeMillis() + " " + text);
  }

  private static CompletableFuture<Void> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }
}
