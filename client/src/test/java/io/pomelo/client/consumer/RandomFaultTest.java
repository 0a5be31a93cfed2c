package io.pomelo.client.consumer;

import static io.pomelo.client.consumer.ScriptedBrokerGroup.QUEUE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.consumer.QueueProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks ordered delivery under seeded handler failures, revocations, expiries and node faults. */
class RandomFaultTest {
  private static final int KEY_COUNT = 12;

  private final ConsumerFixture fixture = new ConsumerFixture();
  private final ScriptedBrokerGroup brokers = fixture.brokers;
  private final int[] sentCounts = new int[KEY_COUNT];
  private final int[] nextSequences = new int[KEY_COUNT];
  private final List<BitSet> handledOffsets = List.of(new BitSet(), new BitSet());
  private final Set<Integer> runningKeys = new HashSet<>();
  private final List<String> violations = new ArrayList<>();
  private final Set<String> slowKeys = new HashSet<>();
  private Random random;
  private int stepCount;
  private boolean isInjecting = true;

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noMessageIsSkippedReorderedOrCommittedUnhandled(int seed) {
    random = new Random(seed);
    fixture.startConsumer(newBuilder(), this::handleMessage);
    injectFaultsAndCheck();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldWithSlowCallsAndBatches(int seed) {
    random = new Random(seed);
    CompletableFuture<Consumer> start =
        seed % 2 == 0
            ? newBuilder().startAsync(message -> handleSlowly(List.of(message)))
            : newBuilder().maxBatchSize(8).startBatchAsync(this::handleSlowly);
    injectFaultsAndCheck();
    assertThat(start).isCompleted();
  }

  private ConsumerBuilder newBuilder() {
    return fixture
        .newBuilder()
        .prefetchBytes(16 << 10)
        .commitInterval(Duration.ofMillis(100))
        .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(200));
  }

  /** Messages and faults continue during the slow calls. */
  private void handleSlowly(List<ReceivedMessage> messages) throws IOException {
    List<String> keys = messages.stream().map(ReceivedMessage::getKey).distinct().toList();
    if (!Collections.disjoint(slowKeys, keys)) {
      violations.add("keys " + keys + " ran during a call of " + slowKeys);
    }
    if (isInjecting && slowKeys.size() < 3 && random.nextInt(100) == 0) {
      slowKeys.addAll(keys);
      IntStream.range(0, random.nextInt(40)).forEach(step -> runStep());
      keys.forEach(slowKeys::remove);
    }
    for (ReceivedMessage message : messages) {
      handleMessage(message);
    }
  }

  private void runStep() {
    IntStream.range(0, random.nextInt(10)).forEach(i -> appendMessage());
    injectFault();
    fixture.advanceMs(random.nextInt(200));
    isInjecting = ++stepCount < 300;
  }

  private void injectFaultsAndCheck() {
    while (isInjecting) {
      runStep();
      checkCommittedProgress();
    }
    IntStream.range(0, 3).forEach(brokers::resumeNode);
    fixture.advanceMs(10_000);
    IntStream.range(0, QUEUE_COUNT).forEach(this::assignIfReleased);
    fixture.advanceMs(60_000);

    assertThat(violations).isEmpty();
    assertThat(nextSequences).isEqualTo(sentCounts);
    assertThat(IntStream.range(0, QUEUE_COUNT))
        .allMatch(id -> brokers.getProgress(id).watermark() == brokers.getEndOffset(id));
  }

  private void appendMessage() {
    int key = random.nextInt(1 + random.nextInt(KEY_COUNT));
    String padding = " ".repeat(random.nextInt(20) == 0 ? 6000 : 100);
    brokers.appendMessage(
        key % QUEUE_COUNT, Integer.toString(key), "", sentCounts[key]++ + padding);
  }

  private void handleMessage(ReceivedMessage message) throws IOException {
    int key = Integer.parseInt(message.getKey());
    int sequence = Integer.parseInt(message.getBodyAsString().strip());
    if (!runningKeys.add(key) || sequence > nextSequences[key]) {
      violations.add(
          "key "
              + key
              + " got sequence "
              + sequence
              + ", expected at most "
              + nextSequences[key]
              + " and no concurrent call");
    }
    if (runningKeys.size() < 4 && random.nextInt(50) == 0) {
      fixture.advanceMs(random.nextInt(700));
    }
    runningKeys.remove(key);
    if (random.nextInt(10) == 0) {
      throw new IOException("injected failure");
    }
    nextSequences[key] = sequence + 1;
    handledOffsets.get(message.getQueueIndex()).set((int) message.getOffset());
  }

  private void injectFault() {
    switch (random.nextInt(30)) {
      case 0 -> brokers.endMembership();
      case 1 -> brokers.killNode(random.nextInt(3));
      case 2 -> brokers.pauseNode(random.nextInt(3));
      case 3, 4 -> brokers.revokeQueue(random.nextInt(QUEUE_COUNT));
      case 5, 6, 7, 8, 9 -> brokers.resumeNode(random.nextInt(3));
      default -> assignIfReleased(random.nextInt(QUEUE_COUNT));
    }
  }

  private void assignIfReleased(int queueId) {
    if (brokers.hasMember() && !brokers.isGranted(queueId)) {
      brokers.assignQueue(queueId);
    }
  }

  private void checkCommittedProgress() {
    for (int queueId = 0; queueId < QUEUE_COUNT; queueId++) {
      QueueProgress progress = brokers.getProgress(queueId);
      BitSet offsets = new BitSet();
      offsets.set(0, (int) progress.watermark());
      progress
          .ranges()
          .forEach(range -> offsets.set((int) range.startOffset(), (int) range.endOffset()));
      offsets.andNot(handledOffsets.get(queueId));
      assertThat(offsets.stream())
          .as("committed and unhandled offsets of queue %d", queueId)
          .isEmpty();
    }
  }
}
