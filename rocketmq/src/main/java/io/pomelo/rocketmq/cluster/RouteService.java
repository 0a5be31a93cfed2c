package io.pomelo.rocketmq.cluster;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.BrokerSubstitutions;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.RetryTopicWait;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The name server: it tells clients which brokers hold a topic's queues, and where they listen. */
public final class RouteService {
  public static final String CLUSTER_NAME = "DefaultCluster";
  public static final int READ_WRITE_PERMISSION = 6;

  private static final int READ_PERMISSION = 4;

  /**
   * Clients find all brokers through the routes of these names. They are not writable, or a
   * producer would send along the route of TBW102 to create a topic, with another mapping of keys
   * to queues.
   */
  private static final Set<String> CLUSTER_ROUTE_NAMES = Set.of("TBW102", CLUSTER_NAME);

  /** {@code brokerAddrs} has the master at key 0. */
  private record BrokerData(String cluster, String brokerName, Map<Integer, String> brokerAddrs) {}

  private record QueueData(String brokerName, int readQueueNums, int writeQueueNums, int perm) {}

  private record Route(List<BrokerData> brokers, List<QueueData> queues) {
    List<String> listMasterAddresses() {
      return brokers.stream().map(broker -> broker.brokerAddrs().getOrDefault(0, "")).toList();
    }

    RemotingResponse toResponse() {
      return RemotingResponse.ofJson(
          Map.of("brokerDatas", brokers, "queueDatas", queues, "filterServerTable", Map.of()));
    }
  }

  /**
   * mqadmin 4.x requires the rates, and 5.x shows a missing one as 0. They spell one differently.
   */
  private static final String UNMEASURED_RATES = "NaN NaN NaN";

  private final Gateway gateway;
  private final BrokerDirectory brokers;

  private final RouteListener routeListener;

  /** Receives each topic whose route is about to be sent on a connection. */
  public interface RouteListener {
    void onRoute(RemotingConnection connection, TopicMetadata topic, List<String> masterAddresses);
  }

  public RouteService(Gateway gateway, BrokerDirectory brokers, RouteListener routeListener) {
    this.routeListener = routeListener;
    this.gateway = gateway;
    this.brokers = brokers;
  }

  /** Initializes the JSON library and the serializers of a route. */
  public static void preloadSerializers() {
    var _ =
        RemotingResponse.ofJson(
            List.of(new BrokerData("", "", Map.of(0, "")), new QueueData("", 0, 0, 0)));
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(
        RequestCode.GET_ROUTEINFO_BY_TOPIC,
        request ->
            loadRoute(
                    request.getTopic(),
                    request.getConnection(),
                    request.getHeader().version() >= RemotingHeader.VERSION_4_9_5)
                .thenApply(route -> checkClusterContact(route, request.getConnection())));
    dispatcher.registerHandler(
        RequestCode.GET_BROKER_CLUSTER_INFO,
        request -> describeCluster(request.getConnection().getRemoteAddress()));
    dispatcher.registerSynchronousHandler(RequestCode.GET_BROKER_RUNTIME_INFO, _ -> describeNode());
  }

  /** A client keeps a name server that answers, even with an error, until the connection closes. */
  private RemotingResponse checkClusterContact(
      RemotingResponse route, RemotingConnection connection) {
    if (brokers.isIsolatedSinceStart()) {
      connection.close();
      throw new RefusalException(
          RefusalException.Reason.UNAVAILABLE,
          "node " + gateway.getNodeId() + " has reached no other node since its start");
    }
    return route;
  }

