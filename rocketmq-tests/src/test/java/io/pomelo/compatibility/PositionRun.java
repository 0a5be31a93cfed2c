package io.pomelo.compatibility;

import static io.pomelo.compatibility.DeliveryHistory.KEY_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.compatibility.RecordedGroup.Kind;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rounds in which consumer groups with a backlog meet operator's changes and faults at random
 * times. Each round ends with a check of every group's {@link DeliveryHistory}.
 */
final class PositionRun implements AutoCloseable {
  enum Event {
    RESET,
    RESET_TO_LATEST,
    SEEK,
    DEAD_LETTER,
    FAIL_HANDLER,
    SECOND_MEMBER,
    RESTART_MEMBER,
    RECONNECT,
    SPLIT,
    MOVE,
    KILL_LEADER,
    PAUSE_LEADER,
    KILL_CONTROLLER,
    KILL_ALL
  }

  private interface Task {
    void run() throws Exception;
  }

  private static final String TOPIC = "orders";
  private static final int BURST_SIZE = 64 * KEY_COUNT;
  private static final int MAX_EVENT_DELAY_MS = 2500;

  private final Path directory;
  private final Random random;
  private final Duration timeout;
  private final LocalCluster cluster;
  private final PomeloClient client;
  private final AdminClient admin;
  private final Producer producer;
  private final List<RecordedGroup> groups = new ArrayList<>();
  private final List<String> messageIds = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<RecordedGroup, Map<Integer, Boolean>> additions = new HashMap<>();
  private int roundIndex;
  private boolean isSpread;

  PositionRun(Path directory, long seed, Duration timeout, List<List<Kind>> kindsByGroup)
      throws Exception {
    this.directory = directory;
    this.timeout = timeout;
    random = new Random(seed);
    cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
            .start();
    TestCluster.setSplitDelay(cluster, "0s");
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    producer = client.newProducer();
    String nameServers =
        cluster.getConfigs().stream()
            .map(config -> config.rocketMqAddress().toString())
            .collect(Collectors.joining(";"));
    kindsByGroup.forEach(kinds -> groups.add(new RecordedGroup(kinds, TOPIC, nameServers, client)));
  }

  void startConsumers() throws Exception {
    admin.createTopic(TOPIC, 2);
    for (RecordedGroup group : groups) {
      group.restartMember();
    }
    sendMessages(KEY_COUNT);
    awaitDeliveries();
  }

  List<String> getViolations() {
    return violations;
  }

