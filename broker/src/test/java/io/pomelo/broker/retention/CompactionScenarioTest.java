package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionScenarioTest {
  private static final Duration MONTH = Duration.ofDays(30);

  /** With a longer retention, compaction would preserve the history of a small topic. */
  private static final TopicConfig NO_HISTORY = new TopicConfig(100, TransactionOrder.PREPARE);

  private final BrokerGroup brokers = new BrokerGroup();
  private final SimulatedGroup<Broker> group = brokers.group;
  private final TestProducer producer = brokers.producer;
  private final TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
  private final TestSubscription stock = new TestSubscription(brokers, orders, "stock");

  @Test
  void timerHalfMessageAndStalledSubscriptionSurviveTenBudgetsRestartAndRebuild() {
    stock.acknowledgeUpTo(0);
    sendTimer("timer", MONTH);
    long transaction = producer.prepare(TestMessage.of(orders, "a", "half"));
    List<String> expected = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      expected.add("stalled " + round);
      producer.send(TestMessage.of(orders, "b", expected.getLast()));
      brokers.sendTraffic(1);
    }

    group.getNodes().forEach(SimulatedNode::cutPower);
    group.clearFaults();
    group.getNodes().forEach(brokers::awaitRecovery);
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.eraseDisk();
    follower.start();
    brokers.sendTraffic(0.5);
    brokers.awaitRecovery(follower);
    brokers.assertBodies(orders, expected);

    assertThat(producer.commit(transaction)).isEqualTo(ErrorCode.NONE);
    brokers.advanceWallClocks(MONTH);
    expected.addAll(List.of("half", "timer"));
    brokers.assertBodies(orders, expected);

    stock.acknowledgeUpTo(expected.size());
    brokers.advanceWallClocks(MONTH);
    group.runUntil(
        "an idle group deletes its compacted files",
        30_000,
        () ->
            group.getNodes().stream()
                .allMatch(node -> BrokerGroup.listCompactedFiles(node).isEmpty()));
  }

  /**
   * No producer answers for a transaction until retention has deleted its segment. Expected: the
   * message stays hidden, and is delivered intact after a commit.
   */
  @Test
  void f21HalfMessageStaysHiddenBeyondRetentionAndIsDeliveredOnceConfirmed() {
    long transaction = producer.prepare(TestMessage.of(orders, "a", "created"));
    producer.send(TestMessage.of(orders, "a", "paid"));
    brokers.advanceWallClocks(MONTH);
    brokers.sendTraffic(2);
    assertLogDeletedAt(toPosition(transaction));
    brokers.assertBodies(orders, List.of());

    TestProducer returned = new TestProducer(brokers, "checkout");
    brokers.executeRequest(
        returned.connection,
        FrameType.GRANT_CHECK_CREDITS,
        new GrantCheckCreditsRequest("checkout", 1));
    group.runFor(200);

    assertThat(returned.connection.takePushes(FrameType.CHECK_TRANSACTIONS)).hasSize(1);
    assertThat(returned.commit(transaction)).isEqualTo(ErrorCode.NONE);
    brokers.assertBodies(orders, List.of("created", "paid"));
  }

  /**
   * A timer is due after retention has deleted its segment. Expected: it arrives intact; disk use
   * stays within the budget.
   */
  @Test
  void f27TimerBeyondRetentionArrivesIntactAfterItsSegmentIsDeleted() {
    long position = sendTimer("timer", MONTH);
    for (int week = 0; week < 4; week++) {
      brokers.advanceWallClocks(Duration.ofDays(7));
      brokers.sendTraffic(0.5);
    }
    assertLogDeletedAt(position);
    brokers.assertBodies(orders, List.of());

    brokers.advanceWallClocks(Duration.ofDays(2));

    brokers.assertBodies(orders, List.of("timer"));
  }

  @Test
  void shortTimersCauseNoCompaction() {
    TopicMetadata timeouts = brokers.createTopic("timeouts", NO_HISTORY);
    TestSubscription subscription = new TestSubscription(brokers, timeouts, "stock");
    subscription.acknowledgeUpTo(0);
    for (int round = 0; round < 100; round++) {
      // The delay is about half a budget of traffic.
      producer.send(
          TestMessage.of(timeouts, "t", "timer").withDeliverAtMs(brokers.getWallTimeMs() + 7000));

      subscription.acknowledgeUpTo(
          brokers.getBroker().getQueues().getIndexStore().getEndOffset(timeouts.topicId()));
      brokers.sendTraffic(0.02);
      assertThat(BrokerGroup.listCompactedFiles(group.awaitLeader())).isEmpty();
    }
    assertLogDeletedAt(BrokerGroup.DISK_BUDGET_BYTES);
  }

  @Test
  void backlogThatIsBeingConsumedIsNotCopied() {
    List<TopicMetadata> topics =
        IntStream.range(0, 7)
            .mapToObj(index -> brokers.createTopic("backlog-" + index, NO_HISTORY))
            .toList();
    List<TestSubscription> subscriptions =
        topics.stream().map(topic -> new TestSubscription(brokers, topic, topic.name())).toList();
    subscriptions.forEach(subscription -> subscription.acknowledgeUpTo(0));
    int roundCount = 0;
    for (;
        brokers.getBroker().getDiskStatus().headroomBytes()
            > BrokerGroup.DISK_BUDGET_BYTES / 100 * 15;
        roundCount++) {
      topics.forEach(topic -> producer.send(TestMessage.of(topic, "a", "x".repeat(3 << 10))));
      brokers.sendTraffic(0.005);
    }

    // One topic is consumed after another, so the start of the log does not advance until the end.
    for (TestSubscription subscription : subscriptions) {
      subscription.acknowledgeUpTo(roundCount);
      brokers.sendTraffic(0.005);
      assertThat(BrokerGroup.listCompactedFiles(group.awaitLeader())).isEmpty();
    }
    brokers.sendTraffic(0.1);

    assertLogDeletedAt(BrokerGroup.DISK_BUDGET_BYTES / 16);
  }

  @Test
  void subscriptionStalledAtItsDefaultQuotaLeavesOtherTopicsWritable() {
    stock.acknowledgeUpTo(0);
    List<String> expected = new ArrayList<>();
    String body = "x".repeat(60 << 10);
    while (producer
        .sendBatch(TestMessage.of(orders, "a", body + expected.size()))
        .rejections()
        .isEmpty()) {
      expected.add(body + expected.size());
      group.runFor(100);
    }

    // The whole backlog must be copied before any later segment is free.
    for (int round = 0; round < 300; round++) {
      brokers.sendTraffic(0.005);
      group.runFor(300);
    }

    brokers.assertBodies(orders, expected);
  }

  @Test
  void leaderCompactsForAFollowerThatCopiedTheLogOfAFurtherCompactedLeader() {
    long position = sendTimer("timer", MONTH);
    SimulatedNode<Broker> oldLeader = group.awaitLeader();
    SimulatedNode<Broker> follower = brokers.findFollower();
    brokers.sendTraffic(0.3);
    oldLeader.getMachine().requestRetainedPosition(BrokerGroup.DISK_BUDGET_BYTES / 8);
    group.runUntil(
        "only the leader has compacted",
        10_000,
        () -> oldLeader.getStatus().startPosition() > position);
    group
        .getNetwork()
        .setFilter((header, targetId, message) -> !(message instanceof SnapshotMessage));
    follower.eraseDisk();
    follower.start();
    group.runFor(3000);
    oldLeader
        .getReplica()
        .transferLeadership(group.getOtherNodes(oldLeader).getLast().getNodeId(), _ -> {});
    group.runFor(2000);
    assertThat(group.awaitLeader().getStatus().startPosition())
        .isLessThan(follower.getStatus().startPosition());

    group.getNetwork().clearFaults();
    brokers.awaitRecovery(follower);

    brokers.advanceWallClocks(MONTH);
    brokers.assertBodies(orders, List.of("timer"));
  }

  @Test
  void slowSnapshotKeepsCompactedFilesWhoseRecordsExpire() {
    stock.acknowledgeUpTo(0);
    for (int i = 0; i < 20; i++) {
      producer.send(TestMessage.of(orders, "a", "x".repeat(60_000)));
    }
    brokers.sendTraffic(1.5);
    assertThat(BrokerGroup.listCompactedFiles(group.awaitLeader())).isNotEmpty();
    Set<Long> snapshotIds = new HashSet<>();
    AtomicInteger chunkCount = new AtomicInteger();
    // Each lost chunk delays the transfer by a retry interval.
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (message instanceof SnapshotMessage.Chunk chunk) {
                snapshotIds.add(chunk.snapshotId());
                return chunkCount.incrementAndGet() % 2 == 0;
              }
              return true;
            });
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.eraseDisk();
    follower.start();
    group.runUntil("the transfer has begun", 10_000, () -> chunkCount.get() > 6);

    stock.acknowledgeUpTo(20);
    brokers.advanceWallClocks(MONTH);
    brokers.sendTraffic(0.25);
    brokers.awaitRecovery(follower);

    assertThat(snapshotIds).hasSize(1);
  }

  @Test
  void followerThatCompactsLaterThanItsLeaderStaysWithinTheBudget() {
    long position = sendTimer("timer", MONTH);
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.getExecutors().background.setPaused(true);
    while (follower.getFileSystem().getUsedBytes() < BrokerGroup.DISK_BUDGET_BYTES / 10 * 9) {
      brokers.sendTraffic(0.005);
    }

    // The delay and the compaction after it fit in the longest replication pause.
    brokers.sendTraffic(0.06);
    follower.getExecutors().background.setPaused(false);
    brokers.sendTraffic(0.5);

    brokers.awaitRecovery(follower);
    assertLogDeletedAt(position);
  }

  @Test
  void followerWhoseCompactionIsDelayedForLongStaysWithinTheBudget() {
    long position = sendTimer("timer", MONTH);
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.getExecutors().background.setPaused(true);
    brokers.sendTraffic(1.5);
    follower.getExecutors().background.setPaused(false);
    brokers.sendTraffic(0.5);

    brokers.awaitRecovery(follower);
    assertLogDeletedAt(position);
  }

  private long sendTimer(String body, Duration delay) {
    return toPosition(
        producer.send(
            TestMessage.of(orders, "t", body)
                .withDeliverAtMs(brokers.getWallTimeMs() + delay.toMillis())));
  }

  private long toPosition(long recordId) {
    return group.awaitLeader().getMachine().getRecordIds().toPosition(recordId);
  }

  private void assertLogDeletedAt(long position) {
    assertThat(group.getNodes())
        .allSatisfy(node -> assertThat(node.getStatus().startPosition()).isGreaterThan(position));
  }
}
