package io.pomelo.broker.retention;

import static io.pomelo.broker.retention.BrokerGroup.DISK_BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pending timers fill the oldest 40% of the disk, and other traffic passes behind them. */
class LinkScenarioTest {
  private static final Duration DELAY = Duration.ofDays(30);
  private static final int TIMERS_PER_BATCH = 8;

  private final List<String> bodies = new ArrayList<>();
  private BrokerGroup brokers;
  private TopicMetadata timeouts;

  @Test
  void timersAreNotCopiedAndSurvivePowerLossAndTheRebuildOfEveryNode() {
    storeTimers(FormatVersion.V5);

    brokers.sendTraffic(2);

    for (SimulatedNode<Broker> node : brokers.group.getNodes()) {
      assertThat(countLinkedBytes(node)).isGreaterThan(DISK_BUDGET_BYTES * 38 / 100);
      assertThat(node.getStatus().startPosition()).isGreaterThan(DISK_BUDGET_BYTES);
    }
    brokers.group.getNodes().forEach(SimulatedNode::cutPower);
    brokers.group.clearFaults();
    brokers.group.getNodes().forEach(brokers::awaitRecovery);
    for (SimulatedNode<Broker> node : brokers.group.getNodes()) {
      node.eraseDisk();
      node.start();
      brokers.awaitRecovery(node);
      brokers.sendTraffic(0.3);
    }
    assertTimersFire();

    brokers.advanceWallClocks(DELAY);
    brokers.group.runUntil(
        "expired timers leave no file",
        60_000,
        () ->
            brokers.group.getNodes().stream()
                .allMatch(node -> BrokerGroup.listCompactedFiles(node).isEmpty()));
  }

  /** A node of release 0.4.0 could not read a snapshot with a linked file. */
  @Test
  void groupOfFormatVersion4CopiesItsTimers() {
    storeTimers(FormatVersion.V4);

    for (int round = 0; round < 150; round++) {
      brokers.sendTraffic(0.005);
      brokers.group.runFor(300);
    }

    for (SimulatedNode<Broker> node : brokers.group.getNodes()) {
      assertThat(countLinkedBytes(node)).isZero();
      assertThat(node.getStatus().startPosition()).isGreaterThan(DISK_BUDGET_BYTES / 2);
    }
    assertTimersFire();
  }

  private void storeTimers(int formatVersion) {
    brokers = new BrokerGroup(formatVersion);
    timeouts = brokers.createTopic("timeouts", TopicConfig.DEFAULT);
    long dueMs = brokers.getWallTimeMs() + DELAY.toMillis();
    while (brokers.group.awaitLeader().getStatus().endPosition() < DISK_BUDGET_BYTES * 40 / 100) {
      List<String> batch =
          IntStream.range(bodies.size(), bodies.size() + TIMERS_PER_BATCH)
              .mapToObj(index -> "x".repeat(880) + index)
              .toList();
      brokers.producer.send(
          batch.stream()
              .map(body -> TestMessage.of(timeouts, "a", body).withDeliverAtMs(dueMs))
              .toArray(TestMessage[]::new));
      bodies.addAll(batch);
      brokers.group.runFor(20);
    }
  }

  private void assertTimersFire() {
    brokers.assertBodies(timeouts, List.of());
    brokers.advanceWallClocks(DELAY);
    brokers.group.runFor(3000);
    brokers.assertBodies(timeouts, bodies);
  }

  private static long countLinkedBytes(SimulatedNode<Broker> node) {
    return BrokerGroup.listCompactedFiles(node).stream()
            .filter(file -> file.toString().endsWith(".segment"))
            .count()
        * (DISK_BUDGET_BYTES / 128);
  }
}
