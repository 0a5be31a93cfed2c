package io.pomelo.simulation.growth;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Starts a run with generations of sealed queues that have a backlog, timers and open transactions,
 * and keeps sending through their conversion. A merge renumbers offsets, and a timer of a sealed
 * queue has no order, so the main workload's checker does not apply.
 */
public final class SealedWorkload {
  private static final String TOPIC = "legacy";
  private static final int KEY_COUNT = 12;
  private static final long MAX_DELAY_MS = 40_000;
  private static final int MAX_DECISION_ATTEMPTS = 30;
  private static final long TIMEOUT_NANOS = 90 * Kernel.SECOND;

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private final SimulatedClient process;
  private final TransactionProducer producer;
  private final Map<String, TransactionState> statesByTransactionId = new HashMap<>();

  /** For each consumer group, the numbers in the order of their first delivery. */
  private final List<Set<Integer>> deliveries = new ArrayList<>();

  private final BitSet requiredNumbers = new BitSet();
  private final BitSet uncommittedNumbers = new BitSet();
  private final BitSet timerNumbers = new BitSet();
  private int nextNumber;

  /** Returns once the queues are sealed. No fault may have begun, and no node be upgraded. */
  public SealedWorkload(Kernel kernel, SimulatedCluster cluster, SimulatedWorkload workload) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;
    random = kernel.getRandom();
    process = workload.startProcess(TOPIC);
    producer =
        process
            .getClient()
            .newTransactionProducer(
                TOPIC,
                check ->
                    statesByTransactionId.getOrDefault(
                        check.transactionId(), TransactionState.ROLLED_BACK),
                ProducerOptions.DEFAULT.withBlockWhenFull(false));
    int queueCount = cluster.getSettings().groupCount() * random.nextInt(1, 4);
    process.handleResult(
        process
            .getClient()
            .newAdminClient()
            .createTopicAsync(TOPIC, queueCount, TopicSettings.NONE),
        _ -> {
          process.scheduleStep(0, () -> startConsumer("legacy-live", 0));
          process.scheduleStep(0, () -> startConsumer("legacy-late", MAX_DELAY_MS));
        },
        process::reportUnexpected);
    kernel.runUntil(
        "the sealed topic has subscriptions", TIMEOUT_NANOS, () -> deliveries.size() == 2);
    scheduleSend();
    for (int generation = random.nextInt(1, 4); generation > 0; generation--) {
      kernel.runFor(random.nextLong(Kernel.SECOND));
      int newCount = queueCount += random.nextInt(1, 5);
      UUID requestId = new UUID(random.nextLong(), random.nextLong());
      kernel.runUntil(
          "the split is proposed",
          TIMEOUT_NANOS,
          () -> OldSplits.trySealQueues(cluster, requestId, TOPIC, newCount));
      awaitLayout("the queues are sealed", topic -> topic.getQueueCount() == newCount);
      kernel.getTrace().countEvent(GrowthEvent.QUEUES_SEALED);
    }
  }

  public void awaitConversion() {
    awaitLayout("the sealed queues are converted", topic -> topic.sealedRanges().isEmpty());
  }

  /** All queues must have been consumed. */
  public void checkCompleteHistory() {
    for (Set<Integer> numbers : deliveries) {
      requiredNumbers.stream()
          .filter(number -> !numbers.contains(number))
          .forEach(number -> kernel.failRun("P1: legacy message " + number + " never arrived"));
      int[] lastNumbers = new int[KEY_COUNT];
      for (int number : numbers) {
        if (requiredNumbers.get(number) && !timerNumbers.get(number)) {
          if (number < lastNumbers[number % KEY_COUNT]) {
            kernel.failRun(
                "P2: legacy message %d arrived after %d"
                    .formatted(number, lastNumbers[number % KEY_COUNT]));
          }
          lastNumbers[number % KEY_COUNT] = number;
        }
      }
    }
  }

  private void awaitLayout(String description, Predicate<TopicMetadata> condition) {
    kernel.runUntil(
        description,
        TIMEOUT_NANOS,
        () ->
            cluster.allBrokersMatch(
                broker -> condition.test(broker.getMetadata().getTopic(TOPIC))));
  }

  /** Subscribes, and then stays away for up to {@code maxAbsenceMs}. */
  private void startConsumer(String group, long maxAbsenceMs) {
    Set<Integer> numbers = new LinkedHashSet<>();
    joinGroup(
        group,
        numbers,
        consumer ->
            process.handleResult(
                consumer.closeAsync(),
                _ -> {
                  deliveries.add(numbers);
                  process.scheduleStep(
                      random.nextLong(maxAbsenceMs + 1) * Kernel.MILLISECOND,
                      () -> joinGroup(group, numbers, _ -> {}));
                },
                process::reportUnexpected));
  }

  private void joinGroup(
      String group, Set<Integer> numbers, java.util.function.Consumer<Consumer> onStarted) {
    process.handleResult(
        process
            .getClient()
            .newConsumer(group)
            .topics(TOPIC)
            .ordered()
            .startAsync(message -> recordDelivery(message, numbers)),
        consumer -> process.scheduleStep(0, () -> onStarted.accept(consumer)),
        _ ->
            process.scheduleStep(
                100 * Kernel.MILLISECOND, () -> joinGroup(group, numbers, onStarted)));
  }

  private void recordDelivery(ReceivedMessage message, Set<Integer> numbers) {
    int number = Integer.parseInt(message.getBodyAsString());
    if (uncommittedNumbers.get(number)) {
      kernel.failRun("P3: legacy message " + number + " arrived without a commit");
    }
    numbers.add(number);
  }

  private void scheduleSend() {
    process.scheduleStep(
        random.nextLong(100 * Kernel.MILLISECOND),
        () -> {
          if (workload.isSending()) {
            sendMessage(nextNumber++);
            scheduleSend();
          }
        });
  }

  private void sendMessage(int number) {
    Message.Builder message =
        Message.builder(TOPIC).key("key-" + number % KEY_COUNT).body(Integer.toString(number));
    if (random.nextBoolean(0.2)) {
      timerNumbers.set(number);
      message.delay(Duration.ofMillis(random.nextLong(1, MAX_DELAY_MS)));
    } else if (random.nextBoolean(0.1)) {
      uncommittedNumbers.set(number);
      process.handleResult(
          producer.prepareAsync(List.of(message.build())),
          transaction -> scheduleDecision(transaction, number),
          _ -> {});
      return;
    }
    process.handleResult(
        producer.sendAsync(message.build()), _ -> requiredNumbers.set(number), _ -> {});
  }

  private void scheduleDecision(Transaction transaction, int number) {
    statesByTransactionId.put(transaction.getId(), TransactionState.UNKNOWN);
    process.scheduleStep(
        random.nextLogUniform(1, MAX_DELAY_MS) * Kernel.MILLISECOND,
        () -> {
          boolean isCommit = random.nextBoolean(0.8);
          statesByTransactionId.put(
              transaction.getId(),
              isCommit ? TransactionState.COMMITTED : TransactionState.ROLLED_BACK);
          uncommittedNumbers.set(number, !isCommit);
          sendDecision(transaction, number, MAX_DECISION_ATTEMPTS);
        });
  }

  /** After a skip of the clocks, the next check is too far away to replace a failed decision. */
  private void sendDecision(Transaction transaction, int number, int attemptCount) {
    boolean isCommit = !uncommittedNumbers.get(number);
    process.handleResult(
        isCommit ? transaction.commitAsync() : transaction.rollbackAsync(),
        _ -> requiredNumbers.set(number, isCommit),
        _ -> {
          if (attemptCount > 1) {
            process.scheduleStep(
                Kernel.SECOND, () -> sendDecision(transaction, number, attemptCount - 1));
          }
        });
  }
}
