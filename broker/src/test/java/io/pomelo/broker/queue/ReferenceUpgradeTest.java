package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Messages of every kind are stored before and after format version 4, and published after it. */
class ReferenceUpgradeTest {
  /** A reference must not depend on whether its replica has loaded it from a checkpoint. */
  enum Restart {
    NEVER,
    FROM_VERSION_3,
    FROM_VERSION_4
  }

  @AutoClose
  private final BrokerFixture fixture =
      new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, BrokerFixture.GROUP_ID, FormatVersion.V3);

  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("checkout");

  @ParameterizedTest
  @EnumSource
  void referenceHasWhatItsFormatVersionStores(Restart restart) {
    long oldTransaction = sendMessages("old");
    if (restart == Restart.FROM_VERSION_3) {
      fixture.publishCheckpoint();
    }
    fixture.log.raiseFormatVersion(fixture.getBroker());
    long newTransaction = sendMessages("new");
    if (restart == Restart.FROM_VERSION_4) {
      fixture.publishCheckpoint();
    }
    if (restart != Restart.NEVER) {
      fixture.restart();
    }
    producer.commit(oldTransaction);
    producer.commit(newTransaction);
    fixture.advanceMs(2000);

    assertThat(describeEntries())
        .containsExactly(
            "old plain",
            "new plain, checksum, routing hash",
            "old half, routing hash",
            "old waiting, routing hash",
            "new half, checksum, routing hash",
            "new waiting, checksum, routing hash",
            "old timer",
            "new timer, checksum, routing hash");
  }

  /** Returns the id of the open transaction. */
  private long sendMessages(String key) {
    producer.send(TestMessage.of(orders, key, key + " plain"));
    producer.send(
        TestMessage.of(orders, key, key + " timer")
            .withDeliverAtMs(fixture.getWallTimeMs() + 1000));
    long transaction = producer.prepare(TestMessage.of(orders, key, key + " half"));
    producer.send(TestMessage.of(orders, key, key + " waiting"));
    return transaction;
  }

  private List<String> describeEntries() {
    IndexEntries entries = new IndexEntries(16);
    assertThat(fixture.getBroker().getQueues().getIndexStore().readCached(0, 0, 16, entries))
        .isTrue();
    List<String> descriptions = new ArrayList<>(fixture.readBodies("orders"));
    for (int i = 0; i < entries.getCount(); i++) {
      ByteBuf record = fixture.log.readBytes(entries.getPosition(i), entries.getSize(i));
      long keyHash = MessageRecord.getKeyHash(record, 0);
      assertThat(entries.getStoredKeyHash(i))
          .isEqualTo(entries.hasRoutingHash(i) ? keyHash : keyHash & 0xFFFF_FFFFL);
      assertThat(entries.getChecksum(i))
          .isIn(ReferenceChecksum.NONE, ReferenceChecksum.of(record, 0));
      descriptions.set(
          i,
          descriptions.get(i)
              + (entries.getChecksum(i) == ReferenceChecksum.NONE ? "" : ", checksum")
              + (entries.hasRoutingHash(i) ? ", routing hash" : ""));
    }
    return descriptions;
  }
}
