package io.pomelo.broker.retention.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.MethodCalls;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.KeyFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CutoffSearchTest {
  private static final int MESSAGE_COUNT = 3000;
  private static final int QUEUE_COUNT = 128;
  private static final int RECORD_BYTES = MessageRecord.HEADER_SIZE + 8;

  @AutoClose private final BrokerCluster cluster = new BrokerCluster(1);
  private final BrokerFixture fixture = cluster.getGroup(0);

  /** Every third message is in a queue that was never split. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 1500, MESSAGE_COUNT - 1})
  void searchMergesSplitAndUnsplitQueuesAndReadsEachIndexOnce(int excessCount) {
    TopicMetadata plain = cluster.createTopic("plain", TopicConfig.DEFAULT);
    TopicMetadata split = cluster.createTopic("split", TopicConfig.DEFAULT);
    TestProducer producer = fixture.newProducer("");
    List<Long> positions = new ArrayList<>();
    for (int number = 0; number < MESSAGE_COUNT; number++) {
      TopicMetadata topic = number % 3 == 0 ? plain : split;
      producer.send(TestMessage.of(topic, "key-%04d".formatted(number), ""));
      positions.add(fixture.getBroker().getQueues().getLastVisiblePosition(topic.topicId()));
    }
    cluster.splitEvenly("split", QUEUE_COUNT);
    List<MessageSizes.QueuePart> parts =
        fixture
            .getBroker()
            .getQueues()
            .streamQueueIds()
            .mapToObj(queueId -> new MessageSizes.QueuePart(queueId, 0, 0, 0))
            .toList();
    List<Long> cutoffs = new ArrayList<>();
    WalkQueue walks = new WalkQueue();
    walks.addWalk(
        new CutoffSearch(
            fixture.getBroker().getQueues().getIndexStore(),
            new MessageSizes((long) MESSAGE_COUNT * RECORD_BYTES, 0, 0, 0, 0, 0, parts),
            (long) (MESSAGE_COUNT - excessCount) * RECORD_BYTES,
            cutoffs::add));

    long callCount =
        MethodCalls.countCalls(
            KeyFilter.class,
            () -> {
              while (!walks.advanceWalks(() -> {})) {
                fixture.executors.runAll();
              }
            });

    assertThat(cutoffs).containsExactly(positions.get(excessCount));
    assertThat(callCount).isLessThan(2L * MESSAGE_COUNT);
  }
}
