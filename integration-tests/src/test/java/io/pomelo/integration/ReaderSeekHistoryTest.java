package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReadPosition;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A reader's seeks meet splits, moves and failovers. A message's body is its number. */
@Timeout(300)
class ReaderSeekHistoryTest {
  private static final String TOPIC = "orders";
  private static final int KEY_COUNT = 32;

  @TempDir Path directory;

  private final List<Integer> numbers = Collections.synchronizedList(new ArrayList<>());
  private final Map<Integer, Long> nextOffsets = new ConcurrentHashMap<>();
  private LocalCluster cluster;
  private PomeloClient client;
  private AdminClient admin;
  private Producer producer;
  private Consumer reader;
  private int sentCount;

  @BeforeEach
  void startReader() throws IOException, InterruptedException {
    cluster = TestClusters.startCluster(directory, 1);
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    admin.createTopic(TOPIC, 2);
    producer = client.newProducer();
    reader = client.newReader().topics(TOPIC).orderedByQueue().start(this::recordMessage);
    sendAndAwaitMessages();
  }

  @AfterEach
  void stopCluster() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void seekToACheckpointFromBeforeASplitReplaysAllLaterMessages() {
    int firstNumber = sentCount;
    ReadPosition checkpoint = ReadPosition.ofOffsets(Map.of(TOPIC, nextOffsets));
    sendAndAwaitMessages();
    admin.getGrowth().raiseQueueCount(TOPIC, 4);
    sendAndAwaitMessages();

    numbers.clear();
    reader.seek(checkpoint);
    sendAndAwaitMessages();

    // The new queues also repeat their keys' earlier messages.
    numbers.removeIf(number -> number < firstNumber);
    checkNumbers(firstNumber);
  }

  @Test
  void seeksDuringSplitsMovesAndAFailoverReplayEachMessageOnce() throws Exception {
    cluster.addGroups(1);
    List<ThrowingRunnable> changes =
        List.of(
            () -> admin.getGrowth().raiseQueueCount(TOPIC, 3),
            () -> admin.getGrowth().raiseQueueCount(TOPIC, 7),
            () -> moveQueues(() -> admin.getGrowth().startRebalance(), 2),
            () -> cluster.killNode(cluster.awaitLeader(0)),
            () -> admin.getGrowth().raiseQueueCount(TOPIC, 16),
            () -> moveQueues(() -> admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING), 1));
    for (ThrowingRunnable change : changes) {
      int firstNumber = sentCount;
      Instant time = Instant.now().plusMillis(1);
      awaitAssertion(() -> assertThat(Instant.now()).isAfter(time));
      sendAndAwaitMessages();
      CompletableFuture<Void> running =
          CompletableFuture.runAsync(() -> awaitAssertion(change), Thread::startVirtualThread);
      do {
        checkSeek(ReadPosition.ofTime(time), firstNumber);
      } while (!running.isDone());
      running.join();
    }
    // A later split must not return to the last seek's position.
    numbers.clear();
    int firstNumber = sentCount;
    admin.getGrowth().raiseQueueCount(TOPIC, 32);
    sendAndAwaitMessages();
    checkNumbers(firstNumber);
  }

  private void moveQueues(Runnable start, int groupCount) {
    start.run();
    awaitAssertion(() -> assertThat(admin.describeTopic(TOPIC).listGroupIds()).hasSize(groupCount));
  }

  private void checkSeek(ReadPosition position, int firstNumber) {
    numbers.clear();
    reader.seek(position);
    sendAndAwaitMessages();
    checkNumbers(firstNumber);
  }

  private void checkNumbers(int firstNumber) {
    assertThat(groupByKey(List.copyOf(numbers)))
        .as("messages since the seek")
        .isEqualTo(groupByKey(IntStream.range(firstNumber, sentCount).boxed().toList()));
  }

  private static Map<Integer, List<Integer>> groupByKey(List<Integer> numbers) {
    return numbers.stream().collect(Collectors.groupingBy(number -> number % KEY_COUNT));
  }

  /** Sends one message for each key, whose receipt follows that of the key's earlier ones. */
  private void sendAndAwaitMessages() {
    List<Integer> sent = IntStream.range(sentCount, sentCount + KEY_COUNT).boxed().toList();
    sentCount += KEY_COUNT;
    sent.stream()
        .map(
            number ->
                producer.sendAsync(
                    Message.builder(TOPIC)
                        .key("key-" + number % KEY_COUNT)
                        .body(number.toString())
                        .build()))
        .toList()
        .forEach(CompletableFuture::join);
    awaitAssertion(() -> assertThat(List.copyOf(numbers)).containsAll(sent));
  }

  private void recordMessage(ReceivedMessage message) {
    nextOffsets.put(message.getQueueIndex(), message.getOffset() + 1);
    numbers.add(Integer.parseInt(message.getBodyAsString()));
  }

  private static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await()
        .atMost(Duration.ofSeconds(70))
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .untilAsserted(assertion);
  }
}
