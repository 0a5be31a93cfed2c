package io.pomelo.simulation.workload;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.PomeloException;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** One process of an application, with its own client. */
public final class SimulatedClient {
  private final Clock clock;
  private final Kernel kernel;
  private final String name;
  private final SimulatedProcess process;
  private final PomeloClient client;
  private final ClientRuntime runtime;
  private int incompleteCallCount;
  private final String[] servers;
  private boolean isClosing;

  SimulatedClient(Kernel kernel, Host host, Clock clock, SimulatedCluster cluster) {
    this.clock = clock;
    this.kernel = kernel;
    name = host.getName();
    process = new SimulatedProcess(kernel, name, this::reportUnexpected);
    runtime = new SimulatedRuntime(process, host, clock, cluster, process.getAllocator());
    servers =
        cluster.listServers().stream()
            .map(machine -> machine.getConfig().clientAddress().toString())
            .toArray(String[]::new);
    client = createClient(Duration.ofMillis(kernel.getRandom().nextLogUniform(1_000, 10_000)));
  }

  /** Returns a further client of this process. That of {@link #getClient} has a random timeout. */
  public PomeloClient createClient(Duration requestTimeout) {
    return PomeloClient.builder()
        .servers(servers)
        .requestTimeout(requestTimeout)
        .runtime(runtime)
        .build();
  }

  public Clock getClock() {
    return clock;
  }

  public PomeloClient getClient() {
    return client;
  }

  public ClientRuntime getRuntime() {
    return runtime;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Runs {@code step} on an application thread, unless the client is closing by then. */
  public void scheduleStep(long delayNanos, Runnable step) {
    process.scheduleTask(
        delayNanos,
        () -> {
          if (!isClosing) {
            step.run();
          }
        });
  }

  /**
   * Passes on the result of a client call. A failure other than a {@link PomeloException} fails the
   * run.
   */
  public <T> void handleResult(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<PomeloException> onFailure) {
    incompleteCallCount++;
    var _ =
        future
            .handle(
                (result, failure) -> {
                  incompleteCallCount--;
                  Throwable cause =
                      failure instanceof CompletionException ? failure.getCause() : failure;
                  switch (cause) {
                    case null -> onSuccess.accept(result);
                    case PomeloException e -> onFailure.accept(e);
                    // A consumer that was still starting fails like any call on a closed client.
                    case IllegalStateException _ when isClosing -> {}
                    default -> reportUnexpected(cause);
                  }
                  return true;
                })
            .exceptionally(
                callbackFailure -> {
                  reportUnexpected(callbackFailure);
                  return false;
                });
  }

  public boolean hasIncompleteCalls() {
    return incompleteCallCount > 0;
  }

  public void reportUnexpected(Throwable failure) {
    kernel.failRun(name + " failed: " + failure, failure);
  }

  /** Closes the client, after which the process ends. */
  void closeClient() {
    scheduleStep(
        0,
        () -> {
          isClosing = true;
          handleResult(client.closeAsync(), _ -> {}, this::reportUnexpected);
        });
  }

  @Override
  public String toString() {
    return name;
  }
}
