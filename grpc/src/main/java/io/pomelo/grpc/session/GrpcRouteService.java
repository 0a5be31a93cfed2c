package io.pomelo.grpc.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import apache.rocketmq.v2.Address;
import apache.rocketmq.v2.Broker;
import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Endpoints;
import apache.rocketmq.v2.MessageQueue;
import apache.rocketmq.v2.MessageType;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.Permission;
import apache.rocketmq.v2.QueryAssignmentRequest;
import apache.rocketmq.v2.QueryAssignmentResponse;
import apache.rocketmq.v2.QueryRouteRequest;
import apache.rocketmq.v2.QueryRouteResponse;
import apache.rocketmq.v2.Resource;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.ProxyAddresses;
import io.pomelo.connector.settings.TopicMessageTypes;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers route and assignment queries. Every node serves every queue, so a route's "queues" only
 * select nodes. Each lists all addresses that the client was configured with, in its own rotation,
 * and the client uses one that accepts a connection. Routes thus never become outdated.
 */
public final class GrpcRouteService {
  /** The nodes that one client uses at a time. The others serve it while one is paused. */
  private static final int MAX_ROTATIONS = 3;

  private static final int MAX_ENDPOINTS_BYTES = 8 << 10;

  private static final List<MessageType> MESSAGE_TYPES =
      List.of(MessageType.NORMAL, MessageType.FIFO, MessageType.DELAY, MessageType.TRANSACTION);

  private final Gateway gateway;
  private final @Nullable ProxyAddresses proxy;

  public GrpcRouteService(Gateway gateway, @Nullable ProxyAddresses proxy) {
    this.proxy = proxy;
    this.gateway = gateway;
  }

  public void registerHandlers(CallDispatcher dispatcher) {
    dispatcher.registerHandler(MessagingServiceGrpc.getQueryRouteMethod(), this::queryRoute);
    dispatcher.registerHandler(
        MessagingServiceGrpc.getQueryAssignmentMethod(), this::queryAssignment);
  }

  private CompletableFuture<QueryRouteResponse> queryRoute(
      GrpcCall<?> call, QueryRouteRequest request) {
    Endpoints endpoints = request.getEndpoints();
    return loadMessageTypes(call, request.getTopic(), endpoints)
        .thenApply(
            types -> {
              QueryRouteResponse.Builder response =
                  QueryRouteResponse.newBuilder()
                      .setStatus(Statuses.OK)
                      .addAllMessageQueues(
                          createReadableQueues(request.getTopic(), endpoints, types));
              selectRotations(endpoints, call.getClientId())
                  .forEach(
                      rotation ->
                          response.addMessageQueues(
                              createQueue(
                                  request.getTopic(),
                                  endpoints,
                                  rotation,
                                  Permission.WRITE,
                                  types)));
              return response.build();
            });
  }

  /**
   * A simple consumer waits at each readable queue in turn, so one paused node would block it.
   * There is thus only one, except that each broker group with stable addresses among {@code
   * endpoints} has its own. The consumer then reaches both sides of a partition between groups.
   */
  private List<MessageQueue> createReadableQueues(
      Resource topic, Endpoints endpoints, List<MessageType> types) {
    MessageQueue queue = createQueue(topic, omitRemovedNodes(endpoints), 0, Permission.READ, types);
    Map<Integer, List<Address>> addressesByGroupId = new TreeMap<>();
    for (Address address : endpoints.getAddressesList()) {
      findGroupId(address)
          .ifPresent(
              groupId ->
                  addressesByGroupId.computeIfAbsent(groupId, _ -> new ArrayList<>()).add(address));
    }
    if (addressesByGroupId.size() < 2) {
      return List.of(queue);
    }
    return addressesByGroupId.entrySet().stream()
        .map(
            entry ->
                queue.toBuilder()
                    .setBroker(
                        Broker.newBuilder()
                            .setName(BrokerNames.formatName(entry.getKey()))
                            .setEndpoints(
                                endpoints.toBuilder()
                                    .clearAddresses()
                                    .addAllAddresses(entry.getValue())))
                    .build())
        .toList();
  }

  /** A removed node that still runs cannot borrow the other nodes' messages. */
  private Endpoints omitRemovedNodes(Endpoints endpoints) {
    List<Address> addresses =
        endpoints.getAddressesList().stream()
            .filter(
                address ->
                    findNodeId(address)
                        .map(nodeId -> gateway.getMetadata().findNode(nodeId) != null)
                        .orElse(true))
            .toList();
    return addresses.isEmpty()
        ? endpoints
        : endpoints.toBuilder().clearAddresses().addAllAddresses(addresses).build();
  }

