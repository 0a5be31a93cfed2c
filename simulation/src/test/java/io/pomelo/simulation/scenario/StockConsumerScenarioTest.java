package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.stock.RemotingPorts;
import io.pomelo.simulation.stock.StockConsumer;
import io.pomelo.simulation.workload.SimulatedClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs models of the Remoting consumers against the production adapter, while connections break,
 * nodes and consumers are killed, and native consumers and operators change the progress. The
 * system property {@code scenario.seeds} sets the number of seeds.
 */
class StockConsumerScenarioTest {
  private static final String TOPIC = "positions";
  private static final String GROUP = "stock";
  private static final int KEY_COUNT = 4;
  private static final int ROUND_COUNT = 6;

  /** The cluster of one run. */
  enum Setup {
    /** Also checks that no key's handled messages have a gap. */
    ONE_QUEUE,
    /** The consumers take no locks, so a split may reorder a key. */
    SPLITS_AND_MOVES,
    /** Only checks that no message is skipped. */
    FORMAT_VERSION_3
  }

  record Run(Setup setup, long seed) {}

  private final List<String> trace = new ArrayList<>();
  private final List<String> messageIds = new ArrayList<>();
  private final List<String> keysByNumber = new ArrayList<>();
  private final Map<String, Integer> lastNumbersByKey = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  /** The messages that were handled since the last reset began. */
  private final BitSet handledNumbers = new BitSet();

  private final BitSet deadLetters = new BitSet();

  /** The dead letters that this round's reset has undone, which earlier responses have omitted. */
  private final BitSet formerDeadLetters = new BitSet();

  private Setup setup;
  private Scenario scenario;
  private SeededRandom random;
  private SimulatedClient process;
  private AdminClient admin;
  private Producer producer;
  private List<Machine> brokerNodes;
  private StockConsumer consumer;
  private int queueCount = 1;

  static Stream<Run> listRuns() {
    long firstSeed = Long.getLong("scenario.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("scenario.seeds", 3))
        .boxed()
        .flatMap(seed -> Stream.of(Setup.values()).map(setup -> new Run(setup, seed)));
  }

  @ParameterizedTest
  @MethodSource("listRuns")
  void consumersSkipNothing(Run run) {
    startCluster(run);
    startConsumer();
    scenario.runForMs(2000);
    try {
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound();
      }
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(run + ":\n" + String.join("\n", trace), e);
    }
  }

  static LongStream listSeeds() {
    return listRuns().mapToLong(Run::seed).distinct();
  }

