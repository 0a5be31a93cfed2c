package io.pomelo.simulation.workload;

import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.HostClock;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.network.Host;
import java.util.function.Consumer;

/** A machine that runs one application, in one process after another. */
public final class ClientMachine {
  private static final long EXIT_CHECK_INTERVAL_NANOS = 50 * Kernel.MILLISECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final Host host;
  private final HostClock clock;
  private final Consumer<SimulatedClient> application;
  private SimulatedClient process;
  private int stopCount;

  /** Starts the first process; {@code application} is the main method of each. */
  public ClientMachine(
      Kernel kernel, SimulatedCluster cluster, String name, Consumer<SimulatedClient> application) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.application = application;
    host = new Host(kernel, name, cluster.getSettings().maxNetworkLatencyNanos());
    clock = new HostClock(kernel);
    process = startProcess();
  }

  public Host getHost() {
    return host;
  }

  public HostClock getClock() {
    return clock;
  }

  /** Freezes the process until the result is run. */
  public Runnable pauseProcess() {
    return process.getProcess().pauseThreads();
  }

  /** Kills the process or cuts the power. The result starts a new process. */
  public Runnable crashProcess() {
    process.getProcess().terminate();
    if (kernel.getRandom().nextBoolean()) {
      host.closeSockets();
    } else {
      host.cutPower();
    }
    stopCount++;
    return this::restartAfterExit;
  }

  /** Closes the client. The result starts a new process once the old one has ended. */
  public Runnable stopGracefully() {
    process.closeClient();
    stopCount++;
    return this::restartAfterExit;
  }

  boolean hasIncompleteCalls() {
    return process.hasIncompleteCalls();
  }

  boolean isAlive() {
    return process.getProcess().isAlive();
  }

  /** Returns whether a process runs that has not been asked to stop. */
  boolean isRunning() {
    return stopCount == 0;
  }

  private void restartAfterExit() {
    if (isAlive()) {
      kernel.scheduleEvent(EXIT_CHECK_INTERVAL_NANOS, this::restartAfterExit);
    } else if (--stopCount == 0) {
      process = startProcess();
    }
  }

  private SimulatedClient startProcess() {
    host.restorePower();
    SimulatedClient started = new SimulatedClient(kernel, host, clock, cluster);
    started.scheduleStep(0, () -> application.accept(started));
    return started;
  }

  @Override
  public String toString() {
    return host.getName();
  }
}
