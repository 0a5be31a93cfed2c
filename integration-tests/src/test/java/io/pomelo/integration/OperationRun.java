package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;

/**
 * Runs dead-letter moves and resets of stopped consumer groups during a disturbance. A third of the
 * callers close their client in the middle of the call.
 */
final class OperationRun implements AutoCloseable {
  enum Disturbance {
    SPLIT,
    MOVE,
    KILL_LEADER,
    KILL_CONTROLLER,
    PAUSE_CONTROLLER,
    KILL_ALL
  }

  private interface Task {
    void run() throws Exception;
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int MESSAGE_COUNT = 300;

  private final LocalCluster cluster;
  private final PomeloClient client;
  private final AdminClient admin;
  private final Random random;
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
  private int roundIndex;

  OperationRun(Path directory, int groupCount, long seed) throws IOException, InterruptedException {
    cluster = TestClusters.startCluster(directory, groupCount);
    client = openClient();
    admin = client.newAdminClient();
    random = new Random(seed);
  }

  List<String> getViolations() {
    return violations;
  }

  Map<String, Integer> getOutcomeCounts() {
    return outcomeCounts;
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      client.close();
    }
  }

  void runRound(List<Disturbance> disturbances) {
    String topic = "orders-" + ++roundIndex;
    admin.createTopic(topic, 4);
    List<Subscriber> subscribers =
        List.of(
            new Subscriber(topic, Resolution.REPUBLISH),
            new Subscriber(topic, Resolution.REDELIVER));
    // This group retains every message during a removal.
    client.newConsumer(topic + "-idle").topics(topic).start(_ -> {}).close();
    ResetGroup resets = new ResetGroup(topic);
    List<String> ids = sendMessages(topic);
    AtomicBoolean isStopped = new AtomicBoolean();
    List<CompletableFuture<Void>> callers = new ArrayList<>();
    for (Subscriber subscriber : subscribers) {
      // Both callers name the same messages.
      callers.add(startTask(() -> subscriber.addDeadLetters(ids, isStopped)));
      callers.add(startTask(() -> subscriber.addDeadLetters(ids, isStopped)));
      callers.add(startTask(() -> subscriber.resolveDeadLetters(isStopped)));
    }
    callers.add(startTask(() -> resets.repeatResets(isStopped)));
    disturbances.stream()
        .map(disturbance -> startTask(() -> runDisturbance(disturbance, topic, subscribers)))
        .toList()
        .forEach(CompletableFuture::join);
    isStopped.set(true);
    callers.forEach(CompletableFuture::join);
    awaitOperations();
    subscribers.forEach(subscriber -> subscriber.checkMessages(ids));
  }

  /** A consumer group whose dead letters all get one resolution, each in at most one call. */
  private final class Subscriber {
    final String name;
    private final String topic;
    private final Resolution resolution;
    private final Set<String> addedIds = ConcurrentHashMap.newKeySet();
    private final Set<String> requestedLetterIds = new HashSet<>();
    private final Set<String> resolvedLetterIds = new HashSet<>();

    Subscriber(String topic, Resolution resolution) {
      this.topic = topic;
      this.resolution = resolution;
      name = topic + "-" + resolution;
      client.newConsumer(name).topics(topic).start(_ -> {}).close();
      admin.createTopic("%DLQ%" + name, 2);
    }

    void addDeadLetters(List<String> ids, AtomicBoolean isStopped) {
      for (int index = 0; index < ids.size() && !isStopped.get(); index++) {
        String id = ids.get(index);
        if (callOperation("add", caller -> caller.getDeadLetters().addDeadLetterAsync(name, id))) {
          addedIds.add(id);
        }
      }
    }

