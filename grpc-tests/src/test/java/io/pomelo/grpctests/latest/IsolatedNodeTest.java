package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThatCode;

import apache.rocketmq.v2.HeartbeatRequest;
import io.pomelo.client.PomeloClient;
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

  @Test
  void simpleConsumerIsDisconnectedBeforeOtherClients(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = GrpcTarget.buildCluster(directory).groupCount(1).start();
        PomeloClient nativeClient = PomeloClient.builder().servers(cluster.getServers()).build()) {
      nativeClient.newAdminClient().createTopic("timers", 1);
      String address = cluster.getConfigs().getFirst().rocketMqAddress().toString();
      RawConsumer consumer = new RawConsumer(address, "shipping", "timers");
      try (RawClient consumerClient = consumer.client;
          RawClient otherClient = new RawClient(address)) {
        sendHeartbeat(otherClient);
        consumer.pollMessages();

        cluster.killNodes(List.of(1, 2));

        StockClients.awaitAssertion(
            () ->
                assertThatCode(() -> sendHeartbeat(consumerClient))
                    .hasMessageContaining("UNAVAILABLE"));
        assertThatCode(() -> sendHeartbeat(otherClient)).doesNotThrowAnyException();
      }
    }
  }

  private static void sendHeartbeat(RawClient client) {
    var _ = client.createBlockingStub().heartbeat(HeartbeatRequest.getDefaultInstance());
  }
}
