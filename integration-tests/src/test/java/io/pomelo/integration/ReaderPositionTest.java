package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReadPosition;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaderPositionTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int KEY_COUNT = 40;

  private static LocalCluster cluster;
  private static PomeloClient client;
  private static Producer producer;

  private final Map<String, List<String>> bodiesByKey = new ConcurrentHashMap<>();
  private final Map<Integer, Long> checkpoint = new ConcurrentHashMap<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(512L << 20).start();
    client = PomeloClient.builder().servers(cluster.getServers()).requestTimeout(TIMEOUT).build();
    producer = client.newProducer();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (LocalCluster _ = cluster;
        PomeloClient _ = client) {}
  }

  @Test
  void readerStartsAtATimeAndSeeksBack() {
    client.newAdminClient().createTopic("timed", 4);
    sendToAllKeys("timed", "early");
    // A search by time may include the preceding second.
    Instant time = Instant.now().plusSeconds(3);
    await().atMost(TIMEOUT).until(() -> Instant.now().isAfter(time));
    sendToAllKeys("timed", "late");

    try (Consumer reader =
        newReader("timed").startAt(ReadPosition.ofTime(time)).start(this::recordMessage)) {
      awaitBodies("late");
      reader.seek(ReadPosition.ofOffset(0));
      awaitBodies("late", "early", "late");
    }
  }

  @Test
  void checkpointSkipsNothingAfterASplitAndAMove() throws Exception {
    client.newAdminClient().createTopic("grown", 2);
    sendToAllKeys("grown", "first");
    try (Consumer _ = newReader("grown").start(this::recordMessage)) {
      awaitBodies("first");
    }
    ReadPosition position = ReadPosition.ofOffsets(Map.of("grown", checkpoint));
    sendToAllKeys("grown", "second");
    client.newAdminClient().getGrowth().raiseQueueCount("grown", 4);
    cluster.addGroups(1);
    client.newAdminClient().getGrowth().startRebalance();
    await()
        .atMost(TIMEOUT)
        .until(() -> client.newAdminClient().describeTopic("grown").listGroupIds().size() == 2);
    sendToAllKeys("grown", "third");
    bodiesByKey.clear();

    Map<String, Integer> queuesByKey = new ConcurrentHashMap<>();
    try (Consumer _ =
        newReader("grown")
            .startAt(position)
            .start(
                message -> {
                  queuesByKey.put(message.getKey(), message.getQueueIndex());
                  recordMessage(message);
                })) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  bodiesByKey.values().stream().filter(bodies -> bodies.contains("third")).count()
                      == KEY_COUNT);
    }

    assertThat(queuesByKey.values()).contains(0, 1, 2, 3);
    bodiesByKey.forEach(
        (key, bodies) ->
            assertThat(bodies)
                .as(key)
                .isEqualTo(
                    queuesByKey.get(key) < 2
                        ? List.of("second", "third")
                        : List.of("first", "second", "third")));
  }

  @Test
  void seekWaitsForARunningCallAndDiscardsBufferedMessages() throws Exception {
    client.newAdminClient().createTopic("buffered", 1);
    IntStream.range(0, 5)
        .forEach(index -> producer.send(Message.builder("buffered").body("" + index).build()));
    CountDownLatch release = new CountDownLatch(1);
    try (Consumer reader =
        newReader("buffered")
            .start(
                message -> {
                  recordMessage(message);
                  release.await();
                })) {
      await().atMost(TIMEOUT).until(() -> !bodiesByKey.isEmpty());

      CompletableFuture<Void> seek = reader.seekAsync(ReadPosition.ofOffset(0));
      assertThatThrownBy(() -> seek.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      release.countDown();
      seek.join();

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(bodiesByKey.get("")).containsExactly("0", "0", "1", "2", "3", "4"));
    }
  }

  @Test
  void invalidPositionIsRefusedAndChangesNothing() {
    client.newAdminClient().createTopic("refused", 1);
    sendToAllKeys("refused", "first");
    Consumer reader = newReader("refused").start(this::recordMessage);
    awaitBodies("first");

    assertThatThrownBy(() -> reader.seek(createPosition("refused", 0, 1000)))
        .hasMessageContaining("offset 1000 is beyond the end");
    assertThatThrownBy(() -> reader.seek(createPosition("refused", 70, 0)))
        .hasMessageContaining("queue 70 does not exist");
    assertThatThrownBy(() -> reader.seek(createPosition("other", 0, 0)))
        .hasMessageContaining("the reader reads [refused]");
    assertThatThrownBy(() -> client.newConsumer("stock").startAt(ReadPosition.ofOffset(0)))
        .hasMessageContaining("needs a reader");

    sendToAllKeys("refused", "second");
    awaitBodies("first", "second");
    reader.close();
    assertThatThrownBy(() -> reader.seek(ReadPosition.ofOffset(0))).hasMessageContaining("closed");
  }

  private static ReadPosition createPosition(String topic, int queueIndex, long offset) {
    return ReadPosition.ofOffsets(Map.of(topic, Map.of(queueIndex, offset)));
  }

  private static ConsumerBuilder newReader(String topic) {
    return client.newReader().topics(topic).orderedByQueue();
  }

  private static void sendToAllKeys(String topic, String body) {
    IntStream.range(0, KEY_COUNT)
        .mapToObj(index -> Message.builder(topic).key("key-" + index).body(body).build())
        .map(producer::sendAsync)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void recordMessage(ReceivedMessage message) {
    checkpoint.put(message.getQueueIndex(), message.getOffset() + 1);
    bodiesByKey
        .computeIfAbsent(message.getKey(), _ -> new CopyOnWriteArrayList<>())
        .add(message.getBodyAsString());
  }

  private void awaitBodies(String... expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(bodiesByKey.values())
                    .hasSize(KEY_COUNT)
                    .containsOnly(List.of(expected)));
  }
}