  private CompletableFuture<RemotingResponse> loadRoute(
      String topic, RemotingConnection connection, boolean namesBroker) {
    InetSocketAddress client = connection.getRemoteAddress();
    if (CLUSTER_ROUTE_NAMES.contains(topic)) {
      return gateway
          .loadMetadata()
          .thenCompose(
              metadata -> createRoute(assignQueueCount(metadata, 1), Map.of(), client, namesBroker))
          .thenApply(Route::toResponse);
    }
    // A client keeps its route for 30 s, and the cached metadata may precede a finished split.
    CompletableFuture<ClusterMetadata> lookup =
        gateway.refreshMetadata().thenCompose(_ -> gateway.loadMetadataWithTopic(topic));
    if (TopicNames.isRetryTopic(topic)) {
      lookup =
          RetryTopicWait.limitWait(
              gateway, lookup, gateway.getCluster().getMetadataCache()::getMetadata);
    }
    return lookup.thenCompose(
        metadata -> {
          // Tools add up a group's lag over the brokers in the route of its retry topic.
          Map<Integer, Integer> queueCounts =
              TopicNames.isRetryTopic(topic) ? assignQueueCount(metadata, 0) : new TreeMap<>();
          Map<Integer, Integer> writableCounts = new TreeMap<>();
          AnnouncedQueues announced = AnnouncedQueues.readAnnouncement(metadata, topic);
          for (QueueRange range : metadata.getTopic(topic).listAllRanges()) {
            int endNumber = range.firstOrdinal() + range.queueCount();
            queueCounts.merge(
                range.homeGroupId(),
                Math.max(endNumber, announced.getCount(range.homeGroupId())),
                Math::max);
            writableCounts.merge(range.homeGroupId(), range.isSealed() ? 0 : endNumber, Math::max);
          }
          CompletableFuture<?> substitutions =
              namesBroker
                  ? CompletableFuture.allOf()
                  : BrokerSubstitutions.recordRoute(gateway, topic, queueCounts.keySet());
          return createRoute(queueCounts, writableCounts, client, namesBroker)
              .thenCombine(substitutions, (route, _) -> route)
              .thenApply(
                  route -> {
                    routeListener.onRoute(
                        connection, metadata.getTopic(topic), route.listMasterAddresses());
                    return route.toResponse();
                  });
        });
  }

  private static Map<Integer, Integer> assignQueueCount(ClusterMetadata metadata, int queueCount) {
    Map<Integer, Integer> queueCountsByGroup = new TreeMap<>();
    BrokerNames.listPlacementGroupIds(metadata)
        .forEach(groupId -> queueCountsByGroup.put(groupId, queueCount));
    return queueCountsByGroup;
  }

  private CompletableFuture<Route> createRoute(
      Map<Integer, Integer> queueCountsByGroup,
      Map<Integer, Integer> writableCountsByGroup,
      InetSocketAddress client,
      boolean namesBroker) {
    List<QueueData> queues = new ArrayList<>();
    queueCountsByGroup.forEach(
        (groupId, count) -> {
          int writableCount = writableCountsByGroup.getOrDefault(groupId, 0);
          queues.add(
              new QueueData(
                  BrokerNames.formatName(groupId),
                  count,
                  writableCount,
                  writableCount > 0 ? READ_WRITE_PERMISSION : READ_PERMISSION));
        });
    return loadBrokers(
            queueCountsByGroup.keySet(), id -> loadRouteAddresses(id, client, namesBroker))
        .thenApply(brokerList -> new Route(brokerList, queues));
  }

  private CompletableFuture<RemotingResponse> describeCluster(InetSocketAddress client) {
    return gateway
        .loadMetadata()
        .thenCompose(
            metadata ->
                loadBrokers(
                    assignQueueCount(metadata, 0).keySet(),
                    id ->
                        brokers
                            .loadAddresses(id, client)
                            .thenApply(addresses -> assignIds(addresses, 0))))
        .thenApply(
            brokerList -> {
              Map<String, BrokerData> brokersByName =
                  brokerList.stream()
                      .collect(Collectors.toMap(BrokerData::brokerName, Function.identity()));
              return RemotingResponse.ofJson(
                  Map.of(
                      "brokerAddrTable",
                      brokersByName,
                      "clusterAddrTable",
                      Map.of(CLUSTER_NAME, brokersByName.keySet())));
            });
  }

