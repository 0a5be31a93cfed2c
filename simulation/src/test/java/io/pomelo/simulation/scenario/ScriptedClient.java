package io.pomelo.simulation.scenario;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TransactionChecker;
import io.pomelo.client.TransactionProducer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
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

  /** Sends one request on a new connection, which names no group, and reports its error code. */
  CompletableFuture<ErrorCode> sendSingleRequest(Machine target, FrameType type, Encodable body) {
    CompletableFuture<ErrorCode> outcome = new CompletableFuture<>();
    SingleRequest.sendRequest(
        machine.getHost(),
        new EventLoop(process.getProcess(), () -> {}),
        target,
        type,
        body,
        _ -> outcome.complete(ErrorCode.NONE),
        (errorCode, _) -> outcome.complete(errorCode));
    return outcome;
  }

  TransactionProducer newTransactionProducer(TransactionChecker checker) {
    return client.newTransactionProducer(
        "scripted", checker, PRODUCER_OPTIONS.withCheckConcurrency(4));
  }
}
