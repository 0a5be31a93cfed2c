package io.pomelo.simulation.administration;

import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.workload.HandlerCalls;
import io.pomelo.simulation.workload.SimulatedClient;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The only member of an ordered consumer group that has its topic's name. */
final class AdministeredConsumer {
  private final MessageHistory history;
  private final HandlerCalls calls;
  private final SimulatedClient process;
  private final String topic;
  private final ConsumerBuilder builder;
  private @Nullable ReceivedMessage failingMessage;
  private boolean hasStarted;

  AdministeredConsumer(
      MessageHistory history, HandlerCalls calls, SimulatedClient process, String topic) {
    this.calls = calls;
    this.history = history;
    this.process = process;
    this.topic = topic;
    builder =
        process
            .getClient()
            .newConsumer(topic)
            .topics(topic)
            .ordered()
            .executor(calls.createExecutor(process))
            .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(300));
  }

  /** Starts the consumer, and starts it again whenever its topic has been deleted. */
  void startConsumer() {
    process.handleResult(
        builder.startAsync(this::handleMessage),
        consumer -> {
          hasStarted = true;
          process.handleResult(
              consumer.getTermination(),
              _ -> {},
              failure -> process.scheduleStep(0, () -> handleTermination(failure)));
        },
        _ -> process.scheduleStep(100 * Kernel.MILLISECOND, this::startConsumer));
  }

  boolean hasStarted() {
    return hasStarted;
  }

  /** Returns the message of the latest failed handler call, once. */
  @Nullable ReceivedMessage takeFailingMessage() {
    ReceivedMessage message = failingMessage;
    failingMessage = null;
    return message;
  }

  private void handleTermination(PomeloException failure) {
    if (topic.equals(MessageHistory.DISPOSABLE_TOPIC)
        && failure.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND) {
      startConsumer();
    } else {
      process.reportUnexpected(failure);
    }
  }

  private void handleMessage(ReceivedMessage message) throws IOException {
    MessageHistory.Entry entry = history.getEntry(message);
    if (entry.isPoisonous) {
      failingMessage = message;
      throw new IOException("injected handler failure");
    }
    history.recordDelivery(entry);
    // A topic that is created again has other keys.
    if (topic.equals(MessageHistory.DURABLE_TOPIC)) {
      calls.runCall(process, topic, message, () -> entry.mayBeDeadLetter);
    }
  }
}
