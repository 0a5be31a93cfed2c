package io.pomelo.server.admin;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.server.support.Retries;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;

/**
 * Waits until restored or promoted groups serve, for which the controller confirms their metadata.
 */
public final class ConfirmationWait {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private ConfirmationWait() {}

  /**
   * A timeout is no failure: the controller may wait for a group that the operator has yet to start
   * or abandon, and both need these nodes to keep running. Their health names the cause.
   */
  public static void awaitNodes(NodeConnector connector, Collection<HostPort> addresses) {
    ConcurrentTasks.tryForEach(
        addresses,
        address ->
            Retries.runWithRetries(
                TIMEOUT, () -> checkServing(connector.createClient(address).fetchHealth())));
  }

  private static void checkServing(NodeHealth report) throws IOException {
    ReplicaSummary broker = report.status().broker();
    if (broker != null
        && broker.role() != NodeRole.LEARNER
        && RestoreGeneration.getGeneration(broker.term()) > 0
        && report.issues().stream()
            .anyMatch(issue -> issue.cause() == HealthCause.REPLICA_RECOVERING)) {
      throw new IOException("node " + report.status().node().nodeId() + " does not serve yet");
    }
  }
}
