package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which history a lack of space may delete, and how that is reported. */
@Timeout(120)
class HistoryProtectionTest {
  private static final long BUDGET_BYTES = BrokerGroup.DISK_BUDGET_BYTES;
  private static final String LARGE_BODY = "x".repeat(48 << 10);
  private static final TopicConfig GUARANTEED =
      TopicConfig.DEFAULT.withMinRetentionMs(Duration.ofHours(1).toMillis());

  private final BrokerGroup brokers = new BrokerGroup();
  private final SimulatedGroup<Broker> group = brokers.group;

  @Test
  void busyTopicDoesNotEraseTheHistoryOfASmallOne() {
    TopicMetadata audit = brokers.createTopic("audit", TopicConfig.DEFAULT);
    List<String> expected = sendHistory(audit, 20, "small");

    brokers.sendTraffic(2);

    brokers.assertBodies(audit, expected);
  }

  @Test
  void smallHistorySurvivesFailoversAndARestartOfAllNodes() {
    TopicMetadata audit = brokers.createTopic("audit", TopicConfig.DEFAULT);
    List<String> expected = sendHistory(audit, 20, LARGE_BODY);
    brokers.sendTraffic(0.6);

    SimulatedNode<Broker> leader = group.awaitLeader();
    leader.kill();
    leader.start();
    group.getNodes().forEach(brokers::awaitRecovery);
    brokers.sendTraffic(0.6);
    group.getNodes().forEach(SimulatedNode::cutPower);
    group.clearFaults();
    group.getNodes().forEach(brokers::awaitRecovery);
    brokers.sendTraffic(0.6);

    assertThat(countMessages(audit)).isEqualTo(expected.size());
  }

  @Test
  void largestHistoryShrinksOnlyUntilAnotherIsAsLarge() {
    TopicMetadata audit = brokers.createTopic("audit", TopicConfig.DEFAULT);
    sendHistory(audit, 80, LARGE_BODY);

    brokers.sendTraffic(2);

    assertThat(List.of(countMessages(audit), countMessages(brokers.traffic)))
        .allSatisfy(count -> assertThat(count).isBetween(30, 65));
  }

  @Test
  void paddingIsCompactedBeforeAnyMessageExpires() {
    TopicMetadata audit = brokers.createTopic("audit", TopicConfig.DEFAULT);

    List<String> expected = sendHistory(audit, 1500, "x".repeat(200));

    assertThat(group.awaitLeader().getStatus().startPosition()).isPositive();
    assertThat(countMessages(audit)).isEqualTo(expected.size());
    assertThat(brokers.getBroker().listHealthIssues()).isEmpty();
    assertThat(getEarlyExpiredBytes()).isZero();
  }

  @Test
  void earlyExpiryIsReportedWithItsTopicAndSize() {
    sendHistory(brokers.createTopic("audit", TopicConfig.DEFAULT), 5, "small");

    brokers.sendTraffic(1);

    long sentCount =
        brokers.getBroker().getQueues().getIndexStore().getEndOffset(brokers.traffic.topicId());
    double expiredBytes =
        (double) (sentCount - countMessages(brokers.traffic)) * LARGE_BODY.length();
    assertThat(getEarlyExpiredBytes()).isBetween(expiredBytes * 0.9, expiredBytes * 1.1);
    assertThat(brokers.getBroker().listHealthIssues())
        .singleElement()
        .satisfies(
            issue -> {
              assertThat(issue.cause()).isEqualTo(HealthCause.HISTORY_EXPIRED_EARLY);
              assertThat(issue.message()).contains("'traffic'").doesNotContain("audit");
            });
  }

  @ParameterizedTest
  @EnumSource(BacklogPolicy.class)
  void minRetentionRefusesItsTopicInsteadOfExpiringIt(BacklogPolicy policy) {
    TopicMetadata audit =
        brokers.createTopic(
            "audit", GUARANTEED.withBacklogQuota(0, policy).withRetentionBytes(100_000));
    TestSubscription subscription = new TestSubscription(brokers, audit, "archive");
    TestMessage message = TestMessage.of(audit, "a", LARGE_BODY);
    int acceptedCount = 0;
    while (brokers.producer.sendBatch(message).rejections().isEmpty()) {
      subscription.acknowledgeUpTo(++acceptedCount);
      assertThat((long) acceptedCount * LARGE_BODY.length()).isLessThan(BUDGET_BYTES * 55 / 100);
      group.runFor(100);
    }
    assertThat(brokers.producer.sendBatch(message).rejections().toString())
        .contains("min-retention keeps");

    brokers.sendTraffic(1);
    assertThat(countMessages(audit)).isEqualTo(acceptedCount);

    brokers.advanceWallClocks(Duration.ofMinutes(61));
    group.runFor(3000);
    brokers.producer.send(message);
  }

  @Test
  void minRetentionSurvivesARestartAndARebuild() {
    TopicMetadata audit = brokers.createTopic("audit", GUARANTEED);
    sendHistory(audit, 70, LARGE_BODY);
    brokers.sendTraffic(0.5);

    group.getNodes().forEach(SimulatedNode::cutPower);
    group.clearFaults();
    group.getNodes().forEach(brokers::awaitRecovery);
    SimulatedNode<Broker> follower = brokers.findFollower();
    follower.eraseDisk();
    follower.start();
    brokers.awaitRecovery(follower);
    brokers.sendTraffic(0.5);

    assertThat(follower.getMachine().getMetadata().getTopic("audit").config())
        .isEqualTo(GUARANTEED);
    assertThat(countMessages(audit)).isEqualTo(70);
  }

  private List<String> sendHistory(TopicMetadata topic, int messageCount, String body) {
    TestSubscription subscription = new TestSubscription(brokers, topic, "archive");
    for (int count = 1; count <= messageCount; count++) {
      brokers.producer.send(TestMessage.of(topic, "a", body));
      subscription.acknowledgeUpTo(count);
      group.runFor(20 + body.length() / 600);
    }
    return Collections.nCopies(messageCount, body);
  }

  private int countMessages(TopicMetadata topic) {
    return brokers.fetchBodies(group.awaitLeader(), topic).size();
  }

  private double getEarlyExpiredBytes() {
    List<MetricSample> samples = new ArrayList<>();
    brokers.getBroker().collectMetrics(samples);
    return samples.stream()
        .filter(sample -> sample.metric() == Metric.EARLY_EXPIRED_BYTES_TOTAL)
        .mapToDouble(MetricSample::value)
        .sum();
  }
}
