package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "health",
    description = "List what makes the cluster unhealthy; exit with 1 if anything does.")
final class ClusterHealthCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Mixin private final ClusterSelector cluster = new ClusterSelector();
  @Mixin private final OutputOption output = new OutputOption();

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Wait this long for the cluster to become healthy, as between two restarts.")
  private Duration timeout = Duration.ZERO;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterHealth health = awaitHealth(cluster.listAddresses());
    if (output.isJson()) {
      output.printObject(health);
    } else if (health.causes().isEmpty()) {
      output.getOut().println("All " + health.nodeCount() + " nodes are healthy.");
      output.getOut().flush();
    } else {
      output.printRows("causes", health.causes());
    }
    if (!output.isJson()) {
      health
          .warnings()
          .forEach(warning -> output.getErr().println("warning: " + warning.message()));
    }
    return health.healthy() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private ClusterHealth awaitHealth(List<HostPort> servers)
      throws IOException, InterruptedException {
    NodeConnector connector = cluster.createConnector();
    long startNanos = System.nanoTime();
    while (true) {
      boolean isLastAttempt =
          Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0;
      try {
        ClusterView view = ClusterView.fetchView(connector, servers);
        if (isLastAttempt || ClusterHealth.evaluateView(view).healthy()) {
          return ClusterHealth.evaluateRegions(view, servers);
        }
      } catch (IOException e) {
        if (isLastAttempt) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
