package io.pomelo.rocketmq.admin;

import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetPlan.QueueReset;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.OffsetBases;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.admin.OffsetTables.Row;
import io.pomelo.rocketmq.consumer.ConsumerServices;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.rocketmq.session.ConsumerData;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Administers consumer groups. A group exists while it has a retry topic or a subscription. */
public final class GroupAdminService {
  /** As a time or an offset in a reset: the queue's end, or no explicit offset. */
  private static final long UNSPECIFIED = -1;

  /** The time for which a leader may still count a RocketMQ consumer that has just shut down. */
  private static final Duration MEMBER_REPORT_DELAY = Duration.ofMillis(300);

  private record OffsetWrapper(
      long brokerOffset, long consumerOffset, long pullOffset, long lastTimestamp) {}

  private record GroupTopic(String group, TopicMetadata topic, int brokerGroupId) {}

  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final MessageReader reader;
  private final ConsumerServices consumers;
  private final OffsetTables tables;
  private final LeaderRequests requests;

  public GroupAdminService(
      Gateway gateway, SessionRegistry sessions, MessageReader reader, ConsumerServices consumers) {
    this.gateway = gateway;
    this.sessions = sessions;
    this.reader = reader;
    this.consumers = consumers;
    tables = new OffsetTables(gateway, reader);
    requests = new LeaderRequests(gateway.getCluster());
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.UPDATE_AND_CREATE_SUBSCRIPTIONGROUP, this::createGroup);
    dispatcher.registerHandler(RequestCode.GET_ALL_SUBSCRIPTIONGROUP_CONFIG, _ -> listGroups());
    dispatcher.registerHandler(
        RequestCode.DELETE_SUBSCRIPTIONGROUP,
        request -> deleteGroup(ConsumerData.checkGroupName(request.getGroup())));
    dispatcher.registerHandler(
        RequestCode.QUERY_TOPIC_CONSUME_BY_WHO, request -> listGroupsOfTopic(request.getTopic()));
    dispatcher.registerHandler(
        RequestCode.QUERY_TOPICS_BY_CONSUMER,
        request ->
            listTopicsOfGroup(request.getGroup())
                .thenApply(topics -> RemotingResponse.ofJson(Map.of("topicList", topics))));
    dispatcher.registerHandler(RequestCode.GET_CONSUME_STATS, this::readStatistics);
    dispatcher.registerHandler(RequestCode.INVOKE_BROKER_TO_RESET_OFFSET, this::resetOffsets);
  }

  private CompletableFuture<RemotingResponse> createGroup(RemotingRequest request) {
    JsonNode body = request.parseBody();
    if (!body.path("consumeEnable").asBoolean(true)) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER, "consumeEnable=false is not supported");
    }
    String group = ConsumerData.checkGroupName(body.path("groupName").asString(""));
    String retryTopic = TopicNames.getRetryTopic(group);
    Map<String, String> attributes = GroupConfigs.parseSettings(body).toAttributes();
    return gateway
        .loadLatestMetadata()
        .thenCompose(_ -> gateway.createMissingTopic(retryTopic, 1))
        .thenCompose(_ -> TopicAdminService.storeAttributes(gateway, retryTopic, attributes));
  }

  private CompletableFuture<RemotingResponse> listGroups() {
    return listSubscriptions("")
        .thenCompose(
            subscriptions ->
                gateway
                    .loadMetadata()
                    .thenApply(
                        metadata -> {
                          Set<String> groups = new TreeSet<>();
                          subscriptions.forEach(subscription -> groups.add(subscription.group()));
                          metadata.listTopics().stream()
                              .map(TopicMetadata::name)
                              .filter(TopicNames::isRetryTopic)
                              .forEach(topic -> groups.add(TopicNames.getGroupOfRetryTopic(topic)));
                          return RemotingResponse.ofJson(
                              Map.of(
                                  "subscriptionGroupTable",
                                  groups.stream()
                                      .collect(
                                          Collectors.toMap(
                                              Function.identity(),
                                              group ->
                                                  GroupConfigs.describeGroup(
                                                      group,
                                                      GroupSettings.read(metadata, group))))));
                        }));
  }

  /** Offsets hold back retention, so they are deleted whether or not the request asks for that. */
  private CompletableFuture<RemotingResponse> deleteGroup(String group) {
    checkNoMembers(group, sessions.listConsumers(group).size());
    return consumers
        .flushCommits(group)
        .thenCompose(_ -> awaitMemberReports())
        .thenCompose(_ -> checkDeletable(group))
        .thenCompose(_ -> listSubscriptions(group))
        .thenCompose(
            subscriptions ->
                LeaderRequests.runForEach(
                    subscriptions,
                    subscription -> {
                      SubscriptionId id = new SubscriptionId(group, subscription.topic().topicId());
                      return requests.sendFenced(
                          subscription.brokerGroupId(), id, FrameType.DELETE_SUBSCRIPTION, id);
                    }))
        .thenCompose(_ -> TopicAdminService.deleteTopic(gateway, TopicNames.getRetryTopic(group)));
  }

  /**
   * Each subscription is deleted separately, and a tool asks each broker group in turn. None may be
   * deleted while another would be refused.
   */
  private CompletableFuture<?> checkDeletable(String group) {
    return gateway
        .loadLatestMetadata()
        .thenCompose(
            metadata ->
                LeaderRequests.flatMapEach(
                    List.copyOf(metadata.getGroups()),
                    brokerGroup -> readStatuses(brokerGroup.groupId(), group)))
        .thenAccept(
            statuses -> statuses.forEach(status -> checkNoMembers(group, status.memberCount())));
  }

  private CompletableFuture<Void> awaitMemberReports() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    gateway.getRuntime().schedule(MEMBER_REPORT_DELAY, () -> end.complete(null));
    return end;
  }

  private static void checkNoMembers(String group, int memberCount) {
    if (memberCount > 0) {
      throw new RemotingException(
          ResponseCode.ILLEGAL_OPERATION,
          "consumer group '%s' still has %d members; stop them first"
              .formatted(group, memberCount));
    }
  }

  private CompletableFuture<List<SubscriptionStatus>> readStatuses(
      int brokerGroupId, String group) {
    return requests.readAllPages(
        brokerGroupId,
        FrameType.LIST_SUBSCRIPTIONS,
        cursor -> new ListSubscriptionsRequest(group, cursor),
        SubscriptionStatus::decode);
  }

  private CompletableFuture<RemotingResponse> listGroupsOfTopic(String topic) {
    return listSubscriptions("")
        .thenApply(
            subscriptions ->
                RemotingResponse.ofJson(
                    Map.of(
                        "groupList",
                        subscriptions.stream()
                            .filter(subscription -> subscription.topic().name().equals(topic))
                            .map(GroupTopic::group)
                            .distinct()
                            .toList())));
  }

  private CompletableFuture<List<String>> listTopicsOfGroup(String group) {
    return consumers
        .flushCommits(group)
        .thenCompose(_ -> listSubscriptions(group))
        .thenApply(
            subscriptions ->
                subscriptions.stream()
                    .map(subscription -> subscription.topic().name())
                    .distinct()
                    .toList());
  }

  /**
   * Returns the subscriptions in the groups that own the queues of this node's brokers: those of
   * {@code group}, or all if it is empty.
   */
  private CompletableFuture<List<GroupTopic>> listSubscriptions(String group) {
    return gateway
        .loadLatestMetadata()
        .thenCompose(
            metadata -> {
              Map<Integer, TopicMetadata> topicsById =
                  metadata.listTopics().stream()
                      .collect(Collectors.toMap(TopicMetadata::topicId, Function.identity()));
              return LeaderRequests.flatMapEach(
                  gateway.getQueues().getOwnerGroupIds(),
                  groupId ->
                      readStatuses(groupId, group)
                          .thenApply(
                              statuses ->
                                  statuses.stream()
                                      .flatMap(
                                          status ->
                                              Stream.ofNullable(topicsById.get(status.topicId()))
                                                  .map(
                                                      topic ->
                                                          new GroupTopic(
                                                              status.consumerGroup(),
                                                              topic,
                                                              groupId)))
                                      .toList()));
            });
  }

  private CompletableFuture<RemotingResponse> readStatistics(RemotingRequest request) {
    String group = request.getGroup();
    Set<String> requestedTopics =
        new HashSet<>(
            List.of(
                (request.getTopic() + ";" + request.getString("topicList", "")).split(";", -1)));
    requestedTopics.remove("");
    return listTopicsOfGroup(group)
        .thenCompose(
            topics ->
                LeaderRequests.flatMapEach(
                    topics.stream()
                        .filter(
                            topic -> requestedTopics.isEmpty() || requestedTopics.contains(topic))
                        .toList(),
                    topic -> tables.readExactRows(topic, group)))
        .thenCompose(
            rows ->
                tables.createResponse(
                    rows,
                    GroupAdminService::getConsumerOffset,
                    row ->
                        new OffsetWrapper(
                            row.offsetBase() + row.offsets().endOffset(),
                            row.offsetBase() + getConsumerOffset(row.offsets()),
                            row.offsetBase() + getConsumerOffset(row.offsets()),
                            row.previousTimeMs())));
  }

  /** Expired messages do not count as lag. */
  private static long getConsumerOffset(QueueDescription offsets) {
    return Math.max(offsets.startOffset(), offsets.watermark());
  }

  private CompletableFuture<RemotingResponse> resetOffsets(RemotingRequest request) {
    String group = request.getGroup();
    int queueNumber = request.getInt("queueId", -1);
    return checkGroupExists(group)
        .thenCompose(_ -> tables.readRows(request.getTopic(), group))
        .thenCompose(
            rows -> {
              List<Row> selected =
                  queueNumber < 0
                      ? rows
                      : rows.stream()
                          .filter(
                              row ->
                                  row.queue().getNumber() == queueNumber
                                      && row.queue().getHomeGroupId()
                                          == gateway
                                              .getQueues()
                                              .getTopic(request.getTopic(), request.getBrokerName())
                                              .getHomeGroupId())
                          .toList();
              if (queueNumber >= 0 && selected.isEmpty()) {
                throw new RemotingException(
                    ResponseCode.INVALID_PARAMETER,
                    "topic '%s' has no queue %d on this broker"
                        .formatted(request.getTopic(), queueNumber));
              }
              return selected.isEmpty()
                  ? CompletableFuture.completedFuture(RemotingResponse.ofOffsetTable(Map.of()))
                  : resetRows(request, selected);
            });
  }

  private CompletableFuture<RemotingResponse> resetRows(RemotingRequest request, List<Row> rows) {
    // Splits after this layout get the offsets of their parents.
    TopicMetadata topic =
        rows.stream()
            .map(row -> row.queue().topic())
            .min(Comparator.comparingLong(TopicMetadata::layoutVersion))
            .orElseThrow();
    return LeaderRequests.mapEach(
            rows,
            row -> computeResetOffset(request, row).thenApply(offset -> Map.entry(row, offset)))
        .thenCompose(targets -> applyReset(request.getGroup(), topic, targets));
  }

  /**
   * A reset creates a missing subscription, which for a mistyped name would retain messages
   * forever.
   */
  private CompletableFuture<Void> checkGroupExists(String group) {
    return listTopicsOfGroup(group)
        .thenCompose(
            topics ->
                gateway
                    .loadMetadata()
                    .thenAccept(
                        metadata -> {
                          if (topics.isEmpty()
                              && sessions.listConsumers(group).isEmpty()
                              && metadata.findTopic(TopicNames.getRetryTopic(group)) == null) {
                            throw new RemotingException(
                                ResponseCode.SUBSCRIPTION_GROUP_NOT_EXIST,
                                "consumer group '" + group + "' does not exist");
                          }
                        }));
  }

  private CompletableFuture<Long> computeResetOffset(RemotingRequest request, Row row) {
    long offset = request.getLong("offset", UNSPECIFIED);
    long endOffset = row.offsets().endOffset();
    if (offset != UNSPECIFIED) {
      long queueOffset = OffsetBases.subtractBase(offset, row.offsetBase());
      if (queueOffset < 0 || queueOffset > endOffset) {
        throw new RemotingException(
            ResponseCode.INVALID_PARAMETER,
            "offset %d is not from %d to the queue's end, %d"
                .formatted(offset, row.offsetBase(), row.offsetBase() + endOffset));
      }
      return CompletableFuture.completedFuture(queueOffset);
    }
    long timeMs = request.getLong("timestamp");
    CompletableFuture<Long> target =
        timeMs == UNSPECIFIED
            ? CompletableFuture.completedFuture(endOffset)
            : reader.searchReplayOffset(row.queue(), timeMs);
    // Without force, a reset replays messages but skips none.
    return request.getBoolean("isForce", true)
        ? target
        : target.thenApply(found -> Math.min(found, getConsumerOffset(row.offsets())));
  }

  private CompletableFuture<RemotingResponse> applyReset(
      String group, TopicMetadata topic, List<Map.Entry<Row, Long>> targets) {
    List<QueueReset> resets = new ArrayList<>();
    Map<LocalQueue, Long> offsets = new HashMap<>();
    Map<MessageQueue, Long> clientOffsets = new HashMap<>();
    for (Map.Entry<Row, Long> target : targets) {
      Row row = target.getKey();
      QueueMetadata queue = row.queue().metadata();
      resets.add(
          new QueueReset(queue.index(), getConsumerOffset(row.offsets()), target.getValue()));
      offsets.put(row.queue(), target.getValue());
      clientOffsets.put(row.queue().toMessageQueue(), row.offsetBase() + target.getValue());
    }
    RemotingResponse response = RemotingResponse.ofOffsetTable(clientOffsets);
    ResetPlan plan = new ResetPlan(group, topic, resets);
    return listTopicsOfGroup(group)
        .thenCompose(topics -> consumers.resetOffsets(plan, offsets, topics.contains(topic.name())))
        .thenApply(_ -> response);
  }
}
