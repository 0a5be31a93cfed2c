package io.pomelo.broker.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.memory.QueueReservation;
import io.pomelo.protocol.memory.ReserveQueuesRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.MessageRecord;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemoryLimitsTest {
  private static final long BUDGET_BYTES = 8 << 20;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();

  @BeforeEach
  void lowerBudget() {
    fixture.reportBudget(BUDGET_BYTES);
  }

  @Test
  void smallestBudgetSetsTheLimitsAcrossRestartsUntilItIsRaised() {
    restartFromCheckpoint();
    assertThat(getLedger().getBudgetBytes()).isEqualTo(BUDGET_BYTES);

    fixture.reportBudget(4L << 30);
    assertThat(getLedger().getBudgetBytes())
        .isEqualTo(BrokerFixture.DEFAULT_OPTIONS.memoryBudgetBytes());
  }

  @Test
  void fullSubscriptionsRefuseOnlyNewOnesUntilADeletion() {
    TopicMetadata large = fixture.createTopic("large", 3000);
    TopicMetadata other = fixture.createTopic("other", 3000);
    TestMember.joinGroup(fixture, "first", 1, large).leaveGroup();
    TestMember.joinGroup(fixture, "second", 1, large);
    restartFromCheckpoint();

    assertLimitExceeded(() -> TestMember.joinGroup(fixture, "third", 1, other));
    TestMember.joinGroup(fixture, "first", 2, large);
    fixture.deleteTopic("large");
    TestMember.joinGroup(fixture, "third", 1, other);
  }

  @Test
  void tagsAndMembersAreLimited() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    List<String> tags =
        IntStream.range(100, 200).mapToObj(number -> number + "t".repeat(200)).toList();

    assertLimitExceeded(
        () ->
            IntStream.range(0, 30)
                .forEach(
                    group ->
                        TestMember.joinGroup(
                            fixture,
                            TestMember.newJoinRequest(
                                "tags-" + group, 1, StartPosition.EARLIEST, tags, orders))));
    assertLimitExceeded(
        () ->
            IntStream.range(0, 300)
                .forEach(member -> TestMember.joinGroup(fixture, "crowd", member, orders)));

    assertThat(getLedger().getFreeBytes(MemoryUse.MEMBERS)).isBetween(1L, 2048L);
  }

  @Test
  void reservationIsRefusedAboveTheLimitAndCountsAgainstJoinsUntilItEnds() {
    TopicMetadata events = fixture.createTopic("events", 1);
    TopicMetadata large = fixture.createTopic("large", 3000);
    TestMember.joinGroup(fixture, "first", 1, events);
    TestMember.joinGroup(fixture, "second", 1, events);

    assertLimitExceeded(() -> reserveQueues(events, 5000, 0));
    assertLimitExceeded(() -> reserveQueues(events, 3000, 3));
    assertThat(reserveQueues(events, 3000, 0)).containsExactly(2);
    restartFromCheckpoint();
    assertLimitExceeded(() -> TestMember.joinGroup(fixture, "third", 1, events));
    assertLimitExceeded(() -> TestMember.joinGroup(fixture, "third", 1, large));

    reserveQueues(events, 0, 0);
    TestMember.joinGroup(fixture, "third", 1, large);
  }

  @Test
  void acknowledgedRangesOfFailingGroupsLeaveSpaceForTheNextGroup() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    fixture.newProducer("").send(repeatMessage(orders, "key", 2002));
    OffsetRange[] ranges =
        IntStream.range(0, 1000)
            .mapToObj(index -> new OffsetRange(2L * index + 1, 2L * index + 2))
            .toArray(OffsetRange[]::new);

    for (int group = 0; group < 20; group++) {
      assertThat(
              TestMember.joinGroup(fixture, "group-" + group, 1, orders)
                  .commitProgress(0, 0, ranges))
          .isEmpty();
    }

    assertThat(getLedger().getFreeBytes(MemoryUse.ACKNOWLEDGED_RANGES)).isPositive();
    List<OffsetRange> stored =
        Objects.requireNonNull(
                fixture.getBroker().getConsumers().getState().findProgress("group-19", 0))
            .ranges();
    assertThat(stored).hasSizeBetween(64, 999).isEqualTo(List.of(ranges).subList(0, stored.size()));
  }

  @Test
  void waitingMessagesOfOneTopicRefuseOnlyItsBlockedKeys() {
    TopicMetadata accounts = fixture.createTopic("accounts", 1);
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestProducer billing = fixture.newProducer("billing");
    TestProducer producer = fixture.newProducer("");
    long abandoned = billing.prepare(TestMessage.of(accounts, "blocked", "half"));

    List<ProduceResponse.Rejection> rejections =
        producer.sendBatch(repeatMessage(accounts, "blocked", 10_000)).rejections();
    restartFromCheckpoint();

    assertThat(rejections.getFirst().errorCode()).isEqualTo(ErrorCode.KEY_BACKLOG_FULL);
    assertThat(producer.sendBatch(repeatMessage(accounts, "blocked", 1)).rejections()).hasSize(1);
    long running =
        billing.prepare(
            TestMessage.of(accounts, "other", "half"), TestMessage.of(orders, "order", "half"));
    producer.send(
        TestMessage.of(accounts, "free", "plain"), TestMessage.of(accounts, "other", "waiting"));
    producer.send(repeatMessage(orders, "order", 1000));
    billing.commit(abandoned);
    billing.commit(running);
    assertThat(fixture.readBodies("accounts")).hasSize(10_000 - rejections.size() + 4);
    assertThat(fixture.getBroker().getTransactions().getUsedBytes()).isZero();
  }

  @Test
  void openTransactionsOfOneProducerGroupRefuseOnlyThatGroup() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestProducer abandoning = fixture.newProducer("abandoning");

    TestMember.assertRefused(
        ErrorCode.OVERLOADED,
        () ->
            IntStream.range(0, 10_000)
                .forEach(
                    order -> abandoning.prepare(TestMessage.of(orders, "order-" + order, ""))));

    fixture.newProducer("checkout").prepare(TestMessage.of(orders, "new", ""));
    fixture.newProducer("").send(TestMessage.of(orders, "plain", ""));
    fixture.newProducer("abandoning").send(TestMessage.of(orders, "plain", ""));
  }

  @Test
  void oneBatchCannotOpenTransactionsAboveTheLimit() {
    TestMessage[] halfMessages = new TestMessage[10_000];
    Arrays.fill(
        halfMessages,
        TestMessage.of(fixture.createTopic("orders", 1), "", "")
            .withFlags(MessageRecord.FLAG_TRANSACTIONAL));

    assertThat(fixture.newProducer("checkout").sendBatch(halfMessages).rejections()).isNotEmpty();

    assertThat(getLedger().getUsedBytes(MemoryUse.TRANSACTIONS))
        .isLessThan(getLedger().getLimitBytes(MemoryUse.TRANSACTIONS) + 1024);
  }

  @Test
  void leastRecentlyActiveSessionsExpireAtTheLimit() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestProducer idle = fixture.newProducer("");
    TestProducer active = fixture.newProducer("");

    for (int session = 0; session < 1000; session++) {
      fixture.newProducer("");
      active.send(TestMessage.of(orders, "", ""));
    }

    assertThat(getLedger().getFreeBytes(MemoryUse.SESSIONS)).isPositive();
    TestMember.assertRefused(
        ErrorCode.SESSION_EXPIRED, () -> idle.send(TestMessage.of(orders, "", "")));
  }

  @Test
  void commitsAfterAChangeOfTransactionOrderLeaveWaitingMemoryForOthers() {
    TopicMetadata accounts =
        fixture.createTopic("accounts", 1, new TopicConfig(60_000, TransactionOrder.COMMIT));
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestProducer billing = fixture.newProducer("billing");
    List<Long> transactions =
        IntStream.range(0, 9)
            .mapToObj(_ -> billing.prepare(repeatMessage(accounts, "blocked", 500)))
            .toList();
    fixture.updateMetadata(
        fixture.getBroker().getMetadata().alterTopic("accounts", TopicConfig.DEFAULT));
    billing.prepare(TestMessage.of(accounts, "blocked", "abandoned"));
    billing.sendBatch(repeatMessage(accounts, "blocked", 10_000));

    transactions.forEach(billing::commit);
    restartFromCheckpoint();

    billing.prepare(TestMessage.of(orders, "order", "half"));
    billing.send(TestMessage.of(orders, "order", "waiting"));
    assertThat(billing.sendBatch(TestMessage.of(accounts, "blocked", "refused")).rejections())
        .hasSize(1);
  }

  @Test
  void committedHalfMessagesOfOneTopicLeaveWaitingMemoryForOthers() {
    TopicMetadata accounts = fixture.createTopic("accounts", 1);
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestProducer billing = fixture.newProducer("billing");
    billing.prepare(TestMessage.of(accounts, "blocked", "abandoned"));
    List<Long> transactions =
        IntStream.range(0, 7)
            .mapToObj(_ -> billing.prepare(repeatMessage(accounts, "blocked", 500)))
            .toList();
    billing.sendBatch(repeatMessage(accounts, "blocked", 10_000));
    restartFromCheckpoint();

    transactions.forEach(billing::commit);

    assertThat(getLedger().getFreeBytes(MemoryUse.WAITING_MESSAGES))
        .as("free waiting memory")
        .isPositive();
    billing.prepare(TestMessage.of(orders, "order", "half"));
    billing.send(TestMessage.of(orders, "order", "waiting"));
  }

  private List<Integer> reserveQueues(TopicMetadata topic, int queueCount, int subscriptionCount) {
    QueueReservation reservation =
        new QueueReservation(
            topic.topicId(),
            fixture.getBroker().getMetadata().getVersion(),
            queueCount,
            subscriptionCount);
    return fixture
        .executeRequest(
            new RecordingConnection(),
            FrameType.RESERVE_QUEUES,
            new ReserveQueuesRequest(List.of(reservation)))
        .decodeBody(body -> Wire.readList(body, Wire::readVarInt));
  }

  private void restartFromCheckpoint() {
    fixture.publishCheckpoint();
    fixture.restart();
  }

  private MemoryAccounting getLedger() {
    return fixture.getBroker().getMemory();
  }

  private static TestMessage[] repeatMessage(TopicMetadata topic, String key, int count) {
    return Collections.nCopies(count, TestMessage.of(topic, key, "body"))
        .toArray(TestMessage[]::new);
  }

  private static void assertLimitExceeded(Runnable request) {
    TestMember.assertRefused(ErrorCode.LIMIT_EXCEEDED, request);
  }
}
