package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.storage.log.LogOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Conditions in which the disk has room for a send, or should have. */
@Timeout(120)
class SendRefusalTest {
  private static final long BUDGET_BYTES = BrokerGroup.DISK_BUDGET_BYTES;
  private static final String BODY = "x".repeat(60_000);

  private final BrokerGroup brokers = new BrokerGroup();

  @Test
  void pendingTimersOfOneTopicLeaveOtherTopicsWritable() {
    TestMessage timer =
        TestMessage.of(brokers.createTopic("reminders", TopicConfig.DEFAULT), "a", BODY)
            .withDeliverAtMs(brokers.getWallTimeMs() + 3_600_000);
    while (brokers.producer.sendBatch(timer).rejections().isEmpty()) {
      brokers.group.runFor(100);
    }

    brokers.sendTraffic(0.01);
  }

  /** A pass over tens of millions of timers takes seconds, and is followed by a longer pause. */
  @Test
  void timersAreRefusedAtTheirLimitWhileTheirMeasurementIsDelayed() {
    assertTimersAreRefusedAtTheirLimit(/* delayStartPercent= */ 45);
  }

  @Test
  void timersAreRefusedAtTheirLimitWhileTheirFirstMeasurementIsDelayed() {
    assertTimersAreRefusedAtTheirLimit(/* delayStartPercent= */ 20);
  }

  private void assertTimersAreRefusedAtTheirLimit(int delayStartPercent) {
    TestMessage[] batch = new TestMessage[32];
    Arrays.fill(
        batch,
        TestMessage.of(brokers.createTopic("reminders", TopicConfig.DEFAULT), "a", "x".repeat(950))
            .withDeliverAtMs(brokers.getWallTimeMs() + 3_600_000));
    long storedBytes = 0;
    ProduceResponse response;
    do {
      response = brokers.producer.sendBatch(batch);
      storedBytes += batch.length * 1024L;
      brokers
          .group
          .awaitLeader()
          .getExecutors()
          .coldRead
          .setPaused(storedBytes > BUDGET_BYTES * delayStartPercent / 100);
      brokers.group.runFor(100);
    } while (response.rejections().isEmpty());

    assertThat(response.rejections().getFirst().message()).contains("pending timers");
    assertThat(response.rejections().getFirst().errorCode())
        .isEqualTo(ErrorCode.BACKLOG_QUOTA_EXCEEDED);
    // The limit of 67% includes the journal and the padding of the schedule queues.
    assertThat(100 * storedBytes / BUDGET_BYTES).isBetween(58L, 67L);
  }

  @Test
  void halfMessagesOfOneTopicLeaveOtherTopicsWritable() {
    TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
    brokers.producer.prepare(TestMessage.of(orders, "a", "open"));
    while (brokers.producer.sendBatch(TestMessage.of(orders, "a", BODY)).rejections().isEmpty()) {
      brokers.group.runFor(100);
    }

    brokers.producer.send(TestMessage.of(orders, "b", "another key"));
    brokers.sendTraffic(0.01);
  }

  @Test
  void timersAreRefusedUnderANewLeaderUntilTheEarlierOnesAreCancelled() {
    TopicMetadata reminders = brokers.createTopic("reminders", TopicConfig.DEFAULT);
    TestMessage timer =
        TestMessage.of(reminders, "a", BODY).withDeliverAtMs(brokers.getWallTimeMs() + 3_600_000);
    List<Timer> handles = new ArrayList<>();
    for (ProduceResponse response = brokers.producer.sendBatch(timer);
        response.rejections().isEmpty();
        response = brokers.producer.sendBatch(timer)) {
      handles.add(new Timer(response.firstRecordPosition(), timer.deliverAtMs()));
      brokers.group.runFor(100);
    }
    brokers.group.awaitLeader().kill();
    brokers.group.runFor(6000);

    TestProducer producer = new TestProducer(brokers, "");
    assertThat(producer.sendBatch(timer).rejections())
        .singleElement()
        .matches(rejection -> rejection.message().contains("pending timers"));
    producer.send(TestMessage.of(reminders, "a", "not delayed"));

    brokers.executeRequest(
        new RecordingConnection(), FrameType.CANCEL_TIMERS, new CancelTimersRequest(handles));
    brokers.group.runFor(3000);
    producer.send(timer);
  }

