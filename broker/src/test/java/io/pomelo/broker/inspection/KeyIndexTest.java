package io.pomelo.broker.inspection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.KeyCandidates;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.KeyUsage;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.keys.KeyFile;
import io.pomelo.storage.object.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Message N has the offset N, and the keys {@code order-N}, {@code user-N} and {@code id-N}. */
class KeyIndexTest {
  private static final String TOPIC = "orders";
  private static final long HOUR_MS = 3_600_000;
  private static final int BATCH_MESSAGES = 100;
  private static final BrokerOptions SMALL_DISK = new BrokerOptions(4 << 20, 4 << 20);

  private BrokerCluster cluster = new BrokerCluster(2);
  private int sentCount;
  private String body = "body";

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void everyKindOfKeySelectsOnlyItsOffset() {
    createTopic();
    sendMessages(3000);

    assertIndexed();
    assertThat(findOffsets("user-1024")).containsExactly(1024L);
    assertThat(findOffsets("id-1023")).containsExactly(1023L);
    assertThat(findOffsets("key-7")).containsExactly(7L, 1007L, 2007L);
    assertThat(findOffsets("absent")).isEmpty();
  }

  @Test
  void messagesThatAreNotIndexedYetAreCandidates() {
    createTopic();
    sendMessages(BATCH_MESSAGES);
    assertIndexed();

    getGroup().newProducer("").send(createMessage(sentCount, Map.of("KEYS", "new")));

    assertThat(findOffsets("absent")).containsExactly((long) BATCH_MESSAGES);
  }

  @Test
  void searchContinuesThroughManyFiles() {
    createTopic();
    sendMessages(BATCH_MESSAGES);
    TestProducer producer = getGroup().newProducer("");
    TestMessage[] batch =
        IntStream.range(0, 4096)
            .mapToObj(_ -> createMessage(0, Map.of()))
            .toArray(TestMessage[]::new);
    for (; sentCount < 17 * KeyFile.OFFSET_COUNT; sentCount += batch.length) {
      producer.sendBatch(batch);
      cluster.jumpMs(100);
    }
    sendMessages(BATCH_MESSAGES);

    awaitOffsets("order-5", 5);
    awaitOffsets("order-" + (sentCount - 1), sentCount - 1);
    assertThat(narrowSearch(getQueue(), "order-5", sentCount).startOffset()).isPositive();
  }

  @Test
  void messageWithVeryManyKeysMatchesEveryKey() {
    createTopic();
    sendMessages(BATCH_MESSAGES);
    String keys = IntStream.range(0, 500).mapToObj(n -> "k" + n).collect(Collectors.joining(" "));
    sendMessages(BATCH_MESSAGES, number -> Map.of("KEYS", number == 150 ? keys : "other"));

    awaitOffsets("k499", 150);
  }

  @Test
  void timerIsIndexedAtItsOffset() {
    createTopic();
    getGroup()
        .newProducer("")
        .send(
            createMessage(0, Map.of("KEYS", "timer"))
                .withDeliverAtMs(getGroup().getWallTimeMs() + 120_000));
    sendMessages(BATCH_MESSAGES);
    cluster.jumpMs(120_000);
    cluster.advanceUntil(() -> getEndOffset(getQueue()) > BATCH_MESSAGES);

    awaitOffsets("absent");
    assertThat(findOffsets("timer")).containsExactly((long) BATCH_MESSAGES);
  }

  @Test
  void nativeTopicHasNoIndex() {
    createTopic();
    sendMessages(3000, _ -> Map.of("trace", "1"));

    assertThat(narrowSearch(getQueue(), "key-7", sentCount).hasOnlyOrderKeys()).isTrue();
    cluster.advanceMs(2000);
    assertThat(listFiles()).isEmpty();
  }

  @Test
  void uniqueKeyAloneMakesATopicIndexed() {
    createTopic();
    sendMessages(3000, number -> Map.of("UNIQ_KEY", "id-" + number));
    getGroup().publishCheckpoint();
    getGroup().restart();

    awaitOffsets("id-5", 5);
  }