    void resolveDeadLetters(AtomicBoolean isStopped) throws InterruptedException {
      while (!isStopped.get()) {
        Thread.sleep(300);
        try {
          List<String> letterIds =
              listLetters().stream()
                  .map(letter -> letter.copy().messageId())
                  .filter(requestedLetterIds::add)
                  .toList();
          if (!letterIds.isEmpty()
              && callOperation(
                  resolution.name(),
                  caller ->
                      caller
                          .getDeadLetters()
                          .resolveDeadLettersAsync(name, letterIds, resolution))) {
            resolvedLetterIds.addAll(letterIds);
          }
        } catch (PomeloException e) {
          outcomeCounts.merge("list " + e.getErrorCode(), 1, Integer::sum);
        }
      }
    }

    private List<DeadLetter> listLetters() {
      return admin.getDeadLetters().listDeadLetters(name, MessageQuery.ALL, 10_000);
    }

    void checkMessages(List<String> ids) {
      List<MessageDetails> letters = findMessages("%DLQ%" + name);
      List<String> listedIds = listLetters().stream().map(DeadLetter::originalMessageId).toList();
      List<MessageDetails> messages = findMessages(topic);
      Map<String, Long> copyCounts = countBodies(messages);
      Map<String, Long> letterCounts = countBodies(letters);
      listLetters().stream()
          .filter(letter -> resolvedLetterIds.contains(letter.copy().messageId()))
          .forEach(letter -> violations.add(name + " still lists " + letter.copy().messageId()));
      for (int index = 0; index < ids.size(); index++) {
        String id = ids.get(index);
        long letterCount = letterCounts.getOrDefault(Integer.toString(index), 0L);
        int listedCount = Collections.frequency(listedIds, id);
        long republishedCount = copyCounts.get(Integer.toString(index)) - 1;
        boolean isAcknowledged =
            messages.stream()
                .filter(message -> message.messageId().equals(id))
                .flatMap(message -> message.deliveries().stream())
                .anyMatch(
                    delivery -> delivery.consumerGroup().equals(name) && delivery.acknowledged());
        boolean isConsistent =
            resolution == Resolution.REPUBLISH
                ? listedCount + republishedCount == (isAcknowledged ? 1 : 0)
                    && letterCount <= 1
                    && (isAcknowledged || !addedIds.contains(id))
                : listedCount == (isAcknowledged ? 1 : 0);
        // A group's removal deletes its resolved dead letters, so letterCount can be 0.
        if (!isConsistent) {
          violations.add(
              "%s: message %d has %d dead letters, %d listed, %d republished; acknowledged: %s"
                  .formatted(
                      name, index, letterCount, listedCount, republishedCount, isAcknowledged));
        }
      }
    }
  }

  /** Alternates between two offsets, which all queues have. */
  private final class ResetGroup {
    private final String name;
    private final String topic;

    ResetGroup(String topic) {
      this.topic = topic;
      name = topic + "-reset";
      client.newConsumer(name).topics(topic).start(_ -> {}).close();
    }

    void repeatResets(AtomicBoolean isStopped) {
      for (int count = 0; !isStopped.get(); count++) {
        try {
          long offset = 1L + count % 10;
          ResetPlan plan =
              admin.getConsumerGroups().planReset(name, topic, new ResetTarget.Offset(offset));
          boolean isConfirmed =
              callOperation("reset", caller -> caller.getConsumerGroups().applyResetAsync(plan));
          if (isConfirmed) {
            checkOffsets(offset);
          }
        } catch (PomeloException e) {
          outcomeCounts.merge("plan " + e.getErrorCode(), 1, Integer::sum);
        }
      }
    }

    /** A split's child acknowledges the offsets of its siblings, so only lower ones are wrong. */
    private void checkOffsets(long offset) {
      List<QueueLag> queues = admin.getConsumerGroups().describeGroup(name).queues();
      if (queues.size() == 4
          ? queues.stream().anyMatch(queue -> queue.committedOffset() != offset)
          : queues.stream().anyMatch(queue -> queue.committedOffset() < offset)) {
        violations.add("%s after a reset to %d: %s".formatted(name, offset, queues));
      }
    }
  }

