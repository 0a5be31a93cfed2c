package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lack of space expires only as many acknowledged messages as the group must free. */
@Timeout(120)
class EarlyExpiryTest {
  private static final long BUDGET_BYTES = BrokerGroup.DISK_BUDGET_BYTES;

  private final BrokerGroup brokers = new BrokerGroup();
  private final SimulatedGroup<Broker> group = brokers.group;
  private final TopicMetadata orders = brokers.createTopic("orders", TopicConfig.DEFAULT);
  private final TestSubscription stock = new TestSubscription(brokers, orders, "stock");

  @Test
  void firedTimerWithAnOldRecordKeepsTheHistory() {
    brokers.producer.send(
        TestMessage.of(orders, "a", "timer").withDeliverAtMs(brokers.getWallTimeMs() + 60_000));
    brokers.sendTraffic(0.45);
    brokers.advanceWallClocks(Duration.ofMinutes(1));
    brokers.assertBodies(orders, List.of("timer"));
    stock.acknowledgeUpTo(1);

    assertHistoryDuringTraffic(0.42);
  }

  @Test
  void unacknowledgedMessageKeepsTheHistory() {
    brokers.producer.send(TestMessage.of(orders, "a", "unread"));
    brokers.sendTraffic(0.45);

    assertHistoryDuringTraffic(0.42);
    brokers.assertBodies(orders, List.of("unread"));
  }

  @Test
  void backlogAtTheLogStartDisplacesOnlyItsOwnSize() {
    sendOrders(0.25);
    brokers.sendTraffic(0.2);

    assertHistoryDuringTraffic(0.17);
  }