  private RemotingResponse describeNode() {
    return RemotingResponse.ofJson(
        Map.of(
            "table",
            Map.of(
                "brokerActive",
                "true",
                "brokerVersion",
                Integer.toString(RemotingHeader.VERSION_5_5_1),
                "brokerVersionDesc",
                "Pomelo",
                "putTps",
                UNMEASURED_RATES,
                "getTransferedTps",
                UNMEASURED_RATES,
                "getTransferredTps",
                UNMEASURED_RATES,
                "nodeId",
                Integer.toString(gateway.getNodeId()))));
  }

  private static CompletableFuture<List<BrokerData>> loadBrokers(
      Collection<Integer> groupIds,
      IntFunction<CompletableFuture<Map<Integer, String>>> addressLoader) {
    List<CompletableFuture<BrokerData>> futures =
        groupIds.stream().map(groupId -> loadBroker(groupId, addressLoader)).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }

  private static CompletableFuture<BrokerData> loadBroker(
      int homeGroupId, IntFunction<CompletableFuture<Map<Integer, String>>> addressLoader) {
    return addressLoader
        .apply(homeGroupId)
        .thenApply(
            addresses ->
                new BrokerData(CLUSTER_NAME, BrokerNames.formatName(homeGroupId), addresses));
  }

  /**
   * The other owners of the broker's queues are slaves, so that they know its consumers and can
   * serve pulls. A client has one table of addresses for all topics, so the result depends on none.
   *
   * <p>While no node of the serving group answers, another owner provides the master. That needs a
   * client that {@code namesBroker} in its requests, because the owner also serves its own broker.
   */
  private CompletableFuture<Map<Integer, String>> loadRouteAddresses(
      int homeGroupId, InetSocketAddress client, boolean namesBroker) {
    ClusterMetadata metadata = gateway.getMetadata();
    int servingGroupId = BrokerNames.selectServingGroup(metadata, homeGroupId);
    Set<Integer> groupIds = new TreeSet<>(metadata.getShards().listLaterOwners(homeGroupId));
    groupIds.add(servingGroupId);
    Map<Integer, String> addressesById = new TreeMap<>();
    return LeaderRequests.runForEach(
            List.copyOf(groupIds),
            groupId ->
                brokers
                    .loadRouteAddresses(groupId, client)
                    .thenAccept(
                        addresses ->
                            addressesById.putAll(
                                assignIds(
                                    addresses,
                                    BrokerNames.getFirstBrokerId(metadata, homeGroupId, groupId)))))
        .thenCompose(
            _ ->
                namesBroker && groupIds.size() > 1
                    ? selectMasterGroup(servingGroupId, groupIds)
                    : CompletableFuture.completedFuture(servingGroupId))
        .thenApply(
            masterGroupId -> {
              addressesById.put(
                  0,
                  Objects.requireNonNull(
                      addressesById.get(
                          BrokerNames.getFirstBrokerId(metadata, homeGroupId, masterGroupId))));
              return addressesById;
            });
  }

  /** Returns the first group that has a reachable node, beginning with the serving one. */
  private CompletableFuture<Integer> selectMasterGroup(int servingGroupId, Set<Integer> ownerIds) {
    return LeaderRequests.findFirst(
            Stream.concat(Stream.of(servingGroupId), ownerIds.stream()).distinct().toList(),
            groupId ->
                brokers
                    .loadStatuses(groupId)
                    .thenApply(
                        statuses ->
                            statuses.isEmpty() ? Optional.<Integer>empty() : Optional.of(groupId)))
        .thenApply(groupId -> groupId.orElse(servingGroupId));
  }

  private static Map<Integer, String> assignIds(List<String> addresses, int firstBrokerId) {
    return IntStream.range(0, addresses.size())
        .boxed()
        .collect(Collectors.toMap(index -> firstBrokerId + index, addresses::get));
  }
}
