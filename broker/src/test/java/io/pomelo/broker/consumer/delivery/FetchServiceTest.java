package io.pomelo.broker.consumer.delivery;

import static io.pomelo.broker.consumer.TestEntry.fetchEntries;
import static io.pomelo.broker.consumer.TestMember.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchServiceTest {
  private static final int MAX_BYTES = 1 << 20;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 2);
  private final RecordingConnection connection = new RecordingConnection();

  @BeforeEach
  void sendMessages() {
    TestProducer producer = fixture.newProducer("");
    for (String body : List.of("a0", "b1", "b2", "a3", "b4", "a5")) {
      producer.send(TestMessage.of(orders, body.substring(0, 1), body).withQueueId(1));
    }
  }

  @Test
  void readerWithoutAGroupGetsAtLeastOneRecordAndCreatesNoSubscription() {
    assertThat(fetchEntries(fixture, FetchRequest.withoutGroup(1, 0, 0)))
        .map(TestEntry::body)
        .containsExactly("a0");
    assertThat(fetchEntries(fixture, FetchRequest.withoutGroup(1, 4, MAX_BYTES)))
        .map(TestEntry::body)
        .containsExactly("b4", "a5");
    assertThat(fetchEntries(fixture, FetchRequest.withoutGroup(1, 9, MAX_BYTES))).isEmpty();
    assertThat(fixture.getBroker().getConsumers().getSubscriptionVersion()).isZero();
  }

  @Test
  void keyFilterTurnsOtherKeysIntoGapsUpToTheEndOffset() {
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);

    assertThat(fetchEntries(fixture, newKeyFetch(member, member.getAssignment(1).epoch())))
        .containsExactly(
            TestEntry.ofGap(1, 1, 3), TestEntry.ofRecord(1, 3, "a3"), TestEntry.ofGap(1, 4, 5));
  }

  @Test
  void endedAssignmentIsDistinguishedFromAnUnappliedOne() {
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);
    int epoch = member.getAssignment(1).epoch();
    TestMember.joinGroup(fixture, "stock", 2, orders);
    member.releaseRevokedQueues();

    assertRefused(ErrorCode.STALE_EPOCH, () -> fetchEntries(fixture, newKeyFetch(member, epoch)));
    assertRefused(
        ErrorCode.REPLICA_UNAVAILABLE, () -> fetchEntries(fixture, newKeyFetch(member, 99)));
  }

  @Test
  void unreadableRecordOrDeletedTopicIsAnError() {
    FetchRequest fetch = FetchRequest.withoutGroup(1, 0, MAX_BYTES);
    fixture.storage.setDamaged(true);
    assertRefused(ErrorCode.STORAGE_FAILURE, () -> fetchEntries(fixture, fetch));
    fixture.deleteTopic("orders");
    assertRefused(ErrorCode.TOPIC_NOT_FOUND, () -> fetchEntries(fixture, fetch));
  }

  @Test
  void fetchesPastTheConnectionLimitAreRefusedUntilEarlierOnesComplete() {
    FetchRequest fetch = FetchRequest.withoutGroup(1, 0, MAX_BYTES);
    for (int i = 0; i < FetchService.MAX_FETCHES_PER_CONNECTION; i++) {
      fixture.sendRequest(connection, FrameType.FETCH, fetch);
    }

    assertThat(fixture.executeRequest(connection, FrameType.FETCH, fetch).errorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(fixture.executeRequest(connection, FrameType.FETCH, fetch).errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void fetchWaitsForAnUnwritableConnectionAndDelaysNoOther() {
    FetchRequest fetch = FetchRequest.withoutGroup(1, 0, MAX_BYTES);
    connection.setWritable(false);
    Request waiting = fixture.sendRequest(connection, FrameType.FETCH, fetch);

    assertThat(fetchEntries(fixture, fetch)).hasSize(6);
    assertThat(connection.takeResponse(waiting)).isEmpty();
    connection.setWritable(true);
    fixture.runUntilIdle();
    assertThat(connection.takeResponse(waiting).orElseThrow().decodeBody(TestEntry::decodeEntries))
        .hasSize(6);
  }

  @Test
  void onlyFetchOfLargeRecordWaitsForDeliveryMemory() {
    fixture.newProducer("").send(TestMessage.of(orders, "a", "x".repeat(100_000)).withQueueId(1));
    connection.setDeliveryMemory(false);
    Request large =
        fixture.sendRequest(
            connection, FrameType.FETCH, FetchRequest.withoutGroup(1, 6, MAX_BYTES));
    Request small =
        fixture.sendRequest(
            connection, FrameType.FETCH, FetchRequest.withoutGroup(1, 0, MAX_BYTES));
    fixture.runUntilIdle();

    assertThat(connection.takeResponse(small).orElseThrow().decodeBody(TestEntry::decodeEntries))
        .hasSize(6);
    assertThat(connection.takeResponse(large)).isEmpty();
    connection.setDeliveryMemory(true);
    fixture.runUntilIdle();
    assertThat(connection.takeResponse(large).orElseThrow().decodeBody(TestEntry::decodeEntries))
        .hasSize(1);
  }

  @Test
  void describesOffsetsAndTheGroupsWatermarks() {
    TestMember.joinGroup(fixture, "stock", 1, orders).commitProgress(1, 4);

    assertThat(describeQueues("stock"))
        .containsExactly(new QueueDescription(0, 0, 0, 0), new QueueDescription(1, 0, 6, 4));
    assertThat(describeQueues(""))
        .map(QueueDescription::watermark)
        .containsOnly(QueueDescription.NO_SUBSCRIPTION);
  }

  private List<QueueDescription> describeQueues(String consumerGroup) {
    return fixture
        .executeRequest(
            connection,
            FrameType.DESCRIBE_QUEUES,
            new DescribeQueuesRequest(orders.topicId(), orders.version(), consumerGroup))
        .decodeBody(DescribeQueuesResponse::decode)
        .queues();
  }

  private static FetchRequest newKeyFetch(TestMember member, int epoch) {
    return new FetchRequest(
        member.getMembershipId(), epoch, 1, 1, 5, KeyHash.hashKey("a".getBytes(UTF_8)), MAX_BYTES);
  }
}
