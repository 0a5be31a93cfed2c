package io.pomelo.rocketmq.admin;

import io.pomelo.client.admin.ClusterAdminClient;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalTopic;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.settings.TopicMessageTypes;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.cluster.RouteService;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Creates, describes and deletes topics. Tools repeat each change at every broker, whereas a topic
 * belongs to the whole cluster here, so the first request makes the change and the others confirm
 * it.
 */
public final class TopicAdminService {
  /** The name server's table of fixed queue lists, which tools maintain for ordered topics. */
  private static final String ORDER_TOPIC_NAMESPACE = "ORDER_TOPIC_CONFIG";

  private record TopicDescription(
      String topicName,
      int readQueueNums,
      int writeQueueNums,
      int perm,
      Map<String, String> attributes) {}

  private record TopicOffset(long minOffset, long maxOffset, long lastUpdateTimestamp) {}

  private final Gateway gateway;
  private final OffsetTables tables;

  public TopicAdminService(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    tables = new OffsetTables(gateway, reader);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.UPDATE_AND_CREATE_TOPIC, this::createTopic);
    dispatcher.registerHandler(
        RequestCode.DELETE_TOPIC_IN_BROKER, request -> deleteTopic(gateway, request.getTopic()));
    dispatcher.registerHandler(RequestCode.DELETE_TOPIC_IN_NAMESRV, this::confirmDeletion);
    dispatcher.registerHandler(
        RequestCode.GET_ALL_TOPIC_LIST_FROM_NAMESERVER, _ -> listTopicNames());
    dispatcher.registerHandler(RequestCode.GET_TOPICS_BY_CLUSTER, _ -> listTopicNames());
    dispatcher.registerHandler(RequestCode.GET_ALL_TOPIC_CONFIG, _ -> describeAllTopics());
    dispatcher.registerHandler(
        RequestCode.GET_TOPIC_CONFIG,
        request ->
            gateway
                .loadMetadataWithTopic(request.getTopic())
                .thenApply(_ -> RemotingResponse.ofJson(describeTopic(request.getTopic()))));
    dispatcher.registerHandler(RequestCode.GET_TOPIC_STATS_INFO, this::readStatistics);
    dispatcher.registerSynchronousHandler(
        RequestCode.PUT_KV_CONFIG, TopicAdminService::acceptOrderConfiguration);
    dispatcher.registerSynchronousHandler(
        RequestCode.DELETE_KV_CONFIG, TopicAdminService::acceptOrderConfiguration);
  }

  static CompletableFuture<RemotingResponse> storeAttributes(
      Gateway gateway, String topic, Map<String, String> changes) {
    return gateway.storeAttributes(topic, changes).thenApply(_ -> RemotingResponse.EMPTY);
  }

  /** Succeeds if the topic does not exist, and no group has yet to apply its deletion. */
  static CompletableFuture<RemotingResponse> deleteTopic(Gateway gateway, String topic) {
    return gateway
        .loadLatestMetadata()
        .thenCompose(
            metadata ->
                metadata.findTopic(topic) == null && !metadata.mayHaveDeletedTopic(topic)
                    ? CompletableFuture.allOf()
                    : new ClusterAdminClient(gateway.getCluster()).deleteTopicAsync(topic))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof PomeloException refusal
                        && refusal.getErrorCode() == ErrorCode.TOPIC_NOT_FOUND
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(failure))
        .thenApply(_ -> RemotingResponse.EMPTY);
  }

  private CompletableFuture<RemotingResponse> createTopic(RemotingRequest request) {
    String name = request.getTopic();
    int queueCount = request.getInt("writeQueueNums", 0);
    int readQueueCount = request.getInt("readQueueNums", queueCount);
    int permission = request.getInt("perm", RouteService.READ_WRITE_PERMISSION);
    if (queueCount < 1
        || readQueueCount != queueCount
        || permission != RouteService.READ_WRITE_PERMISSION) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER,
          "writeQueueNums %d and readQueueNums %d must be equal and positive, and perm %d must be 6"
              .formatted(queueCount, readQueueCount, permission));
    }
    Map<String, String> attributes =
        TopicMessageTypes.parseChange(request.getString("attributes", ""));
    return gateway
        .loadLatestMetadata()
        .thenCompose(_ -> gateway.createMissingTopic(name, queueCount))
        .thenCompose(
            _ -> {
              int existingCount = countQueues(name);
              if (existingCount != queueCount
                  && !hasCountOfCreation(name, queueCount)
                  && !hasCountOfFormerBrokers(name, queueCount)) {
                throw new RemotingException(
                    ResponseCode.ILLEGAL_OPERATION,
                    "topic '%s' exists with %d queues on this broker, not %d; a new count would move the keys of queue selectors, so only 'pomelo topic alter' changes it"
                        .formatted(name, existingCount, queueCount));
              }
              return storeAttributes(gateway, name, attributes);
            });
  }

  private int countQueues(String name) {
    return gateway.getQueues().listServedTopics(name).stream()
        .mapToInt(LocalTopic::getOpenQueueCount)
        .sum();
  }

  /** Groups that own several shards, or unequal ones, get unequal parts of a new topic's queues. */
  private boolean hasCountOfCreation(String name, int queuesPerBroker) {
    ClusterMetadata metadata = gateway.getMetadata();
    int groupCount = BrokerNames.listPlacementGroupIds(metadata).size();
    long excessCount =
        metadata.getTopic(name).getQueueCount() - (long) queuesPerBroker * groupCount;
    return excessCount >= 0
        && excessCount <= metadata.getShards().listColocatedShards().size() - groupCount;
  }

  /** Queues keep their broker, so an added group serves none, and a substitute those of several. */
  private boolean hasCountOfFormerBrokers(String name, int queuesPerBroker) {
    ClusterMetadata metadata = gateway.getMetadata();
    TopicMetadata topic = metadata.getTopic(name);
    List<Integer> homeGroupIds =
        topic.queueRanges().stream().map(QueueRange::homeGroupId).distinct().sorted().toList();
    return !homeGroupIds.equals(BrokerNames.listPlacementGroupIds(metadata))
        && queuesPerBroker == topic.getQueueCount() / homeGroupIds.size();
  }

  private CompletableFuture<RemotingResponse> confirmDeletion(RemotingRequest request) {
    return gateway
        .loadLatestMetadata()
        .thenApply(
            metadata ->
                metadata.findTopic(request.getTopic()) == null
                    ? RemotingResponse.EMPTY
                    : RemotingResponse.ofError(
                        ResponseCode.ILLEGAL_OPERATION,
                        "topic '"
                            + request.getTopic()
                            + "' has a route until it is deleted in a broker"));
  }

  private CompletableFuture<RemotingResponse> listTopicNames() {
    return gateway
        .loadLatestMetadata()
        .thenApply(
            metadata ->
                RemotingResponse.ofJson(
                    Map.of(
                        "topicList",
                        metadata.listTopics().stream().map(TopicMetadata::name).toList())));
  }

  private CompletableFuture<RemotingResponse> describeAllTopics() {
    return gateway
        .loadLatestMetadata()
        .thenApply(
            metadata ->
                RemotingResponse.ofJson(
                    Map.of(
                        "topicConfigTable",
                        metadata.listTopics().stream()
                            .map(topic -> describeTopic(topic.name()))
                            .filter(topic -> topic.readQueueNums() > 0)
                            .collect(
                                Collectors.toMap(
                                    TopicDescription::topicName, Function.identity())))));
  }

  private TopicDescription describeTopic(String name) {
    int queueCount = countQueues(name);
    return new TopicDescription(
        name,
        queueCount,
        queueCount,
        RouteService.READ_WRITE_PERMISSION,
        Map.of(
            TopicMessageTypes.ATTRIBUTE,
            TopicMessageTypes.getMessageType(
                gateway.getCluster().getMetadataCache().getMetadata(), name)));
  }

  private CompletableFuture<RemotingResponse> readStatistics(RemotingRequest request) {
    return tables
        .readExactRows(request.getTopic(), "")
        .thenCompose(
            rows ->
                tables.createResponse(
                    rows,
                    QueueDescription::endOffset,
                    row ->
                        new TopicOffset(
                            row.offsetBase() + row.offsets().startOffset(),
                            row.offsetBase() + row.offsets().endOffset(),
                            row.previousTimeMs())));
  }

  /** Routes keep their queues through outages anyway, so there is nothing to store. */
  private static RemotingResponse acceptOrderConfiguration(RemotingRequest request) {
    String namespace = request.getString("namespace");
    return namespace.equals(ORDER_TOPIC_NAMESPACE)
        ? RemotingResponse.EMPTY
        : RemotingResponse.ofError(
            ResponseCode.REQUEST_CODE_NOT_SUPPORTED,
            "request code not supported: "
                + request.getCode().getCode()
                + " with namespace '"
                + namespace
                + "'");
  }
}
