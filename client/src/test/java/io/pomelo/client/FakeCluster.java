package io.pomelo.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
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
import io.pomelo.protocol.metadata.TopicSelection;
import io.pomelo.protocol.metadata.WatchMetadataRequest;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.protocol.security.Principal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Two scripted broker groups, of nodes 0 to 2 and 3 to 5, and a client of them on virtual time. The
 * leader of group 1 also leads the controller. The topics "orders" and "timeouts" exist.
 */
final class FakeCluster {
  static final UUID CLUSTER_ID = UUID.fromString("1f2e3d4c-0000-4000-8000-000000000000");
  static final int CLUSTER_SIZE = 6;
  static final int NO_LEADER = -1;

  /** Replaces the handling of a request at a leader; {@code defaultHandler} applies it. */
  @FunctionalInterface
  interface Script {
    void handleRequest(Request request, ByteBuf body, Supplier<Encodable> defaultHandler);
  }

  static final Script RESPOND = (request, body, handler) -> request.sendResponse(handler.get());

  final ManualRuntime runtime;
  final PomeloClient client;
  final List<MemoryNode> nodes = new ArrayList<>();
  final List<FakeGroup> groups = List.of(new FakeGroup(1), new FakeGroup(4));
  final Map<FrameType, Script> scripts = new EnumMap<>(FrameType.class);
  UUID reportedClusterId = CLUSTER_ID;
  ClusterMetadata controllerMetadata;
  ClusterMetadata brokerMetadata;
  boolean ignoresSelections;
  long sentMetadataBytes;

  private final List<Request> requests = new ArrayList<>();

  FakeCluster() {
    this(1);
  }

  FakeCluster(long seed) {
    runtime = new ManualRuntime(seed);
    List<NodeMetadata> members = new ArrayList<>();
    for (int nodeId = 0; nodeId < CLUSTER_SIZE; nodeId++) {
      String address = "broker-" + nodeId + ":7400";
      members.add(new NodeMetadata(nodeId, nodeId / 3, address, address));
      nodes.add(addNode(nodeId, address));
    }
    controllerMetadata = ClusterMetadata.createInitial(CLUSTER_ID, members, List.of(3, 4, 5));
    createTopic("orders", 0, 1);
    createTopic("timeouts", 0, 1);
    brokerMetadata = controllerMetadata;
    client =
        PomeloClient.builder().servers("broker-0:7400, broker-1:7400").runtime(runtime).build();
  }

  MemoryNode addNode(int nodeId, String address) {
    return runtime.addNode(address, new FakeNode(nodeId));
  }

  /** Creates a topic with four queues in each of {@code groupIds}, in the controller only. */
  void createTopic(String name, int... groupIds) {
    int topicId = (int) controllerMetadata.getVersion();
    List<QueueRange> ranges =
        IntStream.range(0, groupIds.length)
            .mapToObj(
                i ->
                    new QueueRange(
                        groupIds[i], topicId * 4, 4, HashRange.ALL.getPart(i, groupIds.length)))
            .toList();
    controllerMetadata = controllerMetadata.createTopic(topicId, name, TopicConfig.DEFAULT, ranges);
  }

  /** Uses {@code script} for the next request of {@code type} only. */
  void scriptOnce(FrameType type, Script script) {
    scripts.put(
        type,
        (request, body, handler) -> {
          scripts.remove(type);
          script.handleRequest(request, body, handler);
        });
  }

  static Script refuseWith(ErrorCode errorCode) {
    return (request, body, handler) -> request.sendError(errorCode, "scripted " + errorCode);
  }

  /** Applies the request, and answers that its outcome is unknown. */
  static Script applyAndLoseLeadership() {
    return (request, body, handler) -> {
      var unused = handler.get();
      request.sendError(ErrorCode.LEADERSHIP_LOST, "scripted loss of leadership");
    };
  }

  List<Request> listRequests(FrameType type) {
    return requests.stream().filter(request -> request.type() == type).toList();
  }

