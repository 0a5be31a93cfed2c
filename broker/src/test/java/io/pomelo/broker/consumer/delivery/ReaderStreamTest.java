package io.pomelo.broker.consumer.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutChange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReaderStreamTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TopicMetadata payments = fixture.createTopic("payments", 1);
  private final TestProducer producer = fixture.newProducer("");

  @Test
  void streamsWithoutAMembershipAreIndependentAndOutliveATopic() {
    TestStream first = openStream(TestStream.UNLIMITED_CREDIT);
    TestStream second = openStream(0);
    first.addQueues(new StreamQueue(0, 0, 1));
    second.addQueues(new StreamQueue(0, 0, 0), new StreamQueue(1, 0, 0));
    producer.send(
        TestMessage.of(orders, "a", "created"),
        TestMessage.of(orders, "a", "shipped"),
        TestMessage.of(payments, "a", "paid"));
    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(0))
        .isEqualTo(QueueDescription.NO_SUBSCRIPTION);
    fixture.deleteTopic("orders");
    second.addCredit(1 << 20);

    assertThat(first.takeBodies()).containsExactly("shipped");
    assertThat(second.takeBodies()).containsExactly("paid");
  }

  @Test
  void cursorOfARemovedQueueReceivesNothingFromTheQueueThatReusesItsRow() {
    TestStream stream = openStream(TestStream.UNLIMITED_CREDIT);
    stream.addQueues(new StreamQueue(0, 0, 0));
    ClusterMetadata metadata = fixture.getBroker().getMetadata();
    QueueRange successor = new QueueRange(BrokerFixture.GROUP_ID, 2, 1, HashRange.ALL);
    LayoutChange change =
        orders.createLayoutChange(
            metadata.getVersion() + 1, orders.queueRanges(), List.of(successor));
    fixture.updateMetadata(metadata.changeLayouts(List.of(change)));
    fixture.updateMetadata(fixture.getBroker().getMetadata().removeSealedRanges(_ -> true));
    fixture.setNextQueueId(QueueIds.of(1, 0));

    producer.send(TestMessage.of(fixture.createTopic("refunds", 1), "a", "refunded"));

    assertThat(stream.takeBodies()).isEmpty();
  }

  @Test
  void unknownQueueClosesTheStream() {
    TestStream stream = openStream(1);
    stream.addQueues(new StreamQueue(2, 0, 0));
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.TOPIC_NOT_FOUND);
  }

  @Test
  void streamCountIsLimited() {
    List<TestStream> streams =
        IntStream.range(0, StreamService.MAX_READER_STREAMS).mapToObj(_ -> openStream(1)).toList();
    TestMember.assertRefused(ErrorCode.OVERLOADED, () -> openStream(1));
    fixture.closeConnection(streams.getFirst().connection);
    assertThat(openStream(1).takeCloseCodes()).isEmpty();
  }

  private TestStream openStream(int creditBytes) {
    return new TestStream(fixture, FetchRequest.NO_MEMBERSHIP, creditBytes);
  }
}
