package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.inspection.TopicStatistics;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TopicStatisticsScenarioTest {
  private static final int MESSAGE_COUNT = 200;
  private static final int BODY_BYTES = 1000;

  /** The resolution of a message's time, and the duration of the sends. */
  private static final long MAX_TIME_ERROR_MS = 1200;

  enum Event {
    NONE,
    FAILOVER,
    SPLIT,
    MOVE
  }

  private final Scenario scenario = RestoreScenarioTest.createIdleScenario(2);
  private final SplitTopic split = new SplitTopic(scenario);

  @ParameterizedTest
  @EnumSource
  void sizeAndAgesDescribeTheOriginalMessages(Event event) {
    assertThat(describeTopic(NAME)).isEqualTo(TopicStatistics.EMPTY);
    long historyMs = sendMessages(split.topic, MESSAGE_COUNT);
    var consumer = split.startConsumer(ConsumerBuilder::ordered);
    scenario.runForMs(10_000);
    assertThat(describeTopic(NAME).lagMs()).isZero();
    scenario.awaitResult(consumer.closeAsync());
    long backlogMs = sendMessages(split.topic, MESSAGE_COUNT);
    scenario.runForMs(10_000);
    sendMessages(split.topic, MESSAGE_COUNT);

    switch (event) {
      case NONE -> {}
      case FAILOVER -> {
        scenario
            .cluster
            .getBrokerGroups()
            .get(split.sourceGroupId)
            .findLeader()
            .orElseThrow()
            .killProcess();
        scenario.awaitRecovery();
      }
      case SPLIT, MOVE -> split.splitOrMove(event == Event.MOVE);
    }

    TopicStatistics statistics = describeTopic(NAME);
    assertThat(statistics.messageCount()).isCloseTo(3 * MESSAGE_COUNT, withinPercentage(1));
    assertThat(statistics.byteCount() / statistics.messageCount())
        .isBetween((long) BODY_BYTES, BODY_BYTES + 150L);
    assertAge(statistics.oldestMessageAgeMs(), historyMs);
    assertAge(statistics.lagMs(), backlogMs);
  }

  @Test
  void expiredMessagesDoNotCount() {
    scenario.awaitResult(
        split.admin.alterTopicAsync(
            NAME, TopicSettings.NONE.withRetention(Duration.ofSeconds(30))));
    sendMessages(split.topic, MESSAGE_COUNT);
    scenario.runForMs(25_000);
    long retainedMs = sendMessages(split.topic, MESSAGE_COUNT);
    scenario.runForMs(20_000);

    TopicStatistics statistics = describeTopic(NAME);

    // Messages expire in spans of 16 KiB.
    assertThat(statistics.messageCount()).isBetween((long) MESSAGE_COUNT, MESSAGE_COUNT + 16L);
    assertThat(statistics.lagMs()).as("lag without a subscription").isZero();
    assertThat(statistics.oldestMessageAgeMs())
        .isGreaterThanOrEqualTo(scenario.kernel.getWallTimeMs() - retainedMs - MAX_TIME_ERROR_MS);
    scenario.runForMs(30_000);
    assertThat(describeTopic(NAME)).isEqualTo(TopicStatistics.EMPTY);
  }

  /** The only unacknowledged message is in one of more queues than a task examines. */
  @Test
  void topicWithManyQueuesIsSampledButItsLagIsFound() {
    ScriptedTopic topic = new ScriptedTopic(scenario, "wide", 2200);
    long historyMs = sendMessages(topic, 3000);
    RecordingConsumer consumer = topic.startConsumer();
    consumer.awaitBodies(3000);
    scenario.awaitResult(consumer.consumer.closeAsync());
    scenario.runForMs(5000);
    long backlogMs = sendMessages(topic, 1);
    scenario.runForMs(5000);

    TopicStatistics statistics = describeTopic("wide");

    assertThat(statistics.messageCount()).isCloseTo(3001, withinPercentage(1));
    assertAge(statistics.oldestMessageAgeMs(), historyMs);
    assertAge(statistics.lagMs(), backlogMs);
  }

  /** All children have equally many offsets, and one of them has all messages. */
  @Test
  @ExpectedFailure(bug = "topic-size-is-wrong-after-a-split", message = "messages after the split")
  void splitOfATopicWithOneKeyKeepsItsSize() {
    split.topic.sendMessages(
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(_ -> split.topic.buildMessage("x".repeat(BODY_BYTES)).key("hot").build())
            .toList());
    assertThat(describeTopic(NAME).messageCount()).isEqualTo(MESSAGE_COUNT);

    split.raiseQueueCount(64);

    assertThat(describeTopic(NAME).messageCount())
        .as("messages after the split")
        .isCloseTo(MESSAGE_COUNT, withinPercentage(25));
  }

  private void assertAge(long ageMs, long timeMs) {
    assertThat(ageMs)
        .isCloseTo(scenario.kernel.getWallTimeMs() - timeMs, within(MAX_TIME_ERROR_MS));
  }

  /** Returns the time of the first send. */
  private long sendMessages(ScriptedTopic topic, int count) {
    long timeMs = scenario.kernel.getWallTimeMs();
    topic.sendMessages(
        IntStream.range(0, count)
            .mapToObj(
                number -> topic.buildMessage("x".repeat(BODY_BYTES)).key("key-" + number).build())
            .toList());
    return timeMs;
  }

  private TopicStatistics describeTopic(String name) {
    return scenario
        .awaitResult(
            split
                .admin
                .findReachableGroupsAsync()
                .thenCompose(groups -> groups.describeStatisticsAsync(name)))
        .orElseThrow();
  }
}