  /** A reset returns to the round's first message. */
  void runRound(List<Event> events) throws Exception {
    int firstNumber = messageIds.size();
    log("round %d from message %d: %s".formatted(++roundIndex, firstNumber, events));
    if (events.contains(Event.MOVE) && cluster.getNodeCount() == 3) {
      cluster.addGroups(1);
    }
    int queueCount = admin.describeTopic(TOPIC).getQueueCount();
    List<Task> tasks = new ArrayList<>();
    for (RecordedGroup group : groups) {
      group.history.startRound(firstNumber);
      additions.put(group, new ConcurrentHashMap<>());
      ResetPlan plan =
          admin.getConsumerGroups().planReset(group.name, TOPIC, ResetTarget.toLatest());
      for (Event event : events) {
        int number = firstNumber + BURST_SIZE - 1 - random.nextInt(BURST_SIZE / 2);
        switch (event) {
          case RESET -> tasks.add(() -> resetGroup(group, plan));
          case RESET_TO_LATEST -> tasks.add(() -> skipBacklog(group, firstNumber));
          case SEEK -> tasks.add(() -> seekMember(group, plan));
          case DEAD_LETTER -> tasks.add(() -> addDeadLetter(group, number));
          case FAIL_HANDLER -> {
            group.history.allowOmission(number);
            group.failOnce(number);
            additions.get(group).put(number, false);
          }
          case SECOND_MEMBER -> tasks.add(() -> group.runSecondMember(Duration.ofSeconds(3)));
          case RESTART_MEMBER -> tasks.add(() -> restartMember(group));
          case RECONNECT -> tasks.add(() -> closeConnections(group));
          default -> {}
        }
      }
    }
    for (Event event : events) {
      List<Integer> groupIds = admin.describeTopic(TOPIC).listGroupIds();
      int groupId = groupIds.get(random.nextInt(groupIds.size()));
      switch (event) {
        case SPLIT -> tasks.add(this::splitQueue);
        case MOVE -> tasks.add(this::moveQueues);
        case KILL_LEADER -> tasks.add(() -> killNodes(List.of(cluster.awaitLeader(groupId))));
        case PAUSE_LEADER -> tasks.add(() -> pauseNode(cluster.awaitLeader(groupId)));
        case KILL_CONTROLLER -> tasks.add(() -> killNodes(List.of(findControllerLeader())));
        case KILL_ALL -> tasks.add(() -> killNodes(cluster.listNodeIds()));
        default -> {}
      }
    }
    sendMessages(BURST_SIZE);
    tasks.stream().map(this::startTask).toList().forEach(CompletableFuture::join);
    sendMessages(4 * KEY_COUNT);
    awaitDeliveries();
    checkHistories(
        events.contains(Event.SECOND_MEMBER)
            || admin.describeTopic(TOPIC).getQueueCount() > queueCount);
    if (events.contains(Event.DEAD_LETTER) || events.contains(Event.FAIL_HANDLER)) {
      List<CompletableFuture<Void>> splits =
          events.stream()
              .filter(Event.SPLIT::equals)
              .map(_ -> startTask(this::splitQueue))
              .toList();
      redeliverDeadLetters();
      splits.forEach(CompletableFuture::join);
    }
  }

  @Override
  public void close() throws Exception {
    try (cluster;
        client) {
      for (RecordedGroup group : groups) {
        group.close();
      }
    }
  }