  @Test
  void replayKeepsItsAllowanceUnderANewLeader() {
    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    TopicConfig config =
        TopicConfig.DEFAULT.withBacklogQuota(BUDGET_BYTES / 16, BacklogPolicy.REFUSE);
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata.alterTopic("traffic", config).getUpdateSince(metadata.getVersion()));
    brokers.sendTraffic(0.2);
    new TestSubscription(brokers, brokers.traffic, "analytics").resetToOffset(0);
    brokers.group.runFor(2000);

    brokers.group.awaitLeader().kill();
    brokers.group.runFor(6000);

    assertThat(
            new TestProducer(brokers, "")
                .sendBatch(TestMessage.of(brokers.traffic, "a", "live"))
                .rejections())
        .isEmpty();
  }

  @Test
  void segmentsOfALargerBudgetLeaveSpaceForSends() {
    LogOptions log = new LogOptions(BUDGET_BYTES / 8, 128 << 10, 4, /* directIo= */ true);
    BrokerGroup lowered = new BrokerGroup(new ReplicaOptions(log, 1 << 20, 1 << 20, 1 << 20));

    assertThat(lowered.getBroker().listHealthIssues()).isEmpty();
    lowered.sendTraffic(3);
  }

  /** The proportions of a log that was created with 8GiB, and now has the minimum of 256MiB. */
  @Test
  void smallestBudgetOnTheLargestSegmentsHoldsABacklogAndAcceptsSends() {
    LogOptions log = new LogOptions(BUDGET_BYTES / 4, 128 << 10, 4, /* directIo= */ true);
    BrokerGroup lowered = new BrokerGroup(new ReplicaOptions(log, 1 << 20, 1 << 20, 1 << 20));
    TopicMetadata orders = lowered.createTopic("orders", TopicConfig.DEFAULT);
    List<String> bodies = Collections.nCopies((int) (BUDGET_BYTES / 3 / BODY.length()), BODY);

    bodies.forEach(body -> lowered.producer.send(TestMessage.of(orders, "a", body)));
    lowered.sendTraffic(3);

    lowered.assertBodies(orders, bodies);
  }

  @Test
  void stalledDropTopicAcceptsSendsOnDisksOfHalfTheBudget() {
    limitDisks(0.5);

    assertDropTopicAcceptsSends();
  }

  @Test
  void stalledDropTopicAcceptsSendsBesideBacklogsOnDisksJustBelowTheBudget() {
    limitDisks(0.95);
    for (String name : List.of("orders", "payments")) {
      TestMessage message =
          TestMessage.of(brokers.createTopic(name, TopicConfig.DEFAULT), "a", BODY);
      while (brokers.producer.sendBatch(message).rejections().isEmpty()) {
        brokers.group.runFor(500);
      }
    }

    assertDropTopicAcceptsSends();
  }

  @Test
  void backlogInManyQueuesLeavesOtherTopicsWritable() {
    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    List<QueueRange> ranges = List.of(new QueueRange(0, 1, 1000, HashRange.ALL));
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata
                .createTopic(1, "orders", TopicConfig.DEFAULT, ranges)
                .getUpdateSince(metadata.getVersion()));
    brokers.group.runFor(500);
    TopicMetadata orders = brokers.getBroker().getMetadata().getTopic("orders");
    RandomGenerator random = new SplittableRandom(1);
    TestMessage[] batch = new TestMessage[100];
    do {
      Arrays.setAll(batch, _ -> TestMessage.of(orders, "key-" + random.nextInt(), "x".repeat(100)));
      brokers.group.runFor(500);
    } while (brokers.producer.sendBatch(batch).rejections().isEmpty());

    brokers.sendTraffic(0.5);
  }

  @Test
  void firedTimersLeaveOtherTopicsWritable() {
    fireTimersUntilRefused();

    brokers.sendTraffic(0.5);
  }

  @Test
  void firedTimersCountForTheirOwnTopic() {
    TestMessage timeout =
        TestMessage.of(brokers.createTopic("order-timeouts", TopicConfig.DEFAULT), "a", "")
            .withDeliverAtMs(brokers.getWallTimeMs() + 1_800_000);
    brokers.producer.send(timeout);

    fireTimersUntilRefused();

    assertThat(brokers.producer.sendBatch(timeout).rejections()).isEmpty();
    brokers.sendTraffic(0.5);
  }

  @Test
  void firedTimersOfManyTopicsLeaveOtherTopicsWritable() {
    List<TopicMetadata> topics =
        IntStream.range(0, 8)
            .mapToObj(index -> brokers.createTopic("reminders-" + index, TopicConfig.DEFAULT))
            .toList();
    // A subscription acknowledges its member's first queue, so each needs its own consumer group.
    List<TestSubscription> subscriptions =
        topics.stream().map(topic -> new TestSubscription(brokers, topic, topic.name())).toList();
    TestMessage[] batch = new TestMessage[512];
    for (int count = 0; count < BUDGET_BYTES / 32; count += batch.length) {
      long deliverAtMs = brokers.getWallTimeMs() + 1;
      Arrays.setAll(
          batch,
          index ->
              TestMessage.of(topics.get(index % topics.size()), "a", "")
                  .withDeliverAtMs(deliverAtMs));
      if (!brokers.producer.sendBatch(batch).rejections().isEmpty()) {
        break;
      }
      brokers.group.runFor(300);
      for (int index = 0; index < topics.size(); index++) {
        subscriptions
            .get(index)
            .acknowledgeUpTo(
                brokers
                    .getBroker()
                    .getQueues()
                    .getIndexStore()
                    .getEndOffset(topics.get(index).topicId()));
      }
    }

    // Without the shared limit, the history first takes the space of all topics' backlogs.
    assertThat(brokers.producer.sendBatch(batch).rejections())
        .hasSize(batch.length)
        .allSatisfy(rejection -> assertThat(rejection.message()).contains("its pending timers"));
    brokers.sendTraffic(0.5);
  }

  private void fireTimersUntilRefused() {
    TopicMetadata topic = brokers.createTopic("reminders", TopicConfig.DEFAULT);
    TestSubscription subscription = new TestSubscription(brokers, topic, "mailer");
    for (int count = 0; count < BUDGET_BYTES / 32; count += 500) {
      TestMessage timer =
          TestMessage.of(topic, "a", "").withDeliverAtMs(brokers.getWallTimeMs() + 1);
      if (!brokers
          .producer
          .sendBatch(Collections.nCopies(500, timer).toArray(TestMessage[]::new))
          .rejections()
          .isEmpty()) {
        break;
      }
      brokers.group.runFor(300);
      subscription.acknowledgeUpTo(
          brokers.getBroker().getQueues().getIndexStore().getEndOffset(topic.topicId()));
    }
  }

  @Test
  void cancelledTimersLeaveOtherTopicsWritable() {
    TestMessage timer =
        TestMessage.of(brokers.createTopic("reminders", TopicConfig.DEFAULT), "a", "")
            .withDeliverAtMs(brokers.getWallTimeMs() + 1_800_000);
    TestMessage[] batch = Collections.nCopies(500, timer).toArray(TestMessage[]::new);
    for (int count = 0; count < BUDGET_BYTES / 64; count += batch.length) {
      ProduceResponse response = brokers.producer.sendBatch(batch);
      if (!response.rejections().isEmpty()) {
        break;
      }
      List<Timer> handles =
          LongStream.range(0, batch.length)
              .map(
                  index -> response.firstRecordPosition() + index * (MessageRecord.HEADER_SIZE + 1))
              .mapToObj(position -> new Timer(position, timer.deliverAtMs()))
              .toList();
      brokers.executeRequest(
          new RecordingConnection(), FrameType.CANCEL_TIMERS, new CancelTimersRequest(handles));
      brokers.group.runFor(400);
    }

    brokers.sendTraffic(0.5);
  }

  private void limitDisks(double budgetShare) {
    brokers
        .group
        .getNodes()
        .forEach(
            node -> node.getFileSystem().setCapacityBytes((long) (BUDGET_BYTES * budgetShare)));
    brokers.group.runFor(5000);
  }

  /** Sends a whole budget, under two leaders. */
  private void assertDropTopicAcceptsSends() {
    TopicMetadata events =
        brokers.createTopic("events", TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    TestMessage message = TestMessage.of(events, "a", "x".repeat(15_000));
    for (int term = 0; term < 2; term++) {
      for (long sentBytes = 0; sentBytes < BUDGET_BYTES / 2; sentBytes += message.body().length()) {
        try {
          brokers.producer.send(message);
        } catch (PomeloException e) {
          // A leader hands over while its compaction leaves it less space than a follower has.
          assertThat(e.getErrorCode()).isEqualTo(ErrorCode.NOT_LEADER);
        }
        brokers.group.runFor(100);
      }
      brokers
          .group
          .awaitLeader()
          .getReplica()
          .transferLeadership(brokers.findFollower().getNodeId(), _ -> {});
      brokers.group.runFor(1000);
    }

    assertThat(brokers.fetchBodies(brokers.group.awaitLeader(), events).size()).isGreaterThan(10);
    brokers.sendTraffic(0.02);
  }
}