  /** Returns whether the call succeeded. */
  private boolean callOperation(String name, Function<AdminClient, CompletableFuture<?>> call) {
    boolean isInterrupted = random.nextInt(3) == 0;
    String outcome = "success";
    try (PomeloClient caller = isInterrupted ? openClient() : null) {
      call.apply(caller == null ? admin : caller.newAdminClient())
          .get(isInterrupted ? random.nextInt(200) : TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      outcome = isInterrupted ? "interrupted" : "no response";
    } catch (ExecutionException e) {
      outcome = String.valueOf(e.getCause()).replaceAll("[0-9a-f-]*[0-9][0-9a-f-]*", "N");
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    outcomeCounts.merge(name + " " + outcome, 1, Integer::sum);
    return outcome.equals("success");
  }

  private void runDisturbance(Disturbance disturbance, String topic, List<Subscriber> subscribers)
      throws Exception {
    Thread.sleep(1000 + random.nextInt(2000));
    switch (disturbance) {
      case SPLIT -> {
        for (int queueCount = 5; queueCount < 12; queueCount++) {
          raiseQueueCount(topic, queueCount);
          for (Subscriber subscriber : subscribers) {
            raiseQueueCount("%DLQ%" + subscriber.name, queueCount);
          }
          Thread.sleep(random.nextInt(500));
        }
      }
      case MOVE -> {
        awaitSuccess(() -> admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING));
        awaitSuccess(() -> checkState(!admin.describeTopic(topic).listGroupIds().contains(1)));
      }
      case KILL_LEADER ->
          killNodes(
              List.of(cluster.awaitLeader(admin.describeTopic(topic).listGroupIds().getLast())));
      case KILL_CONTROLLER -> killNodes(List.of(findControllerLeader()));
      case KILL_ALL -> killNodes(cluster.listNodeIds());
      case PAUSE_CONTROLLER -> {
        String pid = cluster.findPid(findControllerLeader()).orElseThrow().toString();
        new ProcessBuilder("kill", "-STOP", pid).start().waitFor();
        Thread.sleep(3000);
        new ProcessBuilder("kill", "-CONT", pid).start().waitFor();
      }
    }
    Thread.sleep(2000);
  }

  private void raiseQueueCount(String topic, int queueCount) {
    awaitSuccess(
        () ->
            admin
                .getGrowth()
                .raiseQueueCount(
                    topic, Math.max(queueCount, admin.describeTopic(topic).getQueueCount())));
  }

  private int findControllerLeader() {
    return cluster.getNodeStates().stream()
        .filter(state -> String.valueOf(state.controllerRole()).equalsIgnoreCase("leader"))
        .mapToInt(state -> state.nodeId())
        .findFirst()
        .orElse(0);
  }

  private void killNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
    cluster.killNodes(nodeIds);
    cluster.restartNodes(nodeIds);
  }

  /** A message's body is its index, and every third has no key. */
  private List<String> sendMessages(String topic) {
    try (Producer producer = client.newProducer()) {
      return IntStream.range(0, MESSAGE_COUNT)
          .mapToObj(
              index ->
                  producer.sendAsync(
                      Message.builder(topic)
                          .key(index % 3 == 0 ? "" : "key-" + index % 50)
                          .body(Integer.toString(index))
                          .build()))
          .toList()
          .stream()
          .map(result -> result.join().getMessageId())
          .toList();
    }
  }

  private List<MessageDetails> findMessages(String topic) {
    return admin.getMessages().findMessages(MessageQuery.ALL.withTopic(topic)).readPage(10_000);
  }

  private static Map<String, Long> countBodies(List<MessageDetails> messages) {
    return messages.stream()
        .collect(
            Collectors.groupingBy(
                message -> new String(message.body(), UTF_8), Collectors.counting()));
  }

  private void awaitOperations() {
    awaitSuccess(() -> checkState(admin.listOperations().isEmpty()));
  }

  private static void checkState(boolean isExpected) {
    if (!isExpected) {
      throw new IllegalStateException("the cluster has not reached the expected state");
    }
  }

  private static void awaitSuccess(Task task) {
    Awaitility.await()
        .atMost(TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(task::run);
  }

  private PomeloClient openClient() {
    return PomeloClient.builder().servers(cluster.getServers()).build();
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