  private CompletableFuture<Void> startTask(Task task) {
    int delayMs = random.nextInt(MAX_EVENT_DELAY_MS);
    return CompletableFuture.runAsync(
        () -> {
          try {
            Thread.sleep(delayMs);
            task.run();
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  private void resetGroup(RecordedGroup group, ResetPlan plan) {
    int deliveryIndex = group.history.getDeliveryCount();
    log(group.name + " reset starts");
    try {
      admin.getConsumerGroups().applyReset(plan);
      group.history.requireReplay(deliveryIndex);
      log(group.name + " reset ends");
    } catch (PomeloException e) {
      log(group.name + " reset fails: " + e);
    }
  }

  /** No commit may return below the reset's offsets. */
  private void skipBacklog(RecordedGroup group, int firstNumber) throws Exception {
    IntStream.range(firstNumber, firstNumber + BURST_SIZE).forEach(group.history::allowOmission);
    ConsumerGroupAdmin consumerGroups = admin.getConsumerGroups();
    try {
      ResetPlan plan = consumerGroups.planReset(group.name, TOPIC, ResetTarget.toLatest());
      consumerGroups.applyReset(plan);
      log(group.name + " reset to the latest ends");
      for (int count = 0; count < 20; count++) {
        List<QueueLag> queues = consumerGroups.describeGroup(group.name).queues();
        for (ResetPlan.QueueReset reset : plan.queues()) {
          if (queues.stream()
              .filter(queue -> queue.topic().equals(TOPIC) && queue.queue() == reset.queue())
              .anyMatch(queue -> queue.committedOffset() < reset.newOffset())) {
            addViolation(group, "has undone " + reset + ": " + queues);
            return;
          }
        }
        Thread.sleep(200);
      }
    } catch (PomeloException e) {
      log(group.name + " reset to the latest or its check fails: " + e);
    }
  }

  private void seekMember(RecordedGroup group, ResetPlan plan) {
    int deliveryIndex = group.history.getDeliveryCount();
    if (group.trySeek(plan)) {
      group.history.requireReplay(deliveryIndex);
      log(group.name + " seek ends");
    }
  }

  private void addDeadLetter(RecordedGroup group, int number) {
    group.history.allowOmission(number);
    log(group.name + " dead letter " + number + " starts");
    try {
      admin.getDeadLetters().addDeadLetter(group.name, messageIds.get(number));
      additions.get(group).put(number, true);
      log(group.name + " dead letter " + number + " ends");
    } catch (PomeloException e) {
      additions.get(group).putIfAbsent(number, false);
      log(group.name + " dead letter " + number + " fails: " + e);
    }
  }

  private void restartMember(RecordedGroup group) throws Exception {
    log(group.name + " restart starts");
    group.restartMember();
    log(group.name + " restart ends");
  }

  private void closeConnections(RecordedGroup group) throws ReflectiveOperationException {
    log(group.name + " reconnects");
    group.closeConnections();
  }

  private synchronized void splitQueue() {
    log("split starts");
    try {
      admin.getGrowth().raiseQueueCount(TOPIC, admin.describeTopic(TOPIC).getQueueCount() + 1);
      log("split ends");
    } catch (PomeloException e) {
      log("split fails: " + e);
    }
  }

  /** Alternately moves queues to group 1, and back. */
  private void moveQueues() throws Exception {
    isSpread = !isSpread;
    log("move starts");
    awaitCondition(
        () -> {
          if (isSpread) {
            admin.getGrowth().startRebalance();
          } else {
            admin.getGrowth().setGroupStatus(cluster.getNodeCount() / 3 - 1, GroupStatus.DRAINING);
          }
          return true;
        });
    awaitCondition(() -> admin.describeTopic(TOPIC).listGroupIds().size() == (isSpread ? 2 : 1));
    log("move ends");
  }

  private int findControllerLeader() {
    return cluster.getNodeStates().stream()
        .filter(state -> String.valueOf(state.controllerRole()).equalsIgnoreCase("leader"))
        .mapToInt(state -> state.nodeId())
        .findFirst()
        .orElse(0);
  }

  private void killNodes(List<Integer> nodeIds) throws Exception {
    log("kill of nodes " + nodeIds);
    cluster.killNodes(nodeIds);
    cluster.restartNodes(nodeIds);
    log("restart of nodes " + nodeIds + " ends");
  }

  private void pauseNode(int nodeId) throws Exception {
    List<Long> pids = cluster.findPid(nodeId).stream().toList();
    log("pause of node " + nodeId);
    Scenario.sendSignal("-STOP", pids);
    Thread.sleep(4000);
    Scenario.sendSignal("-CONT", pids);
  }

  private void sendMessages(int count) {
    messageIds.addAll(
        IntStream.range(messageIds.size(), messageIds.size() + count)
            .mapToObj(
                number ->
                    producer.sendAsync(
                        Message.builder(TOPIC)
                            .key("key-" + number % KEY_COUNT)
                            .body(Integer.toString(number))
                            .build()))
            .toList()
            .stream()
            .map(result -> result.join().getMessageId())
            .toList());
  }

  private void awaitDeliveries() throws Exception {
    if (awaitCondition(
        () -> admin.listOperations().isEmpty() && groups.stream().allMatch(this::isFinished))) {
      return;
    }
    for (RecordedGroup group : groups) {
      if (!isFinished(group)) {
        BitSet missing = group.history.listMissingNumbers(messageIds.size());
        addViolation(
            group,
            "lacks %d messages, such as %s; %s"
                .formatted(
                    missing.cardinality(),
                    missing.stream().limit(8).boxed().toList(),
                    admin.getConsumerGroups().describeGroup(group.name).queues()));
      }
    }
    admin.listOperations().forEach(operation -> violations.add(operation + " has not ended"));
  }

  private boolean isFinished(RecordedGroup group) {
    return group.history.listMissingNumbers(messageIds.size()).isEmpty()
        && admin.getConsumerGroups().listSubscriptions(group.name).stream()
            .anyMatch(totals -> totals.topic().equals(TOPIC) && totals.lag() == 0);
  }

  private void checkHistories(boolean isRebalanced) throws IOException {
    for (RecordedGroup group : groups) {
      List<String> gaps = group.history.listGaps();
      if (!gaps.isEmpty() && (!isRebalanced || group.isOrdered())) {
        addViolation(group, "has %d gaps: %s".formatted(gaps.size(), gaps.getFirst()));
      }
      List<DeliveryHistory.Delivery> rewinds = group.history.listRewinds();
      if (!rewinds.isEmpty()) {
        addViolation(
            group,
            "repeats %d messages of earlier rounds: %s"
                .formatted(rewinds.size(), rewinds.getFirst()));
      }
    }
    log(
        "round ends with calls "
            + groups.stream().map(group -> group.history.getDeliveryCount()).toList());
  }

  /** Each addition that succeeded has one dead letter, and each dead letter can be redelivered. */
  private void redeliverDeadLetters() throws Exception {
    Map<RecordedGroup, BooleanSupplier> arrivals = new HashMap<>();
    for (RecordedGroup group : groups) {
      List<DeadLetter> letters =
          admin.getDeadLetters().listDeadLetters(group.name, MessageQuery.ALL, 100);
      List<Integer> numbers =
          letters.stream()
              .map(letter -> Integer.parseInt(new String(letter.copy().body(), UTF_8)))
              .toList();
      for (Map.Entry<Integer, Boolean> addition : additions.get(group).entrySet()) {
        long copyCount = numbers.stream().filter(addition.getKey()::equals).count();
        boolean isHandled = group.history.isDeliveredSince(0, addition.getKey());
        if (addition.getValue() ? copyCount != 1 : copyCount == 0 && !isHandled) {
          addViolation(group, "has %d dead letters of %s".formatted(copyCount, addition));
        }
      }
      int deliveryIndex = group.history.getDeliveryCount();
      log(group.name + " redelivery of " + numbers);
      if (!letters.isEmpty()) {
        admin
            .getDeadLetters()
            .resolveDeadLetters(
                group.name,
                letters.stream().map(letter -> letter.copy().messageId()).toList(),
                DeadLetterAdmin.Resolution.REDELIVER);
      }
      arrivals.put(
          group,
          () ->
              numbers.stream()
                  .allMatch(number -> group.history.isDeliveredSince(deliveryIndex, number)));
    }
    awaitCondition(() -> arrivals.values().stream().allMatch(BooleanSupplier::getAsBoolean));
    for (RecordedGroup group : groups) {
      if (!arrivals.get(group).getAsBoolean()) {
        addViolation(group, "lacks a redelivered dead letter");
      }
    }
    // A lite-pull consumer's replay of one message shows as lag until the next message.
    sendMessages(4 * KEY_COUNT);
    awaitDeliveries();
  }

  private boolean awaitCondition(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        if (condition.getAsBoolean()) {
          return true;
        }
      } catch (PomeloException e) {
        log("query fails: " + e);
      }
      groups.forEach(RecordedGroup::requestRebalance);
      Thread.sleep(300);
    }
    return false;
  }

  private void addViolation(RecordedGroup group, String description) throws IOException {
    violations.add("round %d: %s %s".formatted(roundIndex, group.name, description));
    log("VIOLATION " + violations.getLast());
    Files.write(
        directory.resolve("calls-%d-%s.txt".formatted(roundIndex, group.name)),
        group.history.listDeliveries().stream().map(Object::toString).toList());
  }

  private static void log(String text) {
    System.out.println(System.currentTimeMillis() + " " + text);
  }
}
