package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RetentionServiceTest {
  private static final long DISK_BUDGET_BYTES = 8 << 20;
  private static final String LARGE_BODY = "x".repeat(64 << 10);
  private static final long RETENTION_MS = TopicConfig.DEFAULT.retentionMs();

  @AutoClose
  private final BrokerFixture fixture =
      new BrokerFixture(new BrokerOptions(256L << 20, DISK_BUDGET_BYTES));

  private final TopicMetadata orders =
      fixture.createTopic(
          "orders", 1, TopicConfig.DEFAULT.withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));
  private final TestProducer producer = fixture.newProducer("checkout");

  @Test
  void eachTopicExpiresAtItsOwnAge() {
    TopicMetadata clicks =
        fixture.createTopic("clicks", 1, new TopicConfig(60_000, TransactionOrder.PREPARE));
    producer.send(TestMessage.of(clicks, "a", "click"), TestMessage.of(orders, "a", "order"));

    advanceAndReclaim(30_000);
    assertThat(fixture.readBodies("clicks")).containsExactly("click");
    advanceAndReclaim(30_000);
    assertThat(fixture.readBodies("clicks")).isEmpty();
    assertThat(fixture.readBodies("orders")).containsExactly("order");
    advanceAndReclaim(RETENTION_MS);
    fixture.restart();
    assertThat(fixture.readBodies("orders")).isEmpty();
    assertThat(fixture.getBroker().getRetainedPosition()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void messageOutlivesItsAgeUntilEverySubscriptionAcknowledgesIt() {
    for (String body : List.of("0", "1", "2")) {
      producer.send(TestMessage.of(orders, "a", body));
    }
    acknowledgeUpTo("payment", 3);
    acknowledgeUpTo("stock", 1);

    advanceAndReclaim(2 * RETENTION_MS);

    assertThat(fixture.readBodies("orders")).containsExactly("1", "2");
  }

  @Test
  void resetProtectsMessagesThatAnEarlierScanFoundAcknowledged() {
    producer.send(TestMessage.of(orders, "a", LARGE_BODY));
    advanceAndReclaim(RETENTION_MS / 2);
    producer.send(TestMessage.of(orders, "a", "recent"));
    acknowledgeUpTo("stock", 2);
    advanceAndReclaim(RETENTION_MS * 3 / 4);
    assertThat(fixture.readBodies("orders")).containsExactly("recent");

    new TestSubscription(fixture, orders, "stock").resetToOffset(1);
    advanceAndReclaim(2 * RETENTION_MS);

    assertThat(fixture.readBodies("orders")).containsExactly("recent");
  }

  @Test
  void topicThatIsCreatedDuringASizeScanExpires() {
    try (BrokerFixture node = new BrokerFixture(new BrokerOptions(4L << 20, 1L << 40))) {
      TopicMetadata backlog = node.createTopic("backlog", 1);
      TestProducer sender = node.newProducer("");
      TestMessage[] batch = new TestMessage[500];
      Arrays.fill(batch, TestMessage.of(backlog, "a", ""));
      for (int i = 0; i < 100; i++) {
        sender.send(batch);
      }
      TestSubscription subscription = new TestSubscription(node, backlog, "stock");
      subscription.acknowledgeUpTo(1);
      node.advanceMs(6000);
      // The next size scan waits for the index entries at the new watermark.
      node.executors.coldRead.setPaused(true);
      subscription.acknowledgeUpTo(5000);
      node.advanceMs(11_000);
      TopicMetadata clicks =
          node.createTopic("clicks", 1, new TopicConfig(1000, TransactionOrder.PREPARE));
      sender.send(TestMessage.of(clicks, "a", "click"));
      node.advanceMs(10_000);

      node.executors.coldRead.setPaused(false);
      node.advanceMs(6000);

      assertThat(node.readBodies("clicks")).isEmpty();
    }
  }

  @Test
  void timerAgesFromItsFiring() {
    producer.send(
        TestMessage.of(orders, "a", "timer")
            .withDeliverAtMs(fixture.clock.getWallTimeMs() + 3 * RETENTION_MS));
    advanceAndReclaim(2 * RETENTION_MS);
    advanceAndReclaim(RETENTION_MS);
    advanceAndReclaim(RETENTION_MS / 2);

    assertThat(fixture.readBodies("orders")).containsExactly("timer");
  }

  @Test
  void openHalfMessageAndItsSuccessorOutliveTheirAge() {
    long transaction = producer.prepare(TestMessage.of(orders, "a", "created"));
    producer.send(TestMessage.of(orders, "a", "paid"));
    advanceAndReclaim(2 * RETENTION_MS);
    producer.commit(transaction);
    advanceAndReclaim(RETENTION_MS / 2);

    assertThat(fixture.readBodies("orders")).containsExactly("created", "paid");
  }

  @Test
  void acknowledgedTrafficOfTenBudgetsStaysWithinTheBudget() {
    fixture.createTopic("empty-and-unsubscribed", 1);
    for (int count = 1; fixture.log.getEndPosition() < 10 * DISK_BUDGET_BYTES; count++) {
      producer.send(TestMessage.of(orders, "a", LARGE_BODY));
      acknowledgeUpTo("stock", count);
      fixture.advanceMs(50);
      fixture.publishCheckpoint();
    }

    assertThat(fixture.log.getEndPosition() - fixture.storage.getStartPosition())
        .isBetween(DISK_BUDGET_BYTES / 2, DISK_BUDGET_BYTES * 3 / 4);
  }

  @Test
  void sendsFasterThanReclamationDelayOnlyTheHeavyProducer() {
    for (int count = 1; fixture.storage.getStartPosition() == 0; count++) {
      producer.send(TestMessage.of(orders, "a", LARGE_BODY));
      acknowledgeUpTo("stock", count);
      fixture.advanceMs(50);
      fixture.publishCheckpoint();
    }
    TestProducer heavy = fixture.newProducer("");
    Request request;
    long sequence = 0;
    do {
      request =
          fixture.sendRequest(
              heavy.connection,
              FrameType.PRODUCE,
              heavy.encodeBatch(
                  0, sequence + 1, sequence++, TestMessage.of(orders, "a", "x".repeat(150_000))));
      fixture.advanceMs(5);
      acknowledgeUpTo("stock", fixture.getBroker().getQueues().getIndexStore().getEndOffset(0));
    } while (heavy
        .connection
        .takeResponse(request)
        .filter(response -> response.errorCode() == ErrorCode.NONE)
        .isPresent());

    fixture.newProducer("").send(TestMessage.of(orders, "b", "light"));
    for (int i = 0; i < 3; i++) {
      fixture.advanceMs(100);
      fixture.publishCheckpoint();
    }

    assertThat(heavy.connection.takeResponse(request).orElseThrow().errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void backlogAtTheBudgetRefusesSendsUntilItIsAcknowledged() {
    acknowledgeUpTo("stock", 0);
    assertThatThrownBy(this::sendOneBudget)
        .isInstanceOfSatisfying(
            PomeloException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.DISK_FULL));
    long sentCount = fixture.getBroker().getQueues().getIndexStore().getEndOffset(0);
    advanceAndReclaim(0);
    assertThat(fixture.readBodies("orders").size()).isEqualTo(sentCount);

    acknowledgeUpTo("stock", sentCount);
    advanceAndReclaim(0);

    producer.send(TestMessage.of(orders, "a", "resumed"));
    assertThat(fixture.readBodies("orders").getLast()).isEqualTo("resumed");
  }

  @Test
  void subscriptionCreatedDuringAScanCancelsItsExpiry() {
    producer.send(TestMessage.of(orders, "a", "old"));
    fixture.clock.advanceMs(2 * RETENTION_MS);
    fixture.sendRequest(
        new RecordingConnection(),
        FrameType.JOIN_GROUP,
        new TestSubscription(fixture, orders, "stock").newJoinRequest());
    long endPosition = fixture.log.getEndPosition();
    fixture.getBroker().poll();
    assertThat(fixture.log.getEndPosition())
        .as("end position after the expiry proposal")
        .isGreaterThan(endPosition);

    fixture.runUntilIdle();

    assertThat(fixture.readBodies("orders")).containsExactly("old");
  }

  @Test
  void changesToOtherTopicsDuringAScanDoNotCancelItsExpiry() {
    TopicMetadata clicks = fixture.createTopic("clicks", 1);
    TopicMetadata views = fixture.createTopic("views", 1);
    producer.send(
        TestMessage.of(orders, "a", "order"),
        TestMessage.of(clicks, "a", "click"),
        TestMessage.of(views, "a", "view"));
    fixture.clock.advanceMs(2 * RETENTION_MS);
    ClusterMetadata metadata = fixture.getBroker().getMetadata();
    fixture
        .getBroker()
        .proposeMetadataUpdate(
            metadata
                .alterTopic("views", new TopicConfig(3 * RETENTION_MS, TransactionOrder.PREPARE))
                .getUpdateSince(metadata.getVersion()));
    fixture.sendRequest(
        new RecordingConnection(),
        FrameType.JOIN_GROUP,
        new TestSubscription(fixture, clicks, "stock").newJoinRequest());

    fixture.runUntilIdle();

    assertThat(fixture.readBodies("orders")).isEmpty();
    assertThat(fixture.readBodies("clicks")).containsExactly("click");
    assertThat(fixture.readBodies("views")).containsExactly("view");
  }

  @Test
  void deadLettersAreRetainedUntilTheyAreResolved() {
    TopicMetadata deadLetters = fixture.createTopic("%DLQ%stock", 1);
    List.of("0", "1", "2").forEach(body -> producer.send(TestMessage.of(deadLetters, "a", body)));
    advanceAndReclaim(2 * RETENTION_MS);
    new TestSubscription(fixture, deadLetters, "reader").acknowledgeUpTo(3);
    advanceAndReclaim(2 * RETENTION_MS);
    assertThat(fixture.readBodies(deadLetters.name())).containsExactly("0", "1", "2");
    assertThat(awaitResult(fixture.getBroker().getConsumers().countUnresolvedDeadLetters()))
        .containsExactly(Map.entry("stock", 3L));

    new TestSubscription(fixture, deadLetters, SubscriptionId.RESOLVING_GROUP).acknowledgeUpTo(2);
    advanceAndReclaim(0);

    assertThat(fixture.readBodies(deadLetters.name())).containsExactly("2");
    assertThat(awaitResult(fixture.getBroker().getConsumers().countUnresolvedDeadLetters()))
        .containsExactly(Map.entry("stock", 1L));
  }

  @Test
  void droppedDeadLettersDoNotCountAsUnresolved() {
    TopicMetadata deadLetters =
        fixture.createTopic(
            "%DLQ%stock", 1, TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    producer.send(TestMessage.of(deadLetters, "a", LARGE_BODY));
    advanceAndReclaim(RETENTION_MS / 2);
    producer.send(TestMessage.of(deadLetters, "a", "recent"));
    advanceAndReclaim(RETENTION_MS / 2);
    fixture.advanceMs(6000);

    assertThat(fixture.readBodies(deadLetters.name())).containsExactly("recent");
    assertThat(awaitResult(fixture.getBroker().getConsumers().countUnresolvedDeadLetters()))
        .containsExactly(Map.entry("stock", 1L));
  }

  @Test
  void lagOmitsDroppedMessages() {
    dropHalfOfABacklog();

    Page<SubscriptionStatus> page =
        fixture
            .executeRequest(
                new RecordingConnection(),
                FrameType.LIST_SUBSCRIPTIONS,
                new ListSubscriptionsRequest("analytics", Cursor.START))
            .decodeBody(body -> Page.decode(body, SubscriptionStatus::decode));

    assertThat(page.items()).extracting(SubscriptionStatus::lag).containsExactly(10_000L);
  }

  @Test
  void firstLagMetricOmitsDroppedMessages() {
    dropHalfOfABacklog();

    assertThat(readLagMetrics()).containsExactly(10_000L);
  }

  @Test
  void lagOfAGroupWithMembersOmitsDroppedMessages() {
    TopicMetadata clicks = dropHalfOfABacklog();
    TestMember.joinGroup(fixture, "analytics", 2, clicks);

    assertThat(readLagMetrics()).containsExactly(10_000L);
  }

  @Test
  void lagMetricFollowsEachExpiry() {
    TopicMetadata clicks = dropHalfOfABacklog();
    assertThat(readLagMetrics()).containsExactly(10_000L);

    producer.send(TestMessage.of(clicks, "a", "click"));
    advanceAndReclaim(RETENTION_MS / 2);
    fixture.advanceMs(6000);

    assertThat(readLagMetrics()).containsExactly(1L);
  }

  @Test
  void exactStartOffsetFollowsTheDroppedMessages() {
    TopicMetadata clicks = dropHalfOfABacklog();

    DescribeQueuesResponse response =
        fixture
            .executeRequest(
                new RecordingConnection(),
                FrameType.DESCRIBE_QUEUES,
                new DescribeQueuesRequest(clicks.topicId(), 0, "", /* needsExactStart= */ true))
            .decodeBody(DescribeQueuesResponse::decode);

    assertThat(response.queues().getFirst().startOffset()).isEqualTo(10_000);
  }

  private List<Long> readLagMetrics() {
    return awaitResult(fixture.getBroker().getConsumers().listSubscriptions(Cursor.START))
        .items()
        .stream()
        .map(SubscriptionStatus::lag)
        .toList();
  }

  private <T> T awaitResult(CompletableFuture<T> result) {
    fixture.runUntilIdle();
    return result.resultNow();
  }

  private TopicMetadata dropHalfOfABacklog() {
    TopicMetadata clicks =
        fixture.createTopic(
            "clicks", 1, TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    new TestSubscription(fixture, clicks, "analytics").acknowledgeUpTo(0);
    // Both halves share an index file, which therefore outlives the first one.
    TestMessage[] batch = new TestMessage[1000];
    Arrays.fill(batch, TestMessage.of(clicks, "a", "click"));
    for (int half = 0; half < 2; half++) {
      for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
        producer.send(batch);
      }
      advanceAndReclaim(RETENTION_MS / 2);
    }
    fixture.advanceMs(6000);
    return clicks;
  }

  @Test
  void redeliveryOfAnExpiredMessageIsRefused() {
    producer.send(TestMessage.of(orders, "a", "expired"));
    acknowledgeUpTo("stock", 1);
    advanceAndReclaim(2 * RETENTION_MS);

    ChangeProgressRequest redelivery =
        new ChangeProgressRequest(
            new SubscriptionId("stock", orders.topicId()),
            false,
            ChangeProgressRequest.Action.REDELIVER,
            List.of(new ChangeProgressRequest.QueueOffset(0, 0)));

    assertThat(
            fixture
                .executeRequest(new RecordingConnection(), FrameType.CHANGE_PROGRESS, redelivery)
                .errorCode())
        .isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);
  }

  private void sendOneBudget() {
    for (long i = DISK_BUDGET_BYTES / LARGE_BODY.length(); i > 0; i--) {
      producer.send(TestMessage.of(orders, "a", LARGE_BODY));
    }
  }

  private void advanceAndReclaim(long durationMs) {
    fixture.clock.advanceMs(durationMs);
    fixture.advanceMs(6000);
    fixture.publishCheckpoint();
  }

  private void acknowledgeUpTo(String group, long offset) {
    new TestSubscription(fixture, orders, group).acknowledgeUpTo(offset);
  }
}