  private Optional<Integer> findNodeId(Address address) {
    return Optional.ofNullable(proxy)
        .flatMap(addresses -> addresses.findNodeId(address.getHost(), address.getPort()));
  }

  private Optional<Integer> findGroupId(Address address) {
    return findNodeId(address)
        .map(gateway.getMetadata().getTopology()::findNode)
        .map(NodeMetadata::groupId)
        .filter(groupId -> groupId >= 0);
  }

  /**
   * All members of a group get the same nodes, which divide the topic's queues among themselves.
   * The Java client shuffles each list, so lists alone can all lead to one paused node. Only one
   * assignment therefore has the whole list, and each other has one address.
   */
  private CompletableFuture<QueryAssignmentResponse> queryAssignment(
      GrpcCall<?> call, QueryAssignmentRequest request) {
    Endpoints endpoints = request.getEndpoints();
    return loadMessageTypes(call, request.getTopic(), endpoints)
        .thenApply(
            types -> {
              QueryAssignmentResponse.Builder response =
                  QueryAssignmentResponse.newBuilder().setStatus(Statuses.OK);
              List<MessageQueue> queues =
                  selectRotations(endpoints, request.getGroup().getName())
                      .mapToObj(
                          rotation ->
                              createQueue(
                                  request.getTopic(), endpoints, rotation, Permission.READ, types))
                      .toList();
              response.addAssignmentsBuilder().setMessageQueue(queues.getFirst());
              if (queues.size() > 1) {
                queues.forEach(
                    queue ->
                        response
                            .addAssignmentsBuilder()
                            .setMessageQueue(restrictToFirstAddress(queue)));
              }
              return response.build();
            });
  }

  private CompletableFuture<List<MessageType>> loadMessageTypes(
      GrpcCall<?> call, Resource topic, Endpoints endpoints) {
    call.getConnection().chargeRequest();
    TopicNames.checkName(topic.getName());
    if (endpoints.getAddressesCount() == 0) {
      throw new CallException(Code.ILLEGAL_ACCESS_POINT, "endpoints has no address");
    }
    Limits.checkLimit(
        "size of endpoints and topic",
        (long) endpoints.getSerializedSize() + topic.getSerializedSize(),
        MAX_ENDPOINTS_BYTES,
        "bytes");
    return call.retryUntilDeadline(
            () ->
                gateway
                    .getNamespaces()
                    .claimTopic(call.getPrincipal(), call.getNamespace(topic), topic.getName())
                    .thenCompose(_ -> gateway.loadMetadataWithTopic(topic.getName())))
        .thenApply(
            metadata -> {
              String type =
                  TopicMessageTypes.getMessageType(
                      metadata, metadata.getTopic(topic.getName()).name());
              return MESSAGE_TYPES.stream()
                  .filter(candidate -> candidate.name().equals(type))
                  .findAny()
                  .map(List::of)
                  .orElse(MESSAGE_TYPES);
            });
  }

  private static MessageQueue restrictToFirstAddress(MessageQueue queue) {
    Broker broker = queue.getBroker();
    MessageQueue.Builder restricted = queue.toBuilder();
    restricted
        .getBrokerBuilder()
        .setName(broker.getName() + "-only")
        .getEndpointsBuilder()
        .clearAddresses()
        .addAddresses(broker.getEndpoints().getAddresses(0));
    return restricted.build();
  }

  private static IntStream selectRotations(Endpoints endpoints, String seed) {
    int addressCount = endpoints.getAddressesCount();
    int first = Math.floorMod(KeyHash.hashKey(seed.getBytes(UTF_8)), addressCount);
    return IntStream.range(0, Math.min(addressCount, MAX_ROTATIONS))
        .map(index -> (first + index) % addressCount);
  }

  private static MessageQueue createQueue(
      Resource topic,
      Endpoints endpoints,
      int rotation,
      Permission permission,
      List<MessageType> types) {
    List<Address> addresses = new ArrayList<>(endpoints.getAddressesList());
    Collections.rotate(addresses, -rotation);
    return MessageQueue.newBuilder()
        .setTopic(topic)
        .setPermission(permission)
        .addAllAcceptMessageTypes(types)
        .setBroker(
            Broker.newBuilder()
                .setName("endpoint-" + rotation)
                .setEndpoints(endpoints.toBuilder().clearAddresses().addAllAddresses(addresses)))
        .build();
  }
}
