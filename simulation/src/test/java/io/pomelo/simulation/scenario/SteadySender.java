package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Pipelines numbered messages of one key at a constant rate, and measures their latency in virtual
 * time.
 */
final class SteadySender {
  /** The product's limit on the 99th percentile of acknowledgements, applied here to every send. */
  static final long LATENCY_TARGET_MS = 20;

  private static final long INTERVAL_NANOS = 20 * Kernel.MILLISECOND;

  private final Scenario scenario;
  private final ScriptedTopic topic;
  private final List<CompletableFuture<Long>> latenciesMs = new ArrayList<>();
  private boolean isStopped;

  SteadySender(Scenario scenario) {
    this.scenario = scenario;
    topic = new ScriptedTopic(scenario, "steady", 1);
    // The first send also opens the connection and the session, so it is not measured.
    topic.sendBodies(ScriptedTopic.listBodies(0, 1));
    sendNext();
  }

  ScriptedClient getClient() {
    return topic.sender;
  }

  /**
   * Checks that each send is acknowledged and delivered once, in order; returns the highest latency
   * in ms.
   */
  long stopAndVerify() {
    isStopped = true;
    scenario.awaitResult(latenciesMs.getLast());
    int count = latenciesMs.size() + 1;
    assertThat(topic.startConsumer().awaitBodies(count))
        .isEqualTo(ScriptedTopic.listBodies(0, count));
    return latenciesMs.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
  }

  private void sendNext() {
    if (!isStopped) {
      int number = latenciesMs.size() + 1;
      long startNanos = scenario.kernel.getTimeNanos();
      latenciesMs.add(
          topic
              .startSend(ScriptedTopic.listBodies(number, number + 1).getFirst())
              .thenApply(_ -> (scenario.kernel.getTimeNanos() - startNanos) / Kernel.MILLISECOND));
      scenario.kernel.scheduleEvent(INTERVAL_NANOS, this::sendNext);
    }
  }
}