  /** The split's child has both keys, and moves to the other broker group at a random time. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void pushConsumerOmitsWhatANativeConsumerHasAcknowledgedDuringAMove(long seed) {
    startCluster(new Run(Setup.SPLITS_AND_MOVES, seed));
    sendMessage("failing");
    sendMessage("order");
    splitQueues();
    scenario.runForMs(random.nextLogUniform(1, 200));
    sendMessage("order");
    Consumer member = startNativeConsumer("failing");
    scenario.runUntil("the key's messages are handled", () -> handledNumbers.get(2));
    // A close during the move can lose uncommitted progress, which only causes duplicates.
    while (scenario.awaitResult(admin.getConsumerGroups().listSubscriptionsAsync(GROUP)).stream()
        .noneMatch(subscription -> subscription.lag() == 1)) {
      scenario.runForMs(random.nextLogUniform(1, 100));
    }
    scenario.awaitResult(member.closeAsync());
    sendMessage("order");
    handledNumbers.clear();

    startConsumer(ConsumerKind.PUSH);

    scenario.runUntil("the last message is handled", () -> handledNumbers.get(3));
    assertThat(handledNumbers.stream()).as("%s", trace).containsExactly(0, 3);
  }

  private void startCluster(Run run) {
    setup = run.setup();
    scenario =
        Scenario.startWithSeed(
            run.seed(),
            setup == Setup.FORMAT_VERSION_3 ? FormatVersion.V3 : FormatVersion.CURRENT,
            setup == Setup.SPLITS_AND_MOVES ? 2 : 1);
    scenario.workload.stopSending();
    if (setup == Setup.SPLITS_AND_MOVES) {
      // A split then meets the consumer's buffered and uncommitted messages.
      scenario.changeSetting(ClusterSetting.SPLIT_DELAY, "0s");
    }
    scenario.cluster.addObserver(new RemotingPorts(scenario.cluster));
    random = scenario.kernel.getRandom();
    process = scenario.workload.startProcess("application");
    admin = process.getClient().newAdminClient();
    scenario.awaitResult(admin.createTopicAsync(TOPIC, 1, TopicSettings.NONE));
    int groupId =
        scenario
            .awaitResult(admin.describeClusterAsync())
            .getTopic(TOPIC)
            .listGroupIds()
            .getFirst();
    brokerNodes = scenario.cluster.getBrokerGroups().get(groupId).getMachines();
    producer = process.getClient().newProducer();
  }

  private void runRound() {
    if (random.nextBoolean(0.3)) {
      stopConsumer();
      sendMessages();
      Consumer member = startNativeConsumer(drawKey());
      scenario.runForMs(1000);
      scenario.awaitResult(member.closeAsync());
      startConsumer();
    } else {
      sendMessages();
    }
    injectFaults();
    scenario.awaitRecovery();
    switch (random.nextInt(3)) {
      case 0 -> resetToEarliest();
      case 1 -> addDeadLetter();
      default -> splitQueues();
    }
    injectFaults();
    scenario.awaitRecovery();
    scenario.runUntil("every message is handled", () -> listMissingNumbers().isEmpty());
    assertThat(violations).isEmpty();
    formerDeadLetters.clear();
  }

  private BitSet listMissingNumbers() {
    BitSet missing = new BitSet();
    missing.set(0, messageIds.size());
    missing.andNot(handledNumbers);
    missing.andNot(deadLetters);
    return missing;
  }

  private void sendMessages() {
    for (int count = random.nextInt(5, 25); count > 0; count--) {
      sendMessage(drawKey());
    }
    recordEvent("sent " + messageIds.size() + " messages in all");
  }

  private String drawKey() {
    return "key-" + random.nextInt(KEY_COUNT);
  }

  private void sendMessage(String key) {
    String body = StockConsumer.formatBody(keysByNumber.size());
    keysByNumber.add(key);
    Message message = Message.builder(TOPIC).key(key).body(body).build();
    messageIds.add(scenario.awaitResult(producer.sendAsync(message)).getMessageId());
  }

  private void injectFaults() {
    for (int count = random.nextInt(5); count > 0; count--) {
      scenario.runForMs(random.nextLogUniform(10, 1500));
      int choice = random.nextInt(10);
      if (choice < 6) {
        consumer.breakConnection();
      } else if (choice < 9) {
        stopConsumer();
        startConsumer();
      } else {
        scenario.awaitRecovery();
        Machine node = random.chooseElement(brokerNodes);
        recordEvent("kills node " + node.getConfig().nodeId());
        Scenario.stopNode(node).run();
      }
    }
  }

  private void startConsumer() {
    startConsumer(random.chooseElement(List.of(ConsumerKind.values())));
  }

  private void startConsumer(ConsumerKind kind) {
    recordEvent("starts a consumer of kind " + kind);
    BitSet omittedNumbers = (BitSet) deadLetters.clone();
    consumer =
        new StockConsumer(
            process.getRuntime(),
            new StockConsumer.Target(GROUP, TOPIC, brokerNodes),
            kind,
            "client-" + trace.size(),
            number -> {
              if (omittedNumbers.get(number)
                  && deadLetters.get(number)
                  && setup != Setup.FORMAT_VERSION_3) {
                violations.add("dead letter " + number + " reached a later consumer");
              }
              recordHandling(number);
            },
            this::recordEvent);
    consumer.raiseQueueCount(queueCount);
  }

  /** A commit that arrives after the next consumer's start could end that one's replay early. */
  private void stopConsumer() {
    consumer.killProcess();
    scenario.awaitRecovery();
    scenario.runForMs(2000);
  }

