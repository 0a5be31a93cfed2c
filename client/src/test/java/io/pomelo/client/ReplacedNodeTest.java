package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacedNodeTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void connectionClosesWhenItsNodeGetsAnotherAddress() {
    sendMessage(0);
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

  /** Metadata without spares or shards may predate a replacement that has moved the node. */
  @Test
  void connectionNamesItsGroupAlthoughTheMetadataListsNoSpare() {
    Map<ClientConnection, Integer> groupIdsByConnection = new HashMap<>();
    List<Integer> producedGroupIds = new ArrayList<>();
    cluster.scripts.put(
        FrameType.IDENTIFY_GROUP,
        (request, body, handler) -> groupIdsByConnection.put(request.connection(), body.readInt()));
    cluster.scripts.put(
        FrameType.PRODUCE,
        (request, body, handler) -> {
          producedGroupIds.add(groupIdsByConnection.get(request.connection()));
          request.sendResponse(handler.get());
        });

    sendMessage(0);
    sendMessage(1);

    assertThat(producedGroupIds).as("expected group of each send").containsExactly(0, 1);
  }

  /** Release 0.3.0 answers an unknown frame type with an error even if the frame is one-way. */
  @Test
  void connectionSurvivesANodeThatDoesNotKnowIdentification() {
    cluster.scripts.put(
        FrameType.IDENTIFY_GROUP,
        (request, body, handler) ->
            request
                .connection()
                .send(
                    Frames.encodeError(
                        request.connection().getAllocator(),
                        FrameType.GET_METADATA,
                        request.requestId(),
                        ErrorCode.UNSUPPORTED_REQUEST,
                        new ErrorResponse(ErrorResponse.NO_LEADER, "unknown frame type 44"))));

    sendMessage(1);

    assertThat(cluster.nodes.get(4).getAttemptCount()).isOne();
  }

  private void sendMessage(int groupId) {
    cluster.awaitResult(
        cluster
            .client
            .newProducer()
            .sendAsync(FakeCluster.createMessage(FakeCluster.findKey(groupId, 0), "body")));
  }
}
