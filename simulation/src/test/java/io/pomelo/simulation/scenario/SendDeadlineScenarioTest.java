package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.producer.BatchingProducer;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node forwards a send with a deadline, and its client then repeats it through another node. */
class SendDeadlineScenarioTest {
  private static final long TIMEOUT_NANOS = 2 * Kernel.SECOND;

  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
  private final ScriptedClient forwarder = new ScriptedClient(scenario);
  private final Producer producer =
      forwarder.client.newProducer(
          ScriptedClient.PRODUCER_OPTIONS.withSendTimeout(Duration.ofMillis(2500)));

  @Test
  void batchThatWaitsInTheNetworkIsNotStoredBehindItsRetry() {
    scenario.awaitResult(forwardSend("1"));
    // A reachable follower would relay the batch.
    List<Runnable> unblocks =
        scenario.cluster.getBrokerGroups().getFirst().getMachines().stream()
            .map(node -> forwarder.machine.getHost().blockTarget(node.getHost()))
            .toList();
    CompletableFuture<SendResult> delayed = forwardSend("2");
    scenario.runUntil("the send times out", delayed::isCompletedExceptionally);

    topic.sendBodies(List.of("2", "3"));
    unblocks.forEach(Runnable::run);
    scenario.runForMs(1000);
    scenario.awaitResult(forwardSend("4"));

    assertThat(topic.startConsumer().awaitBodies(4)).containsExactly("1", "2", "3", "4");
  }

  @Test
  void sendsContinueWithTheClockOfANewLeaderAndAfterAnIdlePeriod() {
    scenario.awaitResult(forwardSend("1"));
    scenario.replaceLeader();
    scenario.awaitResult(forwardSend("2"));
    scenario.runForMs(31_000);
    scenario.awaitResult(forwardSend("3"));

    assertThat(topic.startConsumer().awaitBodies(3)).containsExactly("1", "2", "3");
  }

  private CompletableFuture<SendResult> forwardSend(String body) {
    return ((BatchingProducer) producer)
        .sendBefore(
            topic.buildMessage(body).build(),
            new SendDeadline(
                forwarder.process.getClock().getMonotonicNanos() + TIMEOUT_NANOS, () -> false));
  }
}
