package io.pomelo.simulation.administration;

import io.pomelo.client.TopicSettings;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;

/** Runs a producer, two consumers and an {@link Operator} on two further topics. */
public final class AdministeredWorkload {
  private static final long START_TIMEOUT_NANOS = 20 * Kernel.SECOND;

  private final Kernel kernel;
  private final MessageHistory history;
  private final Operator operator;

  /** Returns once the topics and subscriptions exist. No fault may have begun. */
  public AdministeredWorkload(Kernel kernel, SimulatedWorkload workload, int queueCount) {
    this.kernel = kernel;
    history = new MessageHistory(kernel);
    SimulatedClient process = workload.startProcess("operator");
    AdministeredConsumer consumer =
        startConsumer(workload, process, MessageHistory.DURABLE_TOPIC, queueCount);
    startConsumer(workload, process, MessageHistory.DISPOSABLE_TOPIC, queueCount);
    workload.addClient(
        "billing",
        billing ->
            new AdministeredProducer(kernel, history, billing, workload::isSending)
                .scheduleOperation());
    operator = new Operator(kernel, history, process, consumer, workload::isSending, queueCount);
    operator.scheduleOperation();
  }

  /** Returns whether the operator has finished, which it does after the sending has stopped. */
  public boolean isFinished() {
    return operator.isFinished();
  }

  /** Fails the run if a message is missing. All queues must have been consumed. */
  public void checkCompleteHistory() {
    history
        .findMissingEntry()
        .ifPresent(entry -> kernel.failRun("P1: " + entry + " never arrived"));
  }

  private AdministeredConsumer startConsumer(
      SimulatedWorkload workload, SimulatedClient adminProcess, String topic, int queueCount) {
    SimulatedClient process = workload.startProcess(topic);
    AdministeredConsumer consumer =
        new AdministeredConsumer(history, workload.getHandlerCalls(), process, topic);
    adminProcess.handleResult(
        adminProcess
            .getClient()
            .newAdminClient()
            .createTopicAsync(topic, queueCount, TopicSettings.NONE),
        _ -> process.scheduleStep(0, consumer::startConsumer),
        adminProcess::reportUnexpected);
    kernel.runUntil(
        "the consumer of " + topic + " has started", START_TIMEOUT_NANOS, consumer::hasStarted);
    return consumer;
  }
}
