package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedNodeTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void connectionClosesWhenItsNodeGetsAnotherAddress() {
    cluster.awaitResult(
        cluster
            .client
            .newProducer()
            .sendAsync(FakeCluster.createMessage(FakeCluster.findKey(0, 0), "body")));
    MemoryNode replacedNode = cluster.nodes.get(1);
    assertThat(replacedNode.getConnectionCount()).isPositive();
    String address = "replacement:7400";
    cluster.addNode(1, address);
    ClusterMetadata metadata = cluster.brokerMetadata;

    cluster.brokerMetadata =
        metadata.changeTopology(
            metadata.getTopology().replaceNodes(List.of(new NodeMetadata(1, 0, address, address))),
            metadata.getGroups(),
            metadata.getControllerNodeIds());
    cluster.runtime.advanceMs(11_000);

    assertThat(replacedNode.getConnectionCount()).isZero();
  }
}
