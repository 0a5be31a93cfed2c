package io.pomelo.simulation.workload;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import java.io.IOException;
import java.time.Duration;

/**
 * One ordered member of a consumer group. Only a handler call that returns counts as a delivery.
 */
final class ConsumerApplication {
  private final SimulatedWorkload workload;
  private final SeededRandom random;
  private final ClientProcess process;
  private final int groupIndex;
  private final String group;

  ConsumerApplication(
      SimulatedWorkload workload, ClientProcess process, int groupIndex, String group) {
    this.workload = workload;
    this.process = process;
    this.groupIndex = groupIndex;
    this.group = group;
    random = workload.getKernel().getRandom();
  }

  /** Starts the consumer, and repeats that while the cluster is unreachable. */
  void startConsumer() {
    ConsumerBuilder builder =
        process
            .getClient()
            .newConsumer(group)
            .topics(SimulatedWorkload.TOPICS)
            .concurrency((int) random.nextLogUniform(1, 64))
            .prefetchBytes((int) random.nextLogUniform(32 << 10, 4 << 20))
            .commitInterval(Duration.ofMillis(random.nextLogUniform(100, 1_000)))
            .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(300));
    if (random.nextBoolean(0.2)) {
      builder.orderedByQueue();
    }
    process.handleResult(
        builder.startAsync(this::handleMessage),
        this::watchTermination,
        _ -> process.scheduleStep(100 * Kernel.MILLISECOND, this::startConsumer));
  }

  /**
   * No fault may end a consumer. Only a closing one may fail, if its last commit is not confirmed.
   */
  private void watchTermination(Consumer consumer) {
    process.handleResult(
        consumer.getTermination(),
        _ -> {},
        failure -> process.scheduleStep(0, () -> process.reportUnexpected(failure)));
  }

  private void handleMessage(ReceivedMessage message) throws IOException {
    if (workload.isKeyFailing(message.getKey())
        || random.nextBoolean(workload.getSettings().handlerFailureShare())) {
      throw new IOException("injected handler failure");
    }
    PromiseChecker checker = workload.getChecker();
    long redeliveryCount = checker.getRedeliveryCount();
    checker.recordDelivery(
        groupIndex,
        new Delivery(
            message.getTopic(),
            message.getKey(),
            message.getQueueIndex(),
            message.getOffset(),
            message.getBody()));
    if (checker.getRedeliveryCount() > redeliveryCount) {
      workload.getKernel().getTrace().countEvent(RecoveryPath.MESSAGE_REDELIVERED);
    }
    workload.checkPromises();
  }
}