  /** Returns the key with the zero-based {@code index} among those that route to a group. */
  static String findKey(int groupId, int index) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "key-" + i)
        .filter(
            key ->
                HashRange.ALL.getPartIndex(
                        KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8))), 2)
                    == groupId)
        .skip(index)
        .findFirst()
        .orElseThrow();
  }

  static Message createMessage(String key, String body) {
    return Message.builder("orders").key(key).body(body).build();
  }

  /** Advances time until {@code future} completes, and returns the elapsed milliseconds. */
  long awaitCompletion(CompletableFuture<?> future) {
    runtime.runTasks();
    long elapsedMs = 0;
    for (; !future.isDone() && elapsedMs < 60_000; elapsedMs++) {
      runtime.advanceMs(1);
    }
    assertThat(future).isDone();
    return elapsedMs;
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    awaitCompletion(future);
    return future.join();
  }

  PomeloException awaitFailure(
      CompletableFuture<?> future,
      Class<? extends PomeloException> expectedType,
      ErrorCode expectedCode) {
    awaitCompletion(future);
    assertThat(future).isCompletedExceptionally();
    Throwable failure = catchThrowable(future::join).getCause();
    assertThat(failure).isInstanceOf(expectedType);
    assertThat(((PomeloException) failure).getErrorCode())
        .as(failure.getMessage())
        .isEqualTo(expectedCode);
    return (PomeloException) failure;
  }

  PomeloException awaitRefusal(CompletableFuture<?> future, ErrorCode expectedCode) {
    return awaitFailure(future, SendRefusedException.class, expectedCode);
  }

  private final class FakeNode implements RequestHandler {
    private final int nodeId;
    private final FakeGroup group;

    FakeNode(int nodeId) {
      this.nodeId = nodeId;
      group = groups.get(nodeId / 3);
    }

    @Override
    public void handleRequest(Request request, ByteBuf body) {
      requests.add(request);
      if (request.type() == FrameType.GET_NODE_STATUS) {
        request.sendResponse(createStatus());
      } else if (request.type() == FrameType.EXCHANGE_COMMIT) {
        request.sendError(ErrorCode.UNSUPPORTED_REQUEST, "the node is of release 0.1.0");
      } else if (request.type() == FrameType.IDENTIFY_GROUP) {
        scripts
            .getOrDefault(request.type(), RESPOND)
            .handleRequest(request, body, () -> Encodable.EMPTY);
      } else if (request.type() == FrameType.GET_METADATA) {
        GetMetadataRequest query = GetMetadataRequest.decode(body);
        scripts
            .getOrDefault(request.type(), RESPOND)
            .handleRequest(
                request,
                body,
                () -> createUpdate(brokerMetadata, query.knownVersion(), query.selection()));
      } else if (request.type() == FrameType.RELAY) {
        request.sendError(ErrorCode.UNSUPPORTED_REQUEST, "no relays");
      } else if (group.leaderId != nodeId) {
        request.sendError(ErrorCode.NOT_LEADER, group.leaderId, "the node is not the leader");
      } else {
        scripts
            .getOrDefault(request.type(), RESPOND)
            .handleRequest(request, body, () -> applyRequest(request.type(), body));
      }
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {}

    private Encodable applyRequest(FrameType type, ByteBuf body) {
      if (type != FrameType.WATCH_METADATA) {
        return group.applyRequest(type, body);
      }
      WatchMetadataRequest watch = WatchMetadataRequest.decode(body);
      return createUpdate(controllerMetadata, watch.knownVersion(), watch.selection());
    }

    private Encodable createUpdate(
        ClusterMetadata metadata, long knownVersion, @Nullable TopicSelection selection) {
      return target -> {
        new MetadataUpdateCache()
            .getUpdateFor(
                Principal.NODE,
                metadata,
                new GetMetadataRequest(knownVersion, ignoresSelections ? null : selection))
            .encode(target);
        sentMetadataBytes += target.readableBytes();
      };
    }

    private NodeStatus createStatus() {
      NodeRole role = group.leaderId == nodeId ? NodeRole.LEADER : NodeRole.FOLLOWER;
      ReplicaSummary replica = new ReplicaSummary(role, group.term, group.leaderId, 0, 0);
      NodeDescriptor descriptor =
          new NodeDescriptor(nodeId, nodeId / 3, new UUID(0, nodeId), "", "");
      return new NodeStatus(
          descriptor,
          nodeId,
          0,
          "",
          "",
          "",
          reportedClusterId,
          replica,
          nodeId < 3 ? null : replica,
          null,
          NodeVersion.FIRST_RELEASE);
    }
  }
}