  @Test
  void restartKeepsTheWrittenPages() {
    createTopic();
    sendMessages(3000);
    assertIndexed();
    getGroup().publishCheckpoint();
    getGroup().restart();

    assertThat(findOffsets("order-5").stream().filter(offset -> offset < 2048)).containsExactly(5L);
    assertIndexed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "truncate", "delete"})
  void damagedFileExcludesNothingAndIsRebuilt(String damage) throws IOException {
    createTopic();
    sendMessages(3000);
    assertIndexed();
    Path file = listFiles().getFirst();
    switch (damage) {
      case "flip" -> getGroup().fileSystem.flipBit(file, 70);
      case "delete" -> getGroup().fileSystem.delete(file);
      default -> {
        try (FileHandle handle = getGroup().fileSystem.open(file, OpenMode.WRITE)) {
          handle.truncate(handle.getSize() - 100);
        }
      }
    }

    assertThat(findOffsets("absent")).hasSizeGreaterThanOrEqualTo(2048).contains(0L, 2047L);
    assertIndexed();
  }

  @Test
  void indexIsRebuiltAfterAPowerLoss() {
    createTopic();
    sendMessages(3000);
    assertIndexed();
    getGroup().publishCheckpoint();
    getGroup().fileSystem.simulatePowerLoss();
    getGroup().restart();

    assertThat(findOffsets("order-5")).contains(5L);
    assertIndexed();
  }

  @ParameterizedTest
  @ValueSource(strings = {"KEYS", "UNIQ_KEY"})
  void messagesOfFormatVersion3AreIndexedAfterTheUpgrade(String property) {
    replaceCluster(new BrokerCluster(1, BrokerFixture.DEFAULT_OPTIONS, FormatVersion.V3));
    createTopic();
    sendMessages(3000, number -> Map.of(property, "order-" + number));
    cluster.advanceMs(2000);
    assertThat(listFiles()).isEmpty();

    getGroup().log.raiseFormatVersion(getGroup().getBroker());

    assertThat(findOffsets("order-5")).contains(5L);
    assertIndexed();
  }

  @Test
  void childOfASplitIndexesItsInheritedMessages() {
    createTopic();
    sendMessages(3000);
    cluster.splitQueues(TOPIC, KeyHash.ROUTING_HASH_COUNT / 2);

    for (int number = 0; number < 20; number++) {
      QueueMetadata queue = cluster.routeKey(TOPIC, "key-" + number);
      String key = "order-" + number;
      List<Long> expected = List.of((long) number);
      assertThat(findOffsets(queue, key)).containsAll(expected);
      cluster.advanceUntil(() -> findOffsets(queue, key).equals(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivedAndMovedMessagesAreIndexed(boolean isMoved) throws IOException {
    replaceCluster(
        new BrokerCluster(2, SMALL_DISK, FormatVersion.CURRENT, new MemoryObjectStore()));
    createTopic();
    body = " ".repeat(1000);
    sendMessages(8000);
    assertThat(getGroup().getBroker().getQueues().getIndexStore().isRemote(0, 0)).isTrue();
    assertIndexed();

    if (isMoved) {
      SubscriptionId subscription =
          new SubscriptionId("billing", cluster.getTopic(TOPIC).topicId());
      new QueueReads(cluster).resetProgress(subscription, getQueue(), sentCount);
      cluster.moveQueue(TOPIC, getQueue(), 1);
    } else {
      getGroup().fileSystem.delete(listFiles().getFirst());
      getGroup().restart();
    }

    assertThat(findOffsets("order-5")).contains(5L);
    assertIndexed();
  }

  /** The source no longer has the topic, so a client does not ask it. */
  @Test
  void moveCarriesTheUsageOfKeys() {
    createTopic();
    sendMessages(BATCH_MESSAGES);
    int topicId = cluster.getTopic(TOPIC).topicId();

    cluster.moveQueue(TOPIC, getQueue(), 1);

    KeyUsage usage =
        cluster
            .executeRequest(1, FrameType.GET_KEY_USAGE, target -> target.writeInt(topicId))
            .decodeBody(KeyUsage::decode);
    assertThat(usage.usingTopicIds()).containsExactly(topicId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesOfExpiredMessagesAndDeletedTopicsAreDeleted(boolean isDeleted) {
    createTopic();
    sendMessages(3000);
    assertIndexed();
    assertThat(listFiles()).isNotEmpty();

    if (isDeleted) {
      getGroup().deleteTopic(TOPIC);
    } else {
      SubscriptionId subscription =
          new SubscriptionId("billing", cluster.getTopic(TOPIC).topicId());
      new QueueReads(cluster).resetProgress(subscription, getQueue(), sentCount);
      cluster.jumpMs(11 * HOUR_MS);
    }

    cluster.advanceUntil(() -> listFiles().isEmpty());
  }

  @Test
  void indexStaysWithinAnEighthOfTheDiskBudget() throws IOException {
    replaceCluster(
        new BrokerCluster(1, SMALL_DISK, FormatVersion.CURRENT, new MemoryObjectStore()));
    createTopic();
    sendMessages(KeyFile.OFFSET_COUNT + 30_000, number -> Map.of("KEYS", "order-" + number));

    cluster.advanceUntil(() -> !findOffsets("absent").contains(sentCount - 1L));

    assertThat(findOffsets("order-5")).contains(5L).hasSize(KeyFile.OFFSET_COUNT);
    try (FileHandle handle = getGroup().fileSystem.open(listFiles().getFirst(), OpenMode.READ)) {
      assertThat(listFiles()).hasSize(1);
      assertThat(handle.getSize()).isLessThan(SMALL_DISK.diskBudgetBytes() / 8);
    }
  }

  @Test
  void reversedRangeIsRefused() {
    createTopic();

    assertThat(
            cluster
                .executeRequest(
                    0, FrameType.NARROW_KEY_SEARCH, new NarrowKeySearchRequest(0, 1, 5, 4))
                .errorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private void replaceCluster(BrokerCluster replacement) {
    cluster.close();
    cluster = replacement;
  }

  private void createTopic() {
    cluster.createTopic(TOPIC, new TopicConfig(10 * HOUR_MS, TransactionOrder.PREPARE));
  }

  private QueueMetadata getQueue() {
    return cluster.getTopic(TOPIC).listQueues().getFirst();
  }

  private BrokerFixture getGroup() {
    return cluster.getGroup(0);
  }

  private List<Path> listFiles() {
    return getGroup().fileSystem.listFilesRecursively(Path.of("/")).stream()
        .filter(path -> path.toString().endsWith(".keys"))
        .toList();
  }

  private TestMessage createMessage(int number, Map<String, String> properties) {
    return new TestMessage(
        0, "key-" + number % 1000, "", body, MessageRecord.NOT_DELAYED, 0, properties);
  }

  private void sendMessages(int count) {
    sendMessages(
        count,
        number ->
            Map.of("KEYS", "order-" + number + " user-" + number, "UNIQ_KEY", "id-" + number));
  }

  private void sendMessages(int count, IntFunction<Map<String, String>> properties) {
    TestProducer producer = getGroup().newProducer("");
    for (int endCount = sentCount + count; sentCount < endCount; ) {
      int batchEnd = Math.min(endCount, sentCount + BATCH_MESSAGES);
      producer.sendBatch(
          IntStream.range(sentCount, batchEnd)
              .mapToObj(number -> createMessage(number, properties.apply(number)))
              .toArray(TestMessage[]::new));
      sentCount = batchEnd;
      cluster.jumpMs(50);
      cluster.jumpMs(50);
      getGroup().publishCheckpoint();
    }
  }

  private void assertIndexed() {
    awaitOffsets("absent");
    for (int number : List.of(0, 5, sentCount / 2, sentCount - 1)) {
      assertThat(findOffsets("order-" + number)).containsExactly((long) number);
    }
  }

  private void awaitOffsets(String key, long... expectedOffsets) {
    List<Long> expected = LongStream.of(expectedOffsets).boxed().toList();
    cluster.advanceUntil(() -> findOffsets(key).equals(expected));
  }

  private List<Long> findOffsets(String key) {
    return findOffsets(getQueue(), key);
  }

  private List<Long> findOffsets(QueueMetadata queue, String key) {
    List<Long> offsets = new ArrayList<>();
    for (long endOffset = getEndOffset(queue); endOffset > 0; ) {
      KeyCandidates candidates = narrowSearch(queue, key, endOffset);
      assertThat(candidates.hasOnlyOrderKeys()).isFalse();
      offsets.addAll(
          0,
          candidates.ranges().stream()
              .flatMap(range -> LongStream.range(range.startOffset(), range.endOffset()).boxed())
              .toList());
      endOffset = candidates.startOffset();
    }
    return offsets;
  }

  private long getEndOffset(QueueMetadata queue) {
    return cluster
        .getGroup(queue.groupId())
        .getBroker()
        .getQueues()
        .getIndexStore()
        .getEndOffset(queue.queueId());
  }

  private KeyCandidates narrowSearch(QueueMetadata queue, String key, long endOffset) {
    long wordHash = KeyHash.hashKey(key.getBytes(UTF_8));
    return cluster
        .executeRequest(
            queue.groupId(),
            FrameType.NARROW_KEY_SEARCH,
            new NarrowKeySearchRequest(queue.queueId(), wordHash, 0, endOffset))
        .decodeBody(KeyCandidates::decode);
  }
}
