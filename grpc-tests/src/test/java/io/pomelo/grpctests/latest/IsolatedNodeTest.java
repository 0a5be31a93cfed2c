package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThatCode;

import apache.rocketmq.v2.HeartbeatRequest;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class IsolatedNodeTest {
  @Test
  void nodeThatReachesNoLeaderDisconnectsItsClients(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = GrpcTarget.buildCluster(directory).groupCount(1).start();
        RawClient client =
            new RawClient(cluster.getConfigs().getFirst().rocketMqAddress().toString())) {
      ThrowingCallable heartbeat =
          () -> client.createBlockingStub().heartbeat(HeartbeatRequest.getDefaultInstance());
      assertThatCode(heartbeat).doesNotThrowAnyException();

      cluster.killNodes(List.of(1, 2));

      StockClients.awaitAssertion(
          () -> assertThatCode(heartbeat).hasMessageContaining("UNAVAILABLE"));
    }
  }
}