  @Test
  void compactedHistoryExpiresGradually() {
    brokers.sendTraffic(0.45);
    group
        .getNodes()
        .forEach(node -> node.getMachine().requestRetainedPosition(BUDGET_BYTES * 2 / 5));
    group.runFor(5000);
    assertThat(BrokerGroup.listCompactedFiles(group.awaitLeader())).isNotEmpty();

    assertHistoryDuringTraffic(0.42);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, BUDGET_BYTES / 8})
  void shortageOfTheLeaderAloneExpiresNothing(long freeBytes) {
    brokers.sendTraffic(0.4);
    MemoryFileSystem disk = group.awaitLeader().getFileSystem();

    disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    group.runFor(6000);
    disk.setCapacityBytes(1L << 40);
    group.runFor(2500);

    assertHistoryShare(0.4);
  }

  @Test
  void briefWriteFailuresOnAllDisksWithFreeSpaceExpireNothing() {
    brokers.sendTraffic(0.4);
    for (SimulatedNode<Broker> node : group.getNodes()) {
      node.getFileSystem()
          .setFaultInjector(
              (operation, path) -> {
                if (operation == Operation.WRITE && path.endsWith("spare")) {
                  throw new DiskFullException(path, null);
                }
              });
    }
    brokers.producer.send(TestMessage.of(orders, "a", "x".repeat(64 << 10)));
    group.runFor(6000);
    group.clearFaults();
    group.runFor(2500);

    assertHistoryShare(0.4);
  }

  @Test
  void automaticQuotaFollowsFileSystemsThatAreSmallerThanTheBudget() {
    assertStalledTopicLeavesSpaceOnSmallDisks(orders);
  }

  private void assertStalledTopicLeavesSpaceOnSmallDisks(TopicMetadata topic) {
    group.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(BUDGET_BYTES / 2));
    group.runFor(5000);

    long deadlineMs = group.getTimeMs() + 100 * (2 * BUDGET_BYTES / 30_000);
    while (brokers
        .producer
        .sendBatch(TestMessage.of(topic, "a", "x".repeat(30_000)))
        .rejections()
        .isEmpty()) {
      assertThat(group.getTimeMs()).as("time of the first refusal").isLessThan(deadlineMs);
      group.runFor(100);
    }

    brokers.sendTraffic(0.02);
  }

  @Test
  void automaticQuotaIncludesTheIndexEntriesOfSmallMessages() {
    try (BrokerFixture fixture = new BrokerFixture(new BrokerOptions(256L << 20, BUDGET_BYTES))) {
      TestProducer producer = fixture.newProducer("");
      for (String name : List.of("first", "second", "third")) {
        TestMessage[] batch = new TestMessage[200];
        Arrays.fill(batch, TestMessage.of(fixture.createTopic(name, 1), "a", ""));
        while (producer.sendBatch(batch).rejections().isEmpty()) {
          fixture.advanceMs(200);
          fixture.publishCheckpoint();
        }
      }

      producer.send(TestMessage.of(fixture.createTopic("healthy", 1), "a", "accepted"));
    }
  }

  @Test
  void deletedTopicFreesItsSpaceBehindOlderMessages() {
    brokers.sendTraffic(0.03);
    sendOrders(0.4);
    MemoryFileSystem disk = group.awaitLeader().getFileSystem();
    long expectedBytes = disk.getUsedBytes() - BUDGET_BYTES / 3;

    deleteTopic(orders);

    group.runUntil("the space is free", 60_000, () -> disk.getUsedBytes() < expectedBytes);
    assertHistoryShare(0.03);
  }

  @Test
  void deletedTopicFreesItsSpaceBehindMoreLiveMessagesThanItHad() {
    brokers.sendTraffic(0.35);
    sendOrders(0.1);
    MemoryFileSystem disk = group.awaitLeader().getFileSystem();
    long expectedBytes = disk.getUsedBytes() - BUDGET_BYTES / 15;

    deleteTopic(orders);

    group.runUntil("the space is free", 60_000, () -> disk.getUsedBytes() < expectedBytes);
    assertHistoryShare(0.35);
  }

  @Test
  void deletedTopicFreesItsSpaceOnANodeThatRestartsMeanwhile() {
    brokers.sendTraffic(0.03);
    sendOrders(0.4);
    SimulatedNode<Broker> follower = brokers.findFollower();
    MemoryFileSystem disk = follower.getFileSystem();
    long expectedBytes = disk.getUsedBytes() - BUDGET_BYTES / 3;

    deleteTopic(orders);
    group.runFor(7000);
    follower.kill();
    follower.start();

    group.runUntil("the space is free", 60_000, () -> disk.getUsedBytes() < expectedBytes);
  }

  @Test
  void laterDeletionsDoNotPostponeFreeingATopic() {
    brokers.sendTraffic(0.03);
    sendOrders(0.4);
    MemoryFileSystem disk = group.awaitLeader().getFileSystem();
    long expectedBytes = disk.getUsedBytes() - BUDGET_BYTES / 3;

    deleteTopic(orders);
    for (int index = 0; index < 8; index++) {
      TopicMetadata topic = brokers.createTopic("temporary-" + index, TopicConfig.DEFAULT);
      brokers.producer.send(TestMessage.of(topic, "a", "deleted"));
      deleteTopic(topic);
      group.runFor(5000);
    }

    assertThat(disk.getUsedBytes()).as("used bytes").isLessThan(expectedBytes);
  }

  @Test
  void temporaryFilesOnAllDisksDropNoUnconsumedMessage() {
    TopicMetadata events = createDroppingTopic();
    int messageCount = (int) (BUDGET_BYTES * 0.3 / 30_000);
    for (int index = 0; index < messageCount; index++) {
      brokers.producer.send(TestMessage.of(events, "a", "x".repeat(30_000)));
      group.runFor(20);
    }

    group.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(BUDGET_BYTES * 6 / 10));
    group.runFor(15_000);

    assertThat(brokers.fetchBodies(group.awaitLeader(), events).size()).isEqualTo(messageCount);
  }

  @Test
  void droppingTopicDoesNotFillFileSystemsThatAreSmallerThanTheBudget() {
    TopicMetadata events = createDroppingTopic();
    group.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(BUDGET_BYTES / 2));
    group.runFor(5000);

    for (long sentBytes = 0; sentBytes < 2 * BUDGET_BYTES; sentBytes += 30_000) {
      brokers.producer.send(TestMessage.of(events, "a", "x".repeat(30_000)));
      group.runFor(100);
    }

    brokers.sendTraffic(0.02);
  }

  @Test
  void smallSendsShareTheSpaceOfOneDroppedMessage() {
    TopicMetadata events = createDroppingTopic();
    int largeCount = (int) (BUDGET_BYTES * 0.3 / 30_000);
    for (int index = 0; index < largeCount; index++) {
      brokers.producer.send(TestMessage.of(events, "a", "x".repeat(30_000)));
      group.runFor(20);
    }
    group.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(BUDGET_BYTES * 6 / 10));
    group.runFor(15_000);

    int smallCount = 20;
    for (int index = 0; index < smallCount; index++) {
      brokers.producer.send(TestMessage.of(events, "a", "small"));
      group.runFor(3000);
    }

    assertThat(brokers.fetchBodies(group.awaitLeader(), events).size())
        .isEqualTo(largeCount - 1 + smallCount);
  }

  private TopicMetadata createDroppingTopic() {
    return brokers.createTopic(
        "events", TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
  }

  private void deleteTopic(TopicMetadata topic) {
    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata.deleteTopic(topic.name()).getUpdateSince(metadata.getVersion()));
    group.runUntil(
        "the topic is deleted",
        5000,
        () -> brokers.getBroker().getMetadata().getVersion() > metadata.getVersion());
  }

  private void sendOrders(double budgetShare) {
    String body = "x".repeat(60_000);
    for (long sentBytes = 0; sentBytes < budgetShare * BUDGET_BYTES; sentBytes += body.length()) {
      brokers.producer.send(TestMessage.of(orders, "a", body));
      group.runFor(20);
    }
  }

  private void assertHistoryDuringTraffic(double minShare) {
    for (int round = 0; round < 20; round++) {
      brokers.sendTraffic(0.02);
      assertHistoryShare(minShare);
    }
  }

  private void assertHistoryShare(double minShare) {
    double historyBytes =
        brokers.fetchBodies(group.awaitLeader(), brokers.traffic).stream()
            .mapToDouble(String::length)
            .sum();
    assertThat(historyBytes / BUDGET_BYTES).as("history share").isGreaterThanOrEqualTo(minShare);
  }
}
