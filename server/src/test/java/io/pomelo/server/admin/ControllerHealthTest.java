package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.HealthCause;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ControllerHealthTest {
  @Test
  void lagOfAControllerReplicaHasNoBrokerGroup() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);

      cluster.stopNode(2);

      InProcessCluster.awaitAssertion(
          () ->
              assertThat(ClusterHealth.evaluateView(cluster.fetchView(0)).causes())
                  .filteredOn(cause -> cause.cause() == HealthCause.REPLICA_LAGGING)
                  .extracting(cause -> cause.groupId() + " " + cause.message().split(" of ", 2)[0])
                  .containsExactly("0 Replica broker", "null Replica controller"));
    }
  }
}
