package io.pomelo.simulation.scenario;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TransactionChecker;
import io.pomelo.client.TransactionProducer;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A client process on its own machine, whose calls a test makes. */
final class ScriptedClient {
  /** A send outlasts every outage of a scenario, unless the test sets another timeout. */
  static final ProducerOptions PRODUCER_OPTIONS =
      ProducerOptions.DEFAULT
          .withBlockWhenFull(false)
          .withSendTimeout(Duration.ofMinutes(5))
          .withBufferBytes(256 << 20);

  final ClientMachine machine;
  final SimulatedClient process;
  final PomeloClient client;
  final Producer producer;

  ScriptedClient(Scenario scenario) {
    CompletableFuture<SimulatedClient> started = new CompletableFuture<>();
    machine = new ClientMachine(scenario.kernel, scenario.cluster, "script", started::complete);
    process = scenario.awaitResult(started);
    client = process.getClient();
    producer = client.newProducer(PRODUCER_OPTIONS);
  }

  TransactionProducer newTransactionProducer(TransactionChecker checker) {
    return client.newTransactionProducer(
        "scripted", checker, PRODUCER_OPTIONS.withCheckConcurrency(4));
  }
}
