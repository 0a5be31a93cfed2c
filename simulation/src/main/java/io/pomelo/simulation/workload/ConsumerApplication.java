package io.pomelo.simulation.workload;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import java.io.IOException;
import java.time.Duration;

/** One member of a consumer group, with a handler that sometimes fails. */
final class ConsumerApplication {
  private final SimulatedWorkload workload;
  private final SeededRandom random;
  private final SimulatedClient process;
  private final ConsumerBuilder builder;
  private final String group;
  private final MessageHandler recorder;
  private boolean isOrdered;

  /**
   * Only the handler calls that succeed reach {@code recorder}, so a skipped retry counts as a
   * loss.
   */
  ConsumerApplication(
      SimulatedWorkload workload, SimulatedClient process, String group, MessageHandler recorder) {
    this.workload = workload;
    this.process = process;
    this.group = group;
    this.recorder = recorder;
    random = workload.getKernel().getRandom();
    builder =
        process
            .getClient()
            .newConsumer(group)
            .topics(SimulatedWorkload.TOPICS)
            .concurrency((int) random.nextLogUniform(1, 64))
            .prefetchBytes((int) random.nextLogUniform(32 << 10, 4 << 20))
            .commitInterval(Duration.ofMillis(random.nextLogUniform(100, 1_000)))
            .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(300));
  }

  void startOrdered() {
    isOrdered = true;
    builder.executor(workload.getHandlerCalls().createExecutor(process));
    if (random.nextBoolean(0.2)) {
      builder.orderedByQueue();
    }
    startConsumer();
  }

  void startUnordered() {
    builder.unordered().deadLetterAfter(Integer.MAX_VALUE);
    startConsumer();
  }

  /** Repeats the start while the cluster is unreachable. */
  private void startConsumer() {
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

  private void handleMessage(ReceivedMessage message) throws Exception {
    boolean isFailing =
        workload.isKeyFailing(message.getKey())
            || random.nextBoolean(workload.getSettings().handlerFailureShare());
    // The order is that of the calls' starts: a call that outlasts its lease ends at any time.
    if (!isFailing) {
      recorder.handleMessage(message);
    }
    if (isOrdered) {
      workload
          .getAcknowledgementChecker()
          .runCall(
              group,
              message,
              /* isSuccessful= */ !isFailing,
              () ->
                  workload
                      .getHandlerCalls()
                      .runCall(process, group, message, /* mayBeDeadLetter= */ () -> false));
    }
    if (isFailing) {
      throw new IOException("injected handler failure");
    }
  }
}
