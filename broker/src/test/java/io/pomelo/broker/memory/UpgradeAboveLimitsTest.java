package io.pomelo.broker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Format version 1 has no memory limits, so its state may exceed them after an upgrade. */
class UpgradeAboveLimitsTest {
  private static final int TRANSACTION_COUNT = 500;
  private static final List<MemoryUse> EXCEEDED_USES =
      List.of(
          MemoryUse.QUEUES,
          MemoryUse.SUBSCRIPTIONS,
          MemoryUse.TRANSACTIONS,
          MemoryUse.WAITING_MESSAGES);

  @AutoClose
  private final BrokerFixture fixture =
      new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, BrokerFixture.GROUP_ID, FormatVersion.V1);

  @Test
  void existingStateCanBeUsedAndDeleted() {
    TopicMetadata large = fixture.createTopic("large", 2000);
    TestMember.joinGroup(fixture, "first", 1, large).leaveGroup();
    TestMember.joinGroup(fixture, "second", 1, large).leaveGroup();
    TestProducer producer = fixture.newProducer("checkout");
    long[] transactions = new long[TRANSACTION_COUNT];
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      transactions[index] = producer.prepare(TestMessage.of(large, "key-" + index, "half"));
      producer.send(TestMessage.of(large, "key-" + index, "waiting"));
    }

    fixture.log.raiseFormatVersion(fixture.getBroker());
    fixture.reportBudget(512 << 10);
    fixture.publishCheckpoint();
    fixture.restart();
    MemoryAccounting memoryAccounting = fixture.getBroker().getMemory();
    assertThat(EXCEEDED_USES)
        .allMatch(use -> memoryAccounting.getUsedBytes(use) > memoryAccounting.getLimitBytes(use));

    TestMember.joinGroup(fixture, "first", 2, large);
    fixture.newProducer("").send(TestMessage.of(large, "other key", "plain"));
    IntStream.range(0, TRANSACTION_COUNT).forEach(index -> producer.commit(transactions[index]));
    assertThat(fixture.readBodies("large")).hasSize(2 * TRANSACTION_COUNT + 1);
    fixture
        .executeRequest(
            new RecordingConnection(),
            FrameType.DELETE_SUBSCRIPTION,
            new SubscriptionId("second", large.topicId()))
        .decodeBody(body -> body);
    fixture.deleteTopic("large");

    assertThat(EXCEEDED_USES).allMatch(use -> memoryAccounting.getUsedBytes(use) == 0);
  }
}
