package io.pomelo.simulation.stock;

import io.pomelo.client.Consumer;
import io.pomelo.client.TopicSettings;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.ClusterObserver;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.workload.SimulatedClient;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs a connector on every node, a producer of each {@link ClientKind}, and a native consumer of
 * their topic.
 */
public final class StockWorkload implements ClusterObserver {
  private static final long START_TIMEOUT_NANOS = 20 * Kernel.SECOND;

  private final SimulatedCluster cluster;
  private final CallHistory history;
  private final StockFrame.Codec codec = new StockFrame.Codec();
  private final Map<Machine, SimulatedProcess> connectorProcesses = new HashMap<>();
  private final List<StockProducer> producers = new ArrayList<>();

  /** Returns once the topic and its subscription exist. No fault may have begun. */
  public StockWorkload(
      Kernel kernel,
      SimulatedCluster cluster,
      SimulatedWorkload workload,
      StockSettings settings,
      BooleanSupplier isSending) {
    this.cluster = cluster;
    history = new CallHistory(kernel, settings.isTracked());
    kernel.getTrace().countEvent(StockEvent.CONNECTORS_STARTED);
    cluster.addObserver(this);

    SimulatedClient process = workload.startProcess("stock-consumer");
    CompletableFuture<Consumer> consumer = new CompletableFuture<>();
    process.handleResult(
        process
            .getClient()
            .newAdminClient()
            .createTopicAsync(
                CallHistory.TOPIC, 2 * cluster.getSettings().groupCount(), TopicSettings.NONE),
        _ -> process.scheduleStep(0, () -> startConsumer(process, consumer)),
        process::reportUnexpected);
    kernel.runUntil(
        "the consumer of stock clients has started", START_TIMEOUT_NANOS, consumer::isDone);

    for (ClientKind kind : ClientKind.values()) {
      producers.add(
          new StockProducer(
              workload.startProcess(kind.name()),
              cluster,
              codec,
              history,
              kind,
              settings,
              isSending));
      producers.getLast().start();
    }
  }

  private void startConsumer(SimulatedClient process, CompletableFuture<Consumer> consumer) {
    process.handleResult(
        process
            .getClient()
            .newConsumer(CallHistory.TOPIC)
            .topics(CallHistory.TOPIC)
            .ordered()
            .startAsync(history::recordDelivery),
        consumer::complete,
        process::reportUnexpected);
  }

  @Override
  public void onPolled(Machine machine, NodeReplicas replicas) {
    SimulatedProcess process = machine.findInstance().orElseThrow().getProcess();
    if (!process.equals(connectorProcesses.put(machine, process))) {
      SimulatedConnector.start(process, machine, cluster, codec, history);
    }
  }

  public boolean hasIncompleteCalls() {
    return producers.stream().anyMatch(StockProducer::hasIncompleteCalls);
  }

  /** Fails the run if a message is missing. All queues must have been consumed. */
  public void checkCompleteHistory() {
    history.checkCompleteHistory();
  }
}
