package io.pomelo.broker.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.archive.ArchiveLimits;
import io.pomelo.storage.object.MemoryObjectStore;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cost of replaying many queues of uneven sizes, whose archive far exceeds the cache. */
class ArchiveReplayTest {
  private static final int QUEUE_COUNT = 1000;
  private static final int BATCH_COUNT = 400;
  private static final int BATCH_MESSAGES = 200;
  private static final int BODY_BYTES = 500;

  private final MemoryObjectStore store = new MemoryObjectStore();
  private final BrokerOptions options = new BrokerOptions(64 << 20, 32 << 20);
  private final BrokerCluster cluster = new BrokerCluster(1, options, FormatVersion.CURRENT, store);
  private final BrokerFixture group = cluster.getGroup(0);
  private long archivedBytes;
  private long chunkCount;
  private long initialCount;
  private long initialBytes;

  private record Fetch(int queueId, long offset, long rank) {}

  @BeforeEach
  void fillArchive() {
    TopicMetadata topic = group.createTopic("orders", QUEUE_COUNT);
    TestProducer producer = group.newProducer("");
    SplittableRandom random = new SplittableRandom(1);
    TestMessage message = TestMessage.of(topic, "", " ".repeat(BODY_BYTES));
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      producer.sendBatch(
          random
              .doubles(BATCH_MESSAGES)
              .mapToObj(share -> message.withQueueId((int) Math.pow(QUEUE_COUNT + 1, share) - 1))
              .toArray(TestMessage[]::new));
      group.advanceMs(20);
      if (batch % 10 == 0) {
        group.publishCheckpoint();
      }
    }
    archivedBytes = group.getBroker().getArchive().getManifest().countBytes();
    chunkCount =
        archivedBytes
            / ArchiveLimits.deriveFrom(options.memoryBudgetBytes(), options.diskBudgetBytes())
                .chunkBytes();
    assertThat(chunkCount).isGreaterThan(400);
    initialCount = store.getReadCount();
    initialBytes = store.getReadBytes();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void streamReadsEachChunkAboutOnce() {
    TestStream stream = new TestStream(group, FetchRequest.NO_MEMBERSHIP, 1 << 30);
    stream.addQueues(
        IntStream.range(0, QUEUE_COUNT)
            .mapToObj(queueId -> new StreamQueue(queueId, 0, 0))
            .toArray(StreamQueue[]::new));
    group.advanceMs(1000);

    assertThat(stream.takeBodies()).hasSize(BATCH_COUNT * BATCH_MESSAGES);
    assertThat(store.getReadCount() - initialCount).isBetween(chunkCount, 2 * chunkCount);
  }

  @Test
  void fetchesInTheOrderOfTheirRanksReadEachByteAboutOnce() {
    PriorityQueue<Fetch> fetches =
        new PriorityQueue<>(Comparator.comparingLong(Fetch::rank).thenComparingInt(Fetch::queueId));

    assertThat(fetchQueues(0, QUEUE_COUNT, fetches)).isEqualTo(BATCH_COUNT * BATCH_MESSAGES);
    assertThat(store.getReadCount() - initialCount).isBetween(chunkCount, 2 * chunkCount);
    assertThat(store.getReadBytes() - initialBytes).isLessThan(archivedBytes * 5 / 4);
  }

  /** RocketMQ clients pull each queue at its own pace. */
  @Test
  void fetchesThatTakeTurnsReadEachByteLessThanThreeTimes() {
    assertThat(fetchQueues(0, QUEUE_COUNT, new ArrayDeque<>()))
        .isEqualTo(BATCH_COUNT * BATCH_MESSAGES);
    assertThat(store.getReadBytes() - initialBytes).isLessThan(3 * archivedBytes);
  }

  @Test
  void replayOfAFewQueuesReadsLittleOfTheirNeighbors() {
    long messageCount = fetchQueues(10, 20, new ArrayDeque<>());

    assertThat(store.getReadBytes() - initialBytes).isLessThan(2 * messageCount * BODY_BYTES);
  }

  /** Returns the count of messages. */
  private long fetchQueues(int firstQueueId, int endQueueId, Queue<Fetch> fetches) {
    IntStream.range(firstQueueId, endQueueId).forEach(id -> fetches.add(new Fetch(id, 0, 0)));
    long messageCount = 0;
    while (!fetches.isEmpty()) {
      Fetch fetch = fetches.remove();
      FetchRequest request =
          new FetchRequest(
              FetchRequest.NO_MEMBERSHIP,
              FetchRequest.RANKED_EPOCH,
              fetch.queueId(),
              fetch.offset(),
              Long.MAX_VALUE,
              KeyHash.NO_KEY,
              1 << 20);
      ByteBuf body = cluster.executeRequest(0, FrameType.FETCH, request).body();
      long rank = DeliveryEntries.readRank(body);
      long offset = fetch.offset();
      for (DeliveryEntries entries = new DeliveryEntries(body); entries.readNext(); ) {
        assertThat(entries.getStartOffset()).isEqualTo(offset++);
        messageCount++;
      }
      if (offset > fetch.offset()) {
        fetches.add(new Fetch(fetch.queueId(), offset, rank));
      }
    }
    return messageCount;
  }
}
