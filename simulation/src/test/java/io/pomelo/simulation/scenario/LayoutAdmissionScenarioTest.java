package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.client.AdminClient;
import io.pomelo.protocol.ErrorCode;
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
  void splitAndMoveAreRefusedBeforeTheyExceedTheShare() {
    splitUntilRefused(new ScriptedTopic(scenario, TOPIC, 8));

    assertThat(maxUsedShare).as("used share").isBetween(0.4, 1.0);

    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    scenario.runUntil(
        "a move is refused",
        () -> maxUsedShare > 1 || !scenario.listLogLines("Cannot move shards").isEmpty());
    scenario.runForMs(2000);

    assertThat(maxUsedShare).as("used share").isLessThanOrEqualTo(1);
    assertThat(scenario.listLogLines("Took shard")).isNotEmpty();
    assertThat(scenario.awaitResult(admin.getGrowth().describeGrowthAsync()).waits())
        .anyMatch(
            wait ->
                wait.cause() == GrowthWait.Cause.LIMIT_EXCEEDED
                    && wait.toString().contains("splits and moves"));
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
