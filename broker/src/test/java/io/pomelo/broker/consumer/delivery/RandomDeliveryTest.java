package io.pomelo.broker.consumer.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.IndexEntries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomDeliveryTest {
  private static final int QUEUE_COUNT = 20;

  /** The index budget holds a fraction of the messages, so that lagging queues read index files. */
  private static final BrokerOptions SMALL_BUDGET = new BrokerOptions(4L << 20, 1L << 40);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyMatchingMessageArrivesOnceAndInOrderUnderRandomCreditAndDiskStalls(long seed) {
    try (BrokerFixture fixture = new BrokerFixture(SMALL_BUDGET)) {
      Random random = new Random(seed);
      TopicMetadata orders = fixture.createTopic("orders", QUEUE_COUNT);
      TestProducer producer = fixture.newProducer("");
      TestStream stream =
          TestMember.joinGroup(
                  fixture,
                  TestMember.newJoinRequest(
                      "stock", 1, StartPosition.EARLIEST, List.of("paid"), orders))
              .openStream(0);
      List<TestEntry> expected = new ArrayList<>();
      long[] endOffsets = new long[QUEUE_COUNT];

      for (int step = 0; step < 3000; step++) {
        switch (random.nextInt(6)) {
          case 0 -> fixture.storage.evictCache();
          case 1 -> fixture.executors.coldRead.setPaused(random.nextBoolean());
          case 2 -> stream.connection.setWritable(random.nextInt(4) > 0);
          case 3 -> stream.addCredit(random.nextInt(step < 2000 ? 2000 : 200_000));
          default -> producer.send(generateBatch(random, orders, endOffsets, expected));
        }
      }
      fixture.executors.coldRead.setPaused(false);
      stream.connection.setWritable(true);
      stream.addCredit(TestStream.UNLIMITED_CREDIT);

      assertThat(
              fixture
                  .getBroker()
                  .getQueues()
                  .getIndexStore()
                  .readCached(0, 0, 1, new IndexEntries(1)))
          .isFalse();
      assertThat(listRecordsByQueue(stream.takeEntries())).isEqualTo(listRecordsByQueue(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5})
  void eachGroupReceivesEveryMessageOnceWhileOthersFallBehindAndCatchUp(int groupCount) {
    try (BrokerFixture fixture = new BrokerFixture()) {
      Random random = new Random(groupCount);
      TopicMetadata orders = fixture.createTopic("orders", QUEUE_COUNT);
      TestProducer producer = fixture.newProducer("");
      List<TestStream> streams = new ArrayList<>();
      long[] endOffsets = new long[QUEUE_COUNT];

      for (int step = 0; step < 400; step++) {
        if (step % 20 == 0 && streams.size() < groupCount) {
          streams.add(
              TestMember.joinGroup(fixture, "group-" + step, 1, orders).openStream(200_000));
        }
        for (TestStream stream : streams) {
          stream.connection.setWritable(random.nextInt(10) > 0);
          stream.addCredit(random.nextInt(20) == 0 ? 120_000 : 0);
        }
        producer.send(generateBatch(random, orders, endOffsets, new ArrayList<>()));
      }

      List<TestEntry> expected = new ArrayList<>();
      for (int queueId = 0; queueId < QUEUE_COUNT; queueId++) {
        for (long offset = 0; offset < endOffsets[queueId]; offset++) {
          expected.add(TestEntry.ofRecord(queueId, offset, queueId + "/" + offset));
        }
      }
      for (TestStream stream : streams) {
        stream.connection.setWritable(true);
        stream.addCredit(TestStream.UNLIMITED_CREDIT);
        assertThat(listRecordsByQueue(stream.takeEntries())).isEqualTo(expected);
      }
    }
  }

  private static TestMessage[] generateBatch(
      Random random, TopicMetadata topic, long[] endOffsets, List<TestEntry> expected) {
    TestMessage[] batch = new TestMessage[1 + random.nextInt(200)];
    for (int i = 0; i < batch.length; i++) {
      int queueId = random.nextInt(1 + random.nextInt(QUEUE_COUNT));
      long offset = endOffsets[queueId]++;
      batch[i] = TestMessage.of(topic, "k", queueId + "/" + offset).withQueueId(queueId);
      if (random.nextBoolean()) {
        batch[i] = batch[i].withTag("paid");
        expected.add(TestEntry.ofRecord(queueId, offset, batch[i].body()));
      }
    }
    return batch;
  }

  private static List<TestEntry> listRecordsByQueue(List<TestEntry> entries) {
    return entries.stream()
        .filter(entry -> entry.body() != null)
        .sorted(Comparator.comparingInt(TestEntry::queueId))
        .toList();
  }
}
