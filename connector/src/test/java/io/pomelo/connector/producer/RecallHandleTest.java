package io.pomelo.connector.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Producer;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.MetadataUpdateCache;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.security.Principal;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecallHandleTest {
  private static final String ADDRESS = "node-0:7400";

  private final ManualRuntime runtime = new ManualRuntime(1);
  private final List<FrameType> requestTypes = new ArrayList<>();
  private final ClusterMetadata metadata =
      ClusterMetadata.createInitial(
              new UUID(1, 1), List.of(new NodeMetadata(0, 0, ADDRESS, ADDRESS)), List.of(0))
          .createTopic(
              1, "timeouts", TopicConfig.DEFAULT, List.of(new QueueRange(0, 0, 1, HashRange.ALL)));

  @Test
  void searchForCopiesStartsWhileTheControllerIsSilent() {
    runtime.addNode(ADDRESS, new NodeWithoutController());
    ClusterClient cluster =
        new ClusterClient(runtime, List.of(ServerAddress.parse(ADDRESS)), Duration.ofSeconds(10));
    var loaded = new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true).loadMetadata();
    runtime.advanceMs(5000);
    assertThat(loaded).isCompleted();
    Producer producer =
        (Producer)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Producer.class},
                (_, _, _) -> CompletableFuture.completedFuture(CancelResult.CANCELLED));
    TimerCopies copies =
        new TimerCopies(1000, 1001, 10, 10, new UUID(2, 2), "order-1", List.of(50, 60));

    var _ =
        new RecallHandle("timeouts", "group-0", "timer", "key", copies)
            .cancelTimer("timeouts", Principal.NODE, cluster, producer);
    runtime.advanceMs(500);

    assertThat(requestTypes).contains(FrameType.FIND_MESSAGES);
  }

  private final class NodeWithoutController implements RequestHandler {
    @Override
    public void handleRequest(Request request, ByteBuf body) {
      requestTypes.add(request.type());
      if (request.type() == FrameType.GET_METADATA) {
        long knownVersion = GetMetadataRequest.decode(body).knownVersion();
        request.sendResponse(
            new MetadataUpdateCache().getUpdateFor(Principal.NODE, metadata, knownVersion, null));
      }
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {}
  }
}
