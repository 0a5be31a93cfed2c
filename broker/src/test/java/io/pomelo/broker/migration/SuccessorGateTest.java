package io.pomelo.broker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Handover;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.3 has sealed queue 0, with two messages, and opened queue 1. */
class SuccessorGateTest {
  private static final String GROUP = "stock";
  private static final int SUCCESSOR_ID = 1;

  @AutoClose
  private final BrokerFixture fixture =
      new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, BrokerFixture.GROUP_ID, FormatVersion.V3);

  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestProducer producer = fixture.newProducer("shop");

  @BeforeEach
  void fillQueue() {
    producer.send(TestMessage.of(orders, "a", "1"), TestMessage.of(orders, "b", "2"));
  }

  @Test
  void memberWaitsForTheMessagesAndTransactionsOfThePredecessor() {
    long transaction = producer.prepare(TestMessage.of(orders, "a", "3"));
    sealQueue();
    TestMember member = TestMember.joinGroup(fixture, GROUP, 1, orders);
    assertThat(member.readRestriction(0).keys()).isEqualTo(LeasedKeys.NONE);

    member.commitProgress(0, 2);
    assertThat(isWithheld(member)).as("with an open transaction").isTrue();
    producer.commit(transaction);
    assertThat(isWithheld(member)).as("with an unacknowledged message").isTrue();
    member.commitProgress(0, 3);

    assertThat(isWithheld(member)).isFalse();
  }

  @Test
  void lockWaitsForTheMessagesOfThePredecessor() {
    sealQueue();
    commitOffset(0);
    assertThat(tryLockSuccessor()).isFalse();
    runRound();
    assertThat(tryLockSuccessor()).isFalse();

    commitOffset(2);
    runRound();

    assertThat(tryLockSuccessor()).isTrue();
  }

  private boolean isWithheld(TestMember member) {
    member.readRestriction(SUCCESSOR_ID);
    runRound();
    return member.readRestriction(SUCCESSOR_ID).keys().isAll();
  }

  private void runRound() {
    fixture.advanceMs(300);
    List<Runnable> requests = new ArrayList<>();
    fixture
        .getBroker()
        .getMigration()
        .sendRequests(
            (_, type, body, callback) ->
                requests.add(() -> callback.onResponse(execute(type, body).body())));
    requests.forEach(Runnable::run);
    fixture.runUntilIdle();
  }

  private void sealQueue() {
    ClusterMetadata metadata = fixture.getBroker().getMetadata();
    QueueRange successor = new QueueRange(BrokerFixture.GROUP_ID, SUCCESSOR_ID, 1, HashRange.ALL);
    fixture.updateMetadata(
        metadata.changeLayouts(
            List.of(
                orders.createLayoutChange(
                    metadata.getVersion() + 1, orders.queueRanges(), List.of(successor)))));
  }

  private boolean tryLockSuccessor() {
    LockQueuesRequest request =
        new LockQueuesRequest(
            GROUP,
            0,
            1,
            0,
            false,
            List.of(),
            List.of(new Successor(SUCCESSOR_ID, Handover.UNCHECKED)),
            0,
            false,
            0);
    return !execute(FrameType.LOCK_QUEUES, request)
        .decodeBody(LockQueuesResponse::decode)
        .queueIds()
        .isEmpty();
  }

  private void commitOffset(long offset) {
    execute(
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(GROUP, 0, List.of(new OffsetCommit(0, 1, offset, false, false))));
  }

  private RecordingConnection.Frame execute(FrameType type, Encodable body) {
    return fixture.executeRequest(new RecordingConnection(), type, body);
  }
}
