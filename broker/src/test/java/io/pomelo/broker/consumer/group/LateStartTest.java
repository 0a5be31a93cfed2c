package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A consumer started at the latest between two messages, and reaches this group only after both.
 */
class LateStartTest {
  private static final int START_AGE_MS = 6000;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata topic = fixture.createTopic("orders", 1);

  @BeforeEach
  void sendMessages() {
    TestProducer producer = fixture.newProducer("");
    // This log has no entry headers, so the message must fill a span of the timeline.
    producer.send(TestMessage.of(topic, "order-1", "before the start".repeat(2000)));
    fixture.advanceMs(5000);
    producer.send(TestMessage.of(topic, "order-1", "after the start"));
    fixture.advanceMs(START_AGE_MS - 100);
  }

  @Test
  void missingSubscriptionIsCreatedAtTheStartOfItsMember() {
    TimedJoinRequest join =
        new TimedJoinRequest(
            TestMember.newJoinRequest("mail", 1, StartPosition.LATEST, List.of(), topic),
            START_AGE_MS);

    assertThat(
            executeRequest(FrameType.JOIN_GROUP, join)
                .decodeBody(AssignmentUpdate::decode)
                .assignedQueues())
        .extracting(queueAssignment -> queueAssignment.progress().watermark())
        .containsExactly(1L);
  }

  @Test
  void readerGetsTheOffsetsOfItsStart() {
    List<QueueOffset> offsets =
        executeRequest(
                FrameType.FIND_START_OFFSETS,
                new FindStartOffsetsRequest(topic.topicId(), 0, START_AGE_MS))
            .decodeBody(body -> Wire.readList(body, QueueOffset::decode));

    assertThat(offsets).extracting(QueueOffset::offset).containsExactly(1L);
  }

  private RecordingConnection.Frame executeRequest(FrameType type, Encodable body) {
    RecordingConnection connection = new RecordingConnection();
    Request request = fixture.sendRequest(connection, type, body);
    for (int poll = 0; poll < 10; poll++) {
      fixture.advanceMs(10);
    }
    return connection.takeResponse(request).orElseThrow();
  }
}