  private Consumer startNativeConsumer(String failingKey) {
    recordEvent("starts a native consumer that fails key " + failingKey);
    return scenario.awaitResult(
        process
            .getClient()
            .newConsumer(GROUP)
            .topics(TOPIC)
            .ordered()
            .startAsync(
                message -> {
                  int number = StockConsumer.parseBody(message.getBodyAsString());
                  if (keysByNumber.get(number).equals(failingKey)) {
                    throw new IllegalStateException("scripted failure");
                  }
                  recordHandling(number);
                }));
  }

  private void resetToEarliest() {
    recordEvent("resets the group");
    handledNumbers.clear();
    formerDeadLetters.or(deadLetters);
    deadLetters.clear();
    if (setup == Setup.FORMAT_VERSION_3) {
      changeProgress(Action.RESET, 0);
      return;
    }
    var groups = admin.getConsumerGroups();
    scenario.awaitResult(
        groups.applyResetAsync(
            scenario.awaitResult(groups.planResetAsync(GROUP, TOPIC, ResetTarget.toEarliest()))));
    recordEvent("has reset the group");
  }

  private void addDeadLetter() {
    int number = listMissingNumbers().length() - 1;
    if (number < 0) {
      return;
    }
    recordEvent("dead-letters " + number);
    deadLetters.set(number);
    if (setup == Setup.FORMAT_VERSION_3) {
      changeProgress(Action.ACKNOWLEDGE, number);
      return;
    }
    CompletableFuture<?> addition =
        admin.getDeadLetters().addDeadLetterAsync(GROUP, messageIds.get(number));
    scenario.runUntil("dead-letter add ends", addition::isDone);
    // The command fails if the consumer has committed the message meanwhile.
    if (addition.isCompletedExceptionally()) {
      recordEvent("dead-letter add failed: " + addition.exceptionNow());
      deadLetters.clear(number);
    }
  }

  /** Sends the request of release 0.3's command line. */
  private void changeProgress(Action action, long offset) {
    TopicMetadata topic = scenario.awaitResult(admin.describeClusterAsync()).getTopic(TOPIC);
    Machine leader = scenario.awaitLeader();
    CompletableFuture<ErrorCode> outcome = new CompletableFuture<>();
    SingleRequest.sendRequest(
        leader.getHost(),
        new EventLoop(process.getProcess(), () -> {}),
        leader,
        FrameType.CHANGE_PROGRESS,
        new ChangeProgressRequest(
            new SubscriptionId(GROUP, topic.topicId()),
            false,
            action,
            List.of(new QueueOffset(topic.listQueues().getFirst().queueId(), offset))),
        _ -> outcome.complete(ErrorCode.NONE),
        (errorCode, _) -> outcome.complete(errorCode));
    assertThat(scenario.awaitResult(outcome)).isEqualTo(ErrorCode.NONE);
  }

  private void splitQueues() {
    if (setup == Setup.SPLITS_AND_MOVES && queueCount < 4) {
      queueCount *= 2;
      recordEvent("raises the queue count to " + queueCount);
      scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(TOPIC, queueCount));
      if (consumer != null) {
        consumer.raiseQueueCount(queueCount);
      }
    }
  }

  private void recordHandling(int number) {
    recordEvent("handles " + number);
    handledNumbers.set(number);
    String key = keysByNumber.get(number);
    int lastNumber = lastNumbersByKey.getOrDefault(key, -1);
    for (int earlier = lastNumber + 1; earlier < number; earlier++) {
      if (setup == Setup.ONE_QUEUE
          && keysByNumber.get(earlier).equals(key)
          && !deadLetters.get(earlier)
          && !formerDeadLetters.get(earlier)) {
        violations.add(
            "message %d follows %d of its key without %d".formatted(number, lastNumber, earlier));
      }
    }
    lastNumbersByKey.put(key, number);
  }

  private void recordEvent(String description) {
    trace.add(scenario.kernel.getTimeNanos() / 1_000_000 + " ms: " + description);
  }
}
