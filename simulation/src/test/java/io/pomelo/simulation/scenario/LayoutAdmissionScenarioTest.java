package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.client.AdminClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.GroupStatus;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No split or move makes a broker group exceed its share of memory for metadata. */
class LayoutAdmissionScenarioTest {
  private static final String TOPIC = "wide";

  private final Scenario scenario = new Scenario(2);
  private final AdminClient admin = new ScriptedClient(scenario).client.newAdminClient();
  private double maxUsedShare;

  LayoutAdmissionScenarioTest() {
    scenario.workload.stopSending();
    scenario.observeBrokers(
        (_, broker) -> {
          MemoryAccounting memory = broker.getMemory();
          maxUsedShare =
              Math.max(
                  maxUsedShare,
                  (double) memory.getUsedBytes(MemoryUse.METADATA)
                      / (double) memory.getLimitBytes(MemoryUse.METADATA));
        });
  }

  @Test
  @ExpectedFailure(bug = "splits-exhaust-heap-of-all-nodes", message = "used share")
  void splitIsRefusedBeforeItExceedsTheShare() {
    splitUntilRefused(new ScriptedTopic(scenario, TOPIC, 8));

    assertThat(maxUsedShare).as("used share").isBetween(0.4, 1.0);
  }

  @Test
  @ExpectedFailure(bug = "splits-exhaust-heap-of-all-nodes", message = "used share")
  void newTopicsCountTheMemoryOfEarlierSplits() {
    splitUntilRefused(new ScriptedTopic(scenario, TOPIC, 8));
    scenario.runForMs(2000);

    int topicCount = 0;
    while (isAdmitted(admin.createTopicAsync("topic-" + topicCount, 2, TopicSettings.NONE))) {
      topicCount++;
    }

    assertThat(maxUsedShare).as("used share").isBetween(0.95, 1.0);
    assertThat(topicCount).isGreaterThan(100);
  }

  @Test
  @ExpectedFailure(bug = "splits-exhaust-heap-of-all-nodes", message = "used share")
  void moveWaitsBeforeItExceedsTheShare() {
    var _ = new ScriptedTopic(scenario, TOPIC, 30_000);

    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    scenario.runForMs(25_000);

    assertThat(maxUsedShare).as("used share").isBetween(0.4, 1.0);
    assertThat(scenario.listLogLines("Took shard")).isNotEmpty();
    assertThat(scenario.awaitResult(admin.getGrowth().describeGrowthAsync()).waits())
        .anyMatch(wait -> wait.cause() == GrowthWait.Cause.LIMIT_EXCEEDED);
  }

  /** Each generation of queues gets messages, and so adds a part to its descendants. */
  private void splitUntilRefused(ScriptedTopic topic) {
    for (int queueCount = 8; maxUsedShare <= 1; queueCount *= 2) {
      topic.sendMessages(
          ScriptedTopic.listBodies(0, queueCount).stream()
              .map(body -> topic.buildMessage("").key(body).build())
              .toList());
      if (!isAdmitted(admin.getGrowth().raiseQueueCountAsync(TOPIC, 2 * queueCount))) {
        return;
      }
      scenario.runForMs(200);
    }
    assertThat(maxUsedShare).as("used share").isLessThanOrEqualTo(1);
  }

  private boolean isAdmitted(CompletableFuture<?> change) {
    scenario.runUntil("the change is answered", change::isDone);
    if (change.isCompletedExceptionally()) {
      assertThat(change.exceptionNow())
          .isInstanceOfSatisfying(
              PomeloException.class,
              refusal -> assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
    }
    return !change.isCompletedExceptionally();
  }
}
