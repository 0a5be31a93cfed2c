package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.broker.retention.measurement.QueueMeter;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.MessageRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicLimitsTest {
  private static final long DISK_BUDGET_BYTES = 8 << 20;
  private static final int RECORD_BYTES = 4096;

  @AutoClose
  private final BrokerFixture fixture =
      new BrokerFixture(new BrokerOptions(256L << 20, DISK_BUDGET_BYTES));

  private final TestProducer producer = fixture.newProducer("checkout");

  @Test
  void quotaRefusesOnlyItsTopicAndNamesTheSlowestSubscription() {
    TopicMetadata orders = createTopicWithQuota(4, BacklogPolicy.REFUSE);
    TopicMetadata clicks = fixture.createTopic("clicks", 1);
    TestSubscription stock = new TestSubscription(fixture, orders, "stock");
    sendNumbers(orders, 0, 6);
    new TestSubscription(fixture, orders, "payment").acknowledgeUpTo(6);
    stock.acknowledgeUpTo(1);
    fixture.advanceMs(1100);
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(producer.sendBatch(newMessage(clicks, 0), newMessage(orders, 99)).rejections())
        .containsExactly(
            new ProduceResponse.Rejection(
                1,
                ErrorCode.BACKLOG_QUOTA_EXCEEDED,
                "the topic exceeds its backlog-quota of 16KiB: consumer group 'stock' is behind; run its consumers, skip with 'pomelo consumer-group reset --to-latest', or raise the quota with 'pomelo topic alter --backlog-quota'"));

    assertThat(fixture.getBroker().listHealthIssues())
        .extracting(HealthIssue::cause)
        .containsExactly(HealthCause.BACKLOG_QUOTA_EXCEEDED);

    stock.acknowledgeUpTo(2);
    fixture.advanceMs(1100);
    assertThat(fixture.getBroker().listHealthIssues()).isEmpty();
    sendNumbers(orders, 6, 7);
    // Replay repeats both the refusal and the acceptance, without measuring anything.
    fixture.restart();
    assertThat(readNumbers(orders)).containsExactly(0, 1, 2, 3, 4, 5, 6);
    assertThat(readNumbers(clicks)).containsExactly(0);
  }

  @Test
  void defaultQuotaStopsSeveralUnsubscribedTopicsBeforeTheDiskFills() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    List<Double> budgetShares = new ArrayList<>();
    for (String name : List.of("first", "second", "third")) {
      TopicMetadata topic = fixture.createTopic(name, 4);
      List<ProduceResponse.Rejection> rejections;
      do {
        rejections = producer.sendBatch(newMessage(topic, 0)).rejections();
        fixture.advanceMs(100);
      } while (rejections.isEmpty());
      assertThat(rejections.getFirst().message()).contains(": it has no subscription; ");
      budgetShares.add((double) readNumbers(topic).size() * RECORD_BYTES / DISK_BUDGET_BYTES);
    }

    assertThat(budgetShares.getFirst()).isBetween(0.455, 0.475);
    assertThat(budgetShares.stream().mapToDouble(share -> share).sum()).isLessThan(0.70);
    sendNumbers(orders, 0, 1);
    assertThat(readNumbers(orders)).containsExactly(0);
  }

  @Test
  void defaultQuotaIgnoresAYoungBacklogWhileConsumersReadIt() {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TestSubscription stock = new TestSubscription(fixture, orders, "stock");
    stock.acknowledgeUpTo(0);
    sendNumbers(orders, 0, (int) (0.6 * DISK_BUDGET_BYTES / RECORD_BYTES));

    fixture.advanceMs(5100);
    stock.acknowledgeUpTo(1);
    fixture.advanceMs(1100);

    assertThat(producer.sendBatch(newMessage(orders, 0)).rejections()).hasSize(1);
  }

  @Test
  void replayAboveTheQuotaRefusesSendsOnlyWhileItsBacklogGrows() {
    TopicMetadata orders = createTopicWithQuota(16, BacklogPolicy.REFUSE);
    TestSubscription stock = new TestSubscription(fixture, orders, "stock");
    for (int first = 0; first < 40; first += 10) {
      sendNumbers(orders, first, first + 10);
      stock.acknowledgeUpTo(first + 10);
    }
    fixture.advanceMs(1100);

    stock.resetToOffset(0);
    fixture.advanceMs(1100);
    sendNumbers(orders, 40, 45);
    stock.acknowledgeUpTo(20);
    fixture.advanceMs(1100);
    sendNumbers(orders, 45, 48);
    fixture.advanceMs(1100);

    assertThat(readNumbers(orders)).hasSize(48);
    assertThat(producer.sendBatch(newMessage(orders, 48)).rejections()).hasSize(1);

    stock.resetToOffset(0);
    fixture.advanceMs(1100);
    assertThat(producer.sendBatch(newMessage(orders, 48)).rejections())
        .as("rejections after a reset of a topic that already refused sends")
        .hasSize(1);
  }

  @Test
  void optionThatTheRefusalNamesResumesATopicWithoutSubscription() {
    TopicMetadata orders = createTopicWithQuota(4, BacklogPolicy.REFUSE);
    sendNumbers(orders, 0, 6);
    fixture.advanceMs(1100);
    assertThat(producer.sendBatch(newMessage(orders, 6)).rejections().getFirst().message())
        .contains("--retention-size");

    ClusterMetadata metadata = fixture.getBroker().getMetadata();
    fixture
        .getBroker()
        .proposeMetadataUpdate(
            metadata
                .alterTopic("orders", orders.config().withRetentionBytes(2 * RECORD_BYTES))
                .getUpdateSince(metadata.getVersion()));
    fixture.advanceMs(3300);

    assertThat(readNumbers(orders)).containsExactly(4, 5);
    assertThat(producer.sendBatch(newMessage(orders, 6)).rejections()).isEmpty();
  }

  @Test
  void dropPolicyDeletesTheOldestUnacknowledgedMessagesAndRefusesNothing() {
    TopicMetadata orders = createTopicWithQuota(3, BacklogPolicy.DROP);
    new TestSubscription(fixture, orders, "stock").acknowledgeUpTo(0);

    for (int first = 0; first < 30; first += 10) {
      sendNumbers(orders, first, first + 10);
      fixture.advanceMs(3000);
      assertThat(readNumbers(orders)).containsExactly(first + 7, first + 8, first + 9);
    }
  }

  @Test
  void policyChangeDuringAScanCancelsItsDrop() {
    TopicMetadata orders = createTopicWithQuota(1, BacklogPolicy.DROP);
    new TestSubscription(fixture, orders, "stock").acknowledgeUpTo(0);
    sendNumbers(orders, 0, 3);
    ClusterMetadata metadata = fixture.getBroker().getMetadata();
    fixture
        .getBroker()
        .proposeMetadataUpdate(
            metadata
                .alterTopic("orders", TopicConfig.DEFAULT)
                .getUpdateSince(metadata.getVersion()));
    long endPosition = fixture.log.getEndPosition();

    fixture.clock.advanceMs(1000);
    fixture.runUntilIdle();

    assertThat(fixture.log.getEndPosition())
        .as("end position after the expiry proposal")
        .isGreaterThan(endPosition);
    assertThat(readNumbers(orders)).containsExactly(0, 1, 2);
  }

  @Test
  void sizeRetentionExpiresTheOldestMessagesOfAllQueues() {
    TopicMetadata clicks =
        fixture.createTopic("clicks", 5, TopicConfig.DEFAULT.withRetentionBytes(4 * RECORD_BYTES));

    sendNumbers(clicks, 0, 500);
    fixture.advanceMs(1100);

    assertThat(readNumbers(clicks)).containsExactlyInAnyOrder(496, 497, 498, 499);
  }

  @Test
  void sizeRetentionKeepsUnacknowledgedMessages() {
    TopicMetadata orders =
        fixture.createTopic("orders", 1, TopicConfig.DEFAULT.withRetentionBytes(RECORD_BYTES));
    sendNumbers(orders, 0, 5);
    new TestSubscription(fixture, orders, "stock").acknowledgeUpTo(2);

    fixture.advanceMs(1100);

    assertThat(readNumbers(orders)).containsExactly(2, 3, 4);
  }

  @Test
  void transactionIsRolledBackOnlyAfterTheTimeoutsOfAllItsTopics() {
    TopicMetadata carts =
        fixture.createTopic("carts", 1, TopicConfig.DEFAULT.withTransactionTimeoutMs(10_000));
    TopicMetadata orders = fixture.createTopic("orders", 1);
    long mixed = producer.prepare(newMessage(carts, 1), newMessage(orders, 2));
    long abandoned = producer.prepare(TestMessage.of(carts, "a", "3"));
    producer.send(TestMessage.of(carts, "a", "4"));

    fixture.advanceMs(9900);
    assertThat(readNumbers(carts)).isEmpty();
    fixture.advanceMs(1200);

    assertThat(producer.commit(abandoned)).isEqualTo(ErrorCode.TRANSACTION_CONFLICT);
    assertThat(producer.commit(mixed)).isEqualTo(ErrorCode.NONE);
    assertThat(readNumbers(carts)).containsExactly(4, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void meterIsExactThroughGrowthAcknowledgementRewindAndExpiry(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    TopicMetadata orders =
        fixture.createTopic("orders", 1, TopicConfig.DEFAULT.withRetentionBytes(1 << 20));
    QueueMeter meter = new QueueMeter(fixture.getBroker().getQueues());
    List<Integer> sizes = new ArrayList<>();
    int minOffset = 0;
    for (int round = 0; round < 60; round++) {
      int maxBodyBytes = random.nextInt(1, 100);
      List<TestMessage> messages =
          random
              .ints(random.nextInt(1, 1000), 0, maxBodyBytes)
              .mapToObj(length -> TestMessage.of(orders, "k", "x".repeat(length)))
              .toList();
      producer.send(messages.toArray(TestMessage[]::new));
      messages.forEach(
          message -> sizes.add(MessageRecord.HEADER_SIZE + 1 + message.body().length()));
      fixture.advanceMs(random.nextInt(1000));
      minOffset =
          random.nextInt(8) == 0
              ? random.nextInt(sizes.size())
              : Math.min(sizes.size() - 1, minOffset + random.nextInt(300));
      int expiredCount = sizes.size() - fixture.readBodies("orders").size();

      assertThat(new MeterRun(meter, minOffset).awaitBytes(fixture))
          .isEqualTo(
              sizes.stream().skip(Math.max(minOffset, expiredCount)).mapToLong(size -> size).sum());
    }
  }

  @ParameterizedTest
  @EnumSource(BacklogPolicy.class)
  void firingTimersDropNothingFromAnotherTopic(BacklogPolicy policy) {
    TopicMetadata reminders = fixture.createTopic("reminders", 1);
    TestMessage timer =
        newMessage(reminders, 0).withDeliverAtMs(fixture.getWallTimeMs() / 1000 * 1000 + 12_000);
    producer.send(Collections.nCopies(900, timer).toArray(TestMessage[]::new));
    // The bucket of that second is drained only with this one.
    producer.send(timer.withDeliverAtMs(timer.deliverAtMs() + 999));

    TopicMetadata metrics =
        fixture.createTopic("metrics", 1, TopicConfig.DEFAULT.withBacklogQuota(0, policy));
    for (int number = 0; number < 200; number++) {
      producer.send(newMessage(metrics, number));
      fixture.advanceMs(100);
    }
    assertThat(readNumbers(metrics).size()).as("unconsumed messages").isEqualTo(200);
  }

  @Test
  void replayRefusesNoTimerAndNoOtherTopicAfterAChangeOfLeader() {
    checkLimitsDuringReplay(
        () -> {
          fixture.publishCheckpoint();
          fixture.restart();
          fixture.advanceMs(7000);
        });
  }

  @Test
  void replayRefusesNoTimerAndNoOtherTopic() {
    checkLimitsDuringReplay(() -> {});
  }

  private void checkLimitsDuringReplay(Runnable fault) {
    TopicMetadata orders = fixture.createTopic("orders", 1);
    TopicMetadata clicks = fixture.createTopic("clicks", 1);
    TestSubscription stock = new TestSubscription(fixture, orders, "stock");
    TestMessage timer = newMessage(orders, 0).withDeliverAtMs(fixture.getWallTimeMs() + 1_800_000);
    producer.send(Collections.nCopies(800, timer).toArray(TestMessage[]::new));
    producer.send(Collections.nCopies(150, newMessage(clicks, 0)).toArray(TestMessage[]::new));
    producer.send(Collections.nCopies(420, newMessage(orders, 0)).toArray(TestMessage[]::new));
    stock.acknowledgeUpTo(420);
    fixture.advanceMs(3000);

    stock.resetToOffset(0);
    fixture.advanceMs(7000);
    fault.run();

    producer.send(timer, newMessage(clicks, 1));
    producer.prepare(newMessage(orders, 1));
    // A replay that stalls must still not let the others fill the disk.
    for (TestMessage message : List.of(timer, newMessage(clicks, 2))) {
      while (producer
          .sendBatch(Collections.nCopies(20, message).toArray(TestMessage[]::new))
          .rejections()
          .isEmpty()) {
        fixture.advanceMs(1100);
      }
    }
    producer.send(newMessage(fixture.createTopic("healthy", 1), 0));
  }

  private TopicMetadata createTopicWithQuota(long messageCount, BacklogPolicy policy) {
    return fixture.createTopic(
        "orders", 1, TopicConfig.DEFAULT.withBacklogQuota(messageCount * RECORD_BYTES, policy));
  }

  private static TestMessage newMessage(TopicMetadata topic, int number) {
    String text = String.valueOf(number);
    return TestMessage.of(
        topic,
        text,
        text + " ".repeat(RECORD_BYTES - MessageRecord.HEADER_SIZE - 2 * text.length()));
  }

  private void sendNumbers(TopicMetadata topic, int first, int end) {
    IntStream.range(first, end).forEach(number -> producer.send(newMessage(topic, number)));
  }

  private List<Integer> readNumbers(TopicMetadata topic) {
    return fixture.readBodies(topic.name()).stream()
        .map(body -> Integer.valueOf(body.strip()))
        .toList();
  }
}
