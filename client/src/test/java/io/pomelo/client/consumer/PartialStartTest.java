package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.runtime.ManualRuntime;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A consumer starts during an outage of two broker groups that outlasts the partial start delay.
 */
class PartialStartTest {
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final ScriptedBrokerGroup firstGroup = new ScriptedBrokerGroup(runtime, 0, 2);
  private final ScriptedBrokerGroup secondGroup = new ScriptedBrokerGroup(runtime, 1, 2);

  @Test
  void startWaitsForAGroupThatRecoversShortlyAfterTheFirst() {
    CompletableFuture<Consumer> start = startAndRecoverFirstGroup();
    runtime.advanceMs(1000);
    assertThat(start).isNotDone();

    secondGroup.setRefusesJoins(false);
    runtime.advanceMs(400);

    assertThat(start).isCompleted();
    assertThat(secondGroup.hasMember()).isTrue();
  }

  @Test
  void startReturnsWithoutAGroupThatStaysDownAndJoinsItLater() {
    CompletableFuture<Consumer> start = startAndRecoverFirstGroup();
    runtime.advanceMs(1400);
    assertThat(start).isNotDone();
    runtime.advanceMs(200);
    assertThat(start).isCompleted();

    secondGroup.setRefusesJoins(false);
    runtime.advanceMs(400);

    assertThat(secondGroup.hasMember()).isTrue();
  }

  private CompletableFuture<Consumer> startAndRecoverFirstGroup() {
    firstGroup.setRefusesJoins(true);
    secondGroup.setRefusesJoins(true);
    CompletableFuture<Consumer> start =
        PomeloClient.builder()
            .servers("broker-0:7400")
            .runtime(runtime)
            .build()
            .newConsumer("stock")
            .topics("orders")
            .startAtLatest()
            .startAsync(message -> {});
    runtime.advanceMs(5000);
    firstGroup.setRefusesJoins(false);
    for (int elapsedMs = 0; elapsedMs < 400 && !firstGroup.hasMember(); elapsedMs++) {
      runtime.advanceMs(1);
    }
    assertThat(firstGroup.hasMember()).isTrue();
    return start;
  }
}
