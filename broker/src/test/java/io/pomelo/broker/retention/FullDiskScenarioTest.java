package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullDiskScenarioTest {
  private final BrokerGroup brokers = new BrokerGroup();
  private final SimulatedGroup<Broker> group = brokers.group;
  private final TestProducer producer = brokers.producer;
  private final TopicMetadata orders =
      brokers.createTopic(
          "orders", TopicConfig.DEFAULT.withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));
  private final TestSubscription stock = new TestSubscription(brokers, orders, "stock");

  /**
   * Another program fills all three disks, then frees them. Expected: sends get {@code DISK_FULL},
   * reads work, and sends resume without a restart.
   */
  @Test
  void f15FullDisksRefuseOnlySendsAndResumeWithoutRestart() {
    sendBody("stored");
    long transaction = producer.prepare(TestMessage.of(orders, "b", "half"));
    producer.send(
        TestMessage.of(orders, "c", "timer").withDeliverAtMs(brokers.getWallTimeMs() + 5000));
    brokers.sendTraffic(0.005);

    fillDisks(group.getNodes());
    assertSendIsRefused("disk allows");
    assertThat(producer.commit(transaction)).isEqualTo(ErrorCode.NONE);
    // More offset commits than the prepared segments hold.
    for (int i = 0; i < 40; i++) {
      stock.acknowledgeUpTo(0);
      group.runFor(200);
    }
    brokers.assertBodies(orders, List.of("stored", "half", "timer"));

    freeDisks();
    sendBody("resumed");
    brokers.assertBodies(orders, List.of("stored", "half", "timer", "resumed"));
  }

  /**
   * The leader's disk fills, and it restarts while the disk is full. Expected: the others continue;
   * nothing is deleted.
   */
  @Test
  void f16LeaderRestartsOnItsFullDiskAndDeletesNothingWhileTheOthersContinue() {
    sendBody("before");
    SimulatedNode<Broker> full = group.awaitLeader();

    fillDisks(List.of(full));
    assertThat(group.awaitLeader()).isNotEqualTo(full);
    // More than the prepared segments and the reserve hold.
    brokers.sendTraffic(0.05);
    long durablePosition = full.getStatus().durablePosition();
    assertThat(durablePosition).isLessThan(group.awaitLeader().getStatus().commitPosition());
    full.cutPower();
    full.start();
    group.runFor(3000);

    assertThat(full.getStatus().durablePosition()).isGreaterThanOrEqualTo(durablePosition);
    assertThat(full.getMachine().getQueues().getIndexStore().getEndOffset(orders.topicId()))
        .isEqualTo(1);
    sendBody("during");
    freeDisks();
    brokers.awaitRecovery(full);
    brokers.assertBodies(orders, List.of("before", "during"));
  }

  @Test
  void followerWhoseFullDiskOutlastsTheLogIsRebuiltOnceItHasSpace() {
    sendBody("before");
    SimulatedNode<Broker> full = brokers.findFollower();
    fillDisks(List.of(full));
    brokers.sendTraffic(2);

    freeDisks();
    brokers.awaitRecovery(full);

    brokers.assertBodies(orders, List.of("before"));
  }

  @Test
  void followerThatNeedsASnapshotWhileItsCatchUpIsPausedIsRebuilt() {
    sendBody("before");
    SimulatedNode<Broker> full = brokers.findFollower();
    full.kill();
    brokers.sendTraffic(0.3);
    fillDisks(List.of(full));
    full.start();
    group.runFor(200);
    brokers.getBroker().requestRetainedPosition(BrokerGroup.DISK_BUDGET_BYTES / 4);
    group.runUntil(
        "the follower restarts its log", 2000, () -> full.getStatus().startPosition() > 0);

    freeDisks();
    brokers.awaitRecovery(full);

    brokers.assertBodies(orders, List.of("before"));
  }

  @Test
  void leaderWithSpaceRefusesSendsWhenBothFollowersAreFull() {
    // The checkpoint of the topic's creation would find the disks full before the first send does.
    group.runFor(1000);
    fillDisks(group.getOtherNodes(group.awaitLeader()));
    sendBody("x".repeat(64 << 10));
    group.runFor(200);

    assertSendIsRefused("majority");

    freeDisks();
    sendBody("resumed");
  }

  @Test
  void leaderWithSpaceRefusesSendsWhenBothFollowersAreFullBeforeACheckpoint() {
    fillDisks(group.getOtherNodes(group.awaitLeader()));

    assertSendIsRefused("majority");

    freeDisks();
    sendBody("resumed");
    brokers.assertBodies(orders, List.of("resumed"));
  }

  @Test
  void compactionFreesAFullDiskFromItsReserve() {
    sendBody("unacknowledged");
    brokers.sendTraffic(0.5);

    fillDisks(group.getNodes());
    group.runFor(5000);

    sendBody("resumed");
    brokers.assertBodies(orders, List.of("unacknowledged", "resumed"));
  }

  @Test
  void offsetCommitsBehindABacklogThatFillsTheBudgetStayWithinIt() {
    stock.acknowledgeUpTo(0);
    List<String> expected = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (expected.size() < 200) {
                String body = "x".repeat(60_000) + expected.size();
                sendBody(body);
                expected.add(body);
              }
            })
        .hasMessageContaining("disk-budget allows");

    long endPosition =
        group.awaitLeader().getStatus().endPosition() + BrokerGroup.DISK_BUDGET_BYTES / 2;
    while (group.awaitLeader().getStatus().endPosition() < endPosition) {
      stock.acknowledgeUpTo(0);
      group.runFor(1000);
    }

    brokers.assertBodies(orders, expected);
  }

  @Test
  void sendsResumeAfterAPauseBetweenCompactionPasses() {
    assertSendsResumeAfterPause(/* pausesDuringPass= */ false);
  }

  @Test
  void sendsResumeAfterAPauseDuringACompactionPass() {
    assertSendsResumeAfterPause(/* pausesDuringPass= */ true);
  }

  /** Timers retain the start of the log, so only compaction frees the acknowledged backlog. */
  private void assertSendsResumeAfterPause(boolean pausesDuringPass) {
    String body = "x".repeat(60_000);
    stock.acknowledgeUpTo(0);
    long dueMs = brokers.getWallTimeMs() + 7_200_000;
    for (int round = 0; round < 3; round++) {
      assertThatThrownBy(
              () -> {
                for (int count = 0; count < 200; count++) {
                  producer.send(
                      TestMessage.of(orders, "t", body.substring(0, 10_000))
                          .withDeliverAtMs(dueMs));
                  sendBody(body);
                }
              })
          .hasMessageContaining("disk-budget allows");
      group.runFor(3000);
    }
    assertSendIsRefused("disk-budget allows");

    group.runUntil(
        "all nodes are paused",
        5000,
        () -> {
          group.getNodes().stream()
              .filter(node -> node.getMachine().getDiskStatus().isCompacting() == pausesDuringPass)
              .forEach(node -> node.setPaused(true));
          return group.getNodes().stream().noneMatch(SimulatedNode::isRunning);
        });
    group.runFor(25_000);
    group.clearFaults();
    group.runFor(3000);
    stock.acknowledgeUpTo(
        brokers.getBroker().getQueues().getIndexStore().getEndOffset(orders.topicId()));
    group.runFor(10_000);

    assertThatCode(() -> new TestProducer(brokers, "").send(TestMessage.of(orders, "a", "resumed")))
        .as("send after the acknowledgement")
        .doesNotThrowAnyException();
  }

  private void sendBody(String body) {
    producer.send(TestMessage.of(orders, "a", body));
  }

  private void assertSendIsRefused(String messagePart) {
    assertThatThrownBy(() -> sendBody("refused"))
        .hasMessageContaining(messagePart)
        .isInstanceOfSatisfying(
            PomeloException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.DISK_FULL));
  }

  private void fillDisks(List<SimulatedNode<Broker>> nodes) {
    nodes.forEach(
        node -> node.getFileSystem().setCapacityBytes(node.getFileSystem().getUsedBytes()));
    group.runFor(2500);
  }

  private void freeDisks() {
    group.getNodes().forEach(node -> node.getFileSystem().setCapacityBytes(1L << 40));
    group.runFor(2500);
  }
}
