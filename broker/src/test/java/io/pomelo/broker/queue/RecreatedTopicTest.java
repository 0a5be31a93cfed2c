package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A name gets an offset base even if this group has never had the deleted topic. */
class RecreatedTopicTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();

  @Test
  void tombstoneGivesOnlyItsNameABase() {
    fixture.updateMetadata(createAndDelete(fixture.getBroker().getMetadata(), "orders"));
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(createTopicAndReadBase("orders")).isPositive();
    assertThat(createTopicAndReadBase("payments")).isZero();
  }

  @Test
  void nameWhoseTombstoneIsGoneGetsABaseThatSurvivesARestart() {
    ClusterMetadata metadata = createAndDelete(fixture.getBroker().getMetadata(), "orders");
    for (int index = 0; index < 2000; index++) {
      metadata = createAndDelete(metadata, "topic-" + index);
    }
    fixture.updateMetadata(metadata);

    long base = createTopicAndReadBase("orders");
    fixture.publishCheckpoint();
    fixture.advanceMs(5000);
    fixture.restart();

    assertThat(readBase(fixture, "orders")).isPositive().isEqualTo(base);
  }

  /** Format version 2 could not record the ends of the restored queues. */
  @ParameterizedTest
  @CsvSource({"60, true", "200000, false"})
  void recentRestoreOfAnOldBackupGetsABaseAtTheUpgrade(long ageSeconds, boolean hasBase) {
    try (BrokerFixture restored =
        new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, 0, FormatVersion.V2)) {
      restored.createTopic("orders", 1);
      restored.log.setRestoreGeneration(restored.getWallTimeMs() / 1000 - ageSeconds);
      restored.restart();
      assertThat(readBase(restored, "orders")).isZero();

      restored.log.raiseFormatVersion(restored.getBroker());
      restored.runUntilIdle();
      long base = readBase(restored, "orders");
      restored.publishCheckpoint();
      restored.advanceMs(5000);
      restored.restart();

      assertThat(base > 0).isEqualTo(hasBase);
      assertThat(readBase(restored, "orders")).isEqualTo(base);
    }
  }

  private static ClusterMetadata createAndDelete(ClusterMetadata metadata, String name) {
    return metadata
        .createTopic(
            9999, name, TopicConfig.DEFAULT, List.of(new QueueRange(1, 0, 1, HashRange.ALL)))
        .deleteTopic(name);
  }

  private long createTopicAndReadBase(String name) {
    fixture.createTopic(name, 1);
    return readBase(fixture, name);
  }

  private static long readBase(BrokerFixture fixture, String name) {
    int queueId =
        fixture.getBroker().getMetadata().getTopic(name).listQueues().getFirst().queueId();
    return fixture.getBroker().getQueues().getEpochs().listOffsetEpochs(queueId).getLast().base();
  }
}
