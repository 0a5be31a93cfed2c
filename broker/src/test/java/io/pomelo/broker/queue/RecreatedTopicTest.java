package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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

    assertThat(readBase("orders")).isPositive().isEqualTo(base);
  }

  private static ClusterMetadata createAndDelete(ClusterMetadata metadata, String name) {
    return metadata
        .createTopic(
            9999, name, TopicConfig.DEFAULT, List.of(new QueueRange(1, 0, 1, HashRange.ALL)))
        .deleteTopic(name);
  }

  private long createTopicAndReadBase(String name) {
    fixture.createTopic(name, 1);
    return readBase(name);
  }

  private long readBase(String name) {
    int queueId =
        fixture.getBroker().getMetadata().getTopic(name).listQueues().getFirst().queueId();
    return fixture
        .executeRequest(
            new RecordingConnection(), FrameType.GET_OFFSETS, new GetOffsetsRequest("", 0, queueId))
        .decodeBody(GetOffsetsResponse::decode)
        .getOffsetBase();
  }
}
