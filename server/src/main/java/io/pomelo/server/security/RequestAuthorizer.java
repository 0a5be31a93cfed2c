package io.pomelo.server.security;

import static io.pomelo.protocol.security.Privilege.ADMIN;
import static io.pomelo.protocol.security.Privilege.ADMIN_GROUP;
import static io.pomelo.protocol.security.Privilege.ADMIN_TOPIC;
import static io.pomelo.protocol.security.Privilege.CONSUME;
import static io.pomelo.protocol.security.Privilege.CONSUMER_GROUP;
import static io.pomelo.protocol.security.Privilege.MONITOR;
import static io.pomelo.protocol.security.Privilege.PRODUCE;
import static io.pomelo.protocol.security.Privilege.PRODUCER_GROUP;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.EndKeyLeasesRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.growth.CompleteHandoversRequest;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeLoadRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks one request against its sender's permissions, on the replica thread and before any
 * handler. An id that the replica cannot resolve is refused, because it could name someone else's
 * topic, session or membership by the time the request is applied.
 */
public final class RequestAuthorizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestAuthorizer.class);

  private final Request request;
  private final ByteBuf body;
  private final Principal principal;
  private final Supplier<Broker> broker;

  private RequestAuthorizer(Request request, ByteBuf body, Supplier<Broker> broker) {
    this.request = request;
    this.body = body;
    this.principal = request.connection().getPrincipal();
    this.broker = broker;
  }

  /**
   * Throws {@link PomeloException} unless the request may proceed. It leaves {@code body} unread.
   */
  public static void authorizeRequest(Request request, ByteBuf body, Supplier<Broker> broker) {
    new RequestAuthorizer(request, body, broker).selectCheck().run();
  }

  /** The switch has no default, so a new frame type does not compile until it has a rule. */
  private Runnable selectCheck() {
    return switch (request.type()) {
      // Every client needs these for routing. The responses omit the credentials.
      case GET_METADATA, WATCH_METADATA -> () -> {};
      // The handler accepts only commits that a node has signed.
      case EXCHANGE_COMMIT -> () -> {};
      // The target authorizes each relayed request.
      case RELAY -> () -> {};
      // It only restricts its own connection.
      case IDENTIFY_GROUP -> () -> {};
      case REPORT_CLIENT_HOSTS,
          GET_CLIENT_HOSTS,
          LIST_GRPC_PRODUCERS,
          CALL_GRPC_ADAPTER,
          REPORT_PULL_DELAY ->
          this::denyRequest;
      // A stream belongs to its connection, and StreamService checks the queues that it gains.
      case UPDATE_STREAM, CLOSE_STREAM -> () -> {};
      // Only nodes and their RocketMQ adapters send these.
      case SYNCHRONIZE_GROUP,
          GET_SUBSCRIBERS,
          GET_SUBSCRIPTION_CHANGES,
          GET_SUBSCRIPTION_VERSION,
          CHANGE_SUBSCRIPTIONS,
          CONFIRM_SUBSCRIPTIONS,
          GET_OFFSETS,
          COMMIT_OFFSETS,
          RESOLVE_PULL,
          LOCK_QUEUES,
          READ_CLOCK,
          EXCHANGE_FILTERS,
          MARK_NEW_CONSUMER,
          CHECK_NEW_CONSUMER,
          PRODUCE_BEFORE,
          PRODUCE_ATTEMPTS,
          REPORT_ATTEMPTS,
          RECALL_ATTEMPTS,
          REPORT_MEMBERS ->
          this::denyRequest;
      case READ_HISTORY_INDEX,
          READ_HISTORY_MESSAGES,
          FIND_HISTORY_OFFSET,
          LIST_NEEDED_HISTORY,
          LIST_RETAINED_HISTORY ->
          this::denyRequest;
      case FOLLOW_CREDENTIALS, PROBE_NODE, REPORT_BUDGET, RESERVE_QUEUES, RUN_PROGRESS_STEP ->
          this::denyRequest;
      case RESET_SUBSCRIPTION -> checkBody(ResetSubscriptionRequest::decode, this::checkReset);
      case MOVE_DEAD_LETTERS ->
          checkBody(MoveDeadLettersRequest::decode, this::checkDeadLetterMove);
      case DESCRIBE_OPERATIONS ->
          checkBody(DescribeOperationsRequest::decode, this::checkOperationsVisible);
      case READ_SHARD,
          DECIDE_MOVE,
          CANCEL_OWNED_TIMERS,
          DECIDE_OWNED_TRANSACTIONS,
          RELAY_CHECKS,
          CHECK_SPLIT_FENCES,
          REPORT_OWNED_ATTEMPTS ->
          this::denyRequest;
      case AUTHENTICATE, CHECK_TRANSACTIONS, ASSIGNMENT_CHANGED, DELIVER, STREAM_CLOSED ->
          this::denyRequest;
      case BOOTSTRAP,
          TRANSFER_LEADERSHIP,
          UPDATE_NODE,
          REPLACE_NODE,
          ADD_GROUP,
          ADD_SPARE,
          REMOVE_SPARE,
          CHANGE_SETTINGS,
          FINALIZE_UPGRADE,
          REBALANCE,
          SET_GROUP_STATUS,
          ABANDON_GROUPS,
          DESCRIBE_EXCLUDED_GROUP,
          STOP_NODE,
          LIST_PREVIOUS_LOGINS,
          CONFIRM_CREDENTIALS,
          LIST_CREDENTIALS ->
          () -> principal.checkPermission(ADMIN);
      case DESCRIBE_LOG,
          READ_LOG,
          READ_CREDENTIALS,
          DESCRIBE_CHECKPOINT,
          READ_CHECKPOINT,
          FORCE_MEMBERSHIP,
          PIN_ARCHIVE,
          COPY_GROUP,
          CHANGE_REGIONS,
          READ_UNSHIPPED_DECISIONS,
          PAUSE_APPLY,
          RESUME_APPLY ->
          () -> principal.checkPermission(ADMIN);
      case CHANGE_CREDENTIAL ->
          checkBody(ChangeCredentialRequest::decode, this::checkCredentialChange);
      case GET_NODE_HEALTH, DESCRIBE_GROWTH, PLAN_REBALANCE, LIST_TRANSACTIONS, COUNT_TIMERS ->
          () -> principal.checkPermission(MONITOR);
      case EXCHANGE_REGIONS ->
          checkBody(
              ExchangeRegionsRequest::decode,
              exchange -> principal.checkPermission(exchange.plan() == null ? MONITOR : ADMIN));
      case GET_NODE_STATUS -> checkBody(NodeStatusRequest::decode, this::checkNodeStatus);

      case CREATE_TOPIC -> checkBody(CreateTopicRequest::decode, this::checkTopicCreation);
      case ALTER_TOPIC -> checkName(ADMIN_TOPIC, source -> AlterTopicRequest.decode(source).name());
      case DELETE_TOPIC ->
          checkName(ADMIN_TOPIC, source -> DeleteTopicRequest.decode(source).name());
      case RAISE_QUEUE_COUNT ->
          checkName(ADMIN_TOPIC, source -> RaiseQueueCountRequest.decode(source).name());

      case OPEN_SESSION -> checkBody(OpenSessionRequest::decode, this::checkSessionOpening);
      case CLOSE_SESSION ->
          checkBody(CloseSessionRequest::decode, close -> checkSession(close.sessionId()));
      // ProduceFilter has checked the topics.
      case PRODUCE -> checkBody(ProduceBatch::decode, this::checkProduce);
      case GET_STANDBY_END -> () -> principal.checkAnyPermission(CONSUME);
      case GRANT_CHECK_CREDITS ->
          checkName(
              PRODUCER_GROUP, source -> GrantCheckCreditsRequest.decode(source).producerGroup());
      // The handlers of these check each item, because only its record names its owner.
      case DECIDE_TRANSACTIONS, DECIDE_MOVED_TRANSACTIONS ->
          () -> principal.checkAnyPermission(PRODUCER_GROUP);
      case CANCEL_TIMERS, CANCEL_MOVED_TIMERS -> () -> principal.checkAnyPermission(PRODUCE);

      case JOIN_GROUP -> checkBody(TimedJoinRequest::decode, this::checkJoin);
      case HEARTBEAT -> checkMembership(source -> HeartbeatRequest.decode(source).membershipId());
      case COMMIT_PROGRESS -> checkMembership(CommitProgressRequest::getMembershipId);
      case BEGIN_LEAVE ->
          checkMembership(source -> BeginLeaveRequest.decode(source).membershipId());
      case UPDATE_KEY_LEASES ->
          checkMembership(source -> UpdateKeyLeasesRequest.decode(source).membershipId());
      case END_KEY_LEASES -> checkBody(EndKeyLeasesRequest::decode, this::checkLeaseEnd);
      case LEAVE_GROUP ->
          checkMembership(source -> LeaveGroupRequest.decode(source).membershipId());
      case REPORT_FAILURES ->
          checkMembership(source -> ReportFailuresRequest.decode(source).membershipId());
      case COMPLETE_HANDOVERS ->
          checkMembership(source -> CompleteHandoversRequest.decode(source).membershipId());
      case OPEN_STREAM -> checkBody(OpenStreamRequest::decode, this::checkStreamOpening);
      case FETCH -> checkBody(FetchRequest::decode, this::checkFetch);
      case DESCRIBE_QUEUES -> checkBody(DescribeQueuesRequest::decode, this::checkQueueDescription);
      case DESCRIBE_LOAD ->
          checkBody(DescribeLoadRequest::decode, load -> checkTopicSearch(load.topicId()));
      case FIND_START_OFFSETS -> checkBody(FindStartOffsetsRequest::decode, this::checkStartSearch);
      case DESCRIBE_HANDOVER -> checkBody(DescribeHandoverRequest::decode, this::checkHandover);

      // The handler checks the topic of the record that it finds.
      case LOCATE_MESSAGE -> () -> principal.checkAnyPermission(CONSUME);
      case GET_KEY_USAGE -> checkBody(ByteBuf::readInt, this::checkTopicSearch);
      case NARROW_KEY_SEARCH ->
          checkBody(NarrowKeySearchRequest::decode, search -> checkQueueReadable(search.queueId()));
      case FIND_MESSAGES -> checkBody(FindMessagesRequest::decode, this::checkSearch);
      case LIST_SUBSCRIPTIONS ->
          checkBody(
              ListSubscriptionsRequest::decode, list -> checkGroupVisible(list.consumerGroup()));
      case LIST_QUEUE_PROGRESS, LIST_MEMBERS ->
          checkBody(
              SubscriptionPageRequest::decode,
              page -> checkGroupVisible(page.subscription().consumerGroup()));
      case CHANGE_PROGRESS, CHECK_PROGRESS_CHANGE ->
          checkProgressChange(source -> ChangeProgressRequest.decode(source).subscription());
      case SUSPEND_ASSIGNMENTS, RESET_QUEUE -> checkProgressChange(SubscriptionId::decode);
      case GET_FENCING_TOKEN, CHECK_ADDRESSEE ->
          checkBody(SubscriptionId::decode, this::checkFencingToken);
      case DELETE_SUBSCRIPTION ->
          checkName(ADMIN_GROUP, source -> SubscriptionId.decode(source).consumerGroup());
    };
  }

  private <T> Runnable checkBody(Function<ByteBuf, T> decoder, Consumer<T> check) {
    return () -> check.accept(request.decodeBody(body.slice(), decoder));
  }

  private Runnable checkName(Privilege privilege, Function<ByteBuf, String> nameDecoder) {
    return checkBody(nameDecoder, name -> principal.checkPermission(privilege, name));
  }

  private Runnable checkMembership(Function<ByteBuf, Long> idDecoder) {
    return checkBody(
        idDecoder,
        membershipId -> {
          if (!broker.get().getConsumers().checkMembershipAccess(principal, membershipId)) {
            throw newUnappliedException("membership " + membershipId);
          }
        });
  }

  private void denyRequest() {
    throw principal.newDenial("may not send this " + request.type() + " frame");
  }

  private void checkCredentialChange(ChangeCredentialRequest change) {
    principal.checkPermission(ADMIN);
    // Such a change would close the connection that its response needs.
    if (change.name().equals(principal.getName())
        && (change.action() == ChangeCredentialRequest.Action.DELETE
            || change.action() == ChangeCredentialRequest.Action.REVOKE)) {
      throw principal.newDenial("cannot delete itself or revoke its own permissions");
    }
    LOGGER.info(
        "Credential '{}' at {} requests {} of credential '{}' {}",
        principal.getName(),
        request.connection().getRemoteAddress(),
        change.action(),
        change.name(),
        change.permissions());
  }

  /** Every client finds leaders through the status, but needs no plan. */
  private void checkNodeStatus(NodeStatusRequest status) {
    if (status.includePlan()) {
      principal.checkPermission(MONITOR);
    }
  }

  /** A consumer creates its group's retry and dead-letter topics, with the default settings. */
  private void checkTopicCreation(CreateTopicRequest create) {
    String consumerGroup = TopicNames.findConsumerGroup(create.name());
    if (consumerGroup == null
        || !principal.isPermitted(CONSUMER_GROUP, consumerGroup)
        || create.queueCount() != CreateTopicRequest.DEFAULT_QUEUE_COUNT
        || !create.config().equals(TopicConfig.DEFAULT)) {
      principal.checkPermission(ADMIN_TOPIC, create.name());
    }
  }

  private void checkSessionOpening(OpenSessionRequest open) {
    if (open.sessionId() != OpenSessionRequest.NEW_SESSION) {
      checkSession(open.sessionId());
      return;
    }
    principal.checkAnyPermission(PRODUCE);
    if (!open.producerGroup().isEmpty()) {
      principal.checkPermission(PRODUCER_GROUP, open.producerGroup());
    }
  }

  private void checkSession(long sessionId) {
    principal.checkAnyPermission(PRODUCE);
    if (!broker.get().getSessions().checkSessionAccess(principal, sessionId)) {
      throw newUnappliedException("producer session " + sessionId);
    }
  }

  /** A session outlives the permissions that it was opened with. */
  private void checkProduce(ProduceBatch batch) {
    checkSession(batch.sessionId());
    String producerGroup = broker.get().getSessions().getProducerGroup(batch.sessionId());
    if (!principal.isPermitted(PRODUCER_GROUP, producerGroup)) {
      ProduceFilter.markTransactionsDenied(body);
    }
  }

  private void checkLeaseEnd(EndKeyLeasesRequest end) {
    principal.checkPermission(CONSUMER_GROUP, end.consumerGroup());
    end.reports().forEach(report -> checkTopicReadable(report.topicId()));
  }

  private void checkJoin(TimedJoinRequest timedJoin) {
    JoinGroupRequest join = timedJoin.join();
    principal.checkPermission(CONSUMER_GROUP, join.consumerGroup());
    checkMetadataVersion(join.requiredMetadataVersion());
    join.topics().forEach(topic -> checkTopicReadable(topic.topicId()));
    timedJoin.otherTopics().forEach(topic -> checkTopicReadable(topic.topicId()));
  }

  /** A follower may not have applied the join yet. StreamService then checks it before delivery. */
  private void checkStreamOpening(OpenStreamRequest open) {
    if (open.membershipId() <= FetchRequest.NO_MEMBERSHIP) {
      denyRequest();
    }
    broker.get().getConsumers().checkMembershipAccess(principal, open.membershipId());
  }

  private void checkFetch(FetchRequest fetch) {
    broker.get().getConsumers().checkMembershipAccess(principal, fetch.membershipId());
    checkQueueReadable(fetch.queueId());
  }

  private void checkStartSearch(FindStartOffsetsRequest search) {
    checkMetadataVersion(search.requiredMetadataVersion());
    checkTopicReadable(search.topicId());
  }

  private void checkQueueDescription(DescribeQueuesRequest describe) {
    if (!principal.isPermitted(MONITOR)) {
      checkOptionalGroup(describe.consumerGroup());
      checkMetadataVersion(describe.requiredMetadataVersion());
      checkTopicReadable(describe.topicId());
    }
  }

  /** The handler answers from the current state, and reports a removed queue as finished. */
  private void checkHandover(DescribeHandoverRequest describe) {
    // A reset reads the handovers too.
    if (!principal.isPermitted(ADMIN_GROUP, describe.consumerGroup())) {
      checkOptionalGroup(describe.consumerGroup());
    }
    principal.checkAnyPermission(CONSUME);
    describe.queueIds().stream()
        .filter(queueId -> broker.get().getQueues().findTopic(queueId) != null)
        .forEach(this::checkQueueReadable);
  }

  private void checkSearch(FindMessagesRequest find) {
    if (find.source() == FindMessagesRequest.Source.QUEUE) {
      checkQueueReadable(find.queueId());
    } else {
      checkTopicSearch(find.filter().topicId());
    }
  }

  private void checkTopicSearch(int topicId) {
    if (topicId == MessageFilter.ANY) {
      principal.checkPermission(CONSUME);
    } else {
      checkTopicReadable(topicId);
    }
  }

  /** The controller refuses the request unless its topic's name and id match. */
  private void checkReset(ResetSubscriptionRequest reset) {
    principal.checkPermission(
        ADMIN_GROUP, getOwningGroup(reset.consumerGroup(), reset.topicName()));
    principal.checkPermission(CONSUME, reset.topicName());
  }

  /** The controller reads and writes for the sender, so the sender must be permitted to do both. */
  private void checkDeadLetterMove(MoveDeadLettersRequest move) {
    principal.checkPermission(ADMIN_GROUP, move.consumerGroup());
    for (MoveDeadLettersRequest.Transfer transfer : move.transfers()) {
      transfer
          .listLocations()
          .forEach(location -> principal.checkPermission(CONSUME, location.topicName()));
      if (transfer.copy() != null) {
        principal.checkPermission(PRODUCE, transfer.copy().topicName());
      }
    }
  }

  private void checkOperationsVisible(DescribeOperationsRequest describe) {
    // Whoever resolves a group's dead letters can also reset the subscription that marks them.
    boolean isResolving = describe.consumerGroup().equals(DeadLetterAdmin.RESOLVING_GROUP);
    if (isResolving && !principal.isPermitted(MONITOR)) {
      principal.checkAnyPermission(ADMIN_GROUP);
    } else if (describe.consumerGroup().isEmpty()
        || !principal.isPermitted(ADMIN_GROUP, describe.consumerGroup())) {
      principal.checkPermission(MONITOR);
    }
  }

  private Runnable checkProgressChange(Function<ByteBuf, SubscriptionId> idDecoder) {
    return checkBody(
        idDecoder,
        subscription -> {
          principal.checkPermission(ADMIN_GROUP, getOwningGroup(subscription));
          checkTopicReadable(subscription.topicId());
        });
  }

  /** Either the permission to delete the subscription or that to change it suffices. */
  private void checkFencingToken(SubscriptionId subscription) {
    if (!principal.isPermitted(ADMIN_GROUP, subscription.consumerGroup())) {
      principal.checkPermission(ADMIN_GROUP, getOwningGroup(subscription));
    }
  }

  /** The subscription that marks a group's dead letters as resolved belongs to that group. */
  private String getOwningGroup(SubscriptionId subscription) {
    TopicMetadata topic = broker.get().getQueues().findTopicById(subscription.topicId());
    return getOwningGroup(subscription.consumerGroup(), topic == null ? "" : topic.name());
  }

  private static String getOwningGroup(String consumerGroup, String topicName) {
    String topicOwner = TopicNames.findConsumerGroup(topicName);
    return consumerGroup.equals(DeadLetterAdmin.RESOLVING_GROUP) && topicOwner != null
        ? topicOwner
        : consumerGroup;
  }

  /** An empty {@code consumerGroup} stands for all groups. */
  private void checkGroupVisible(String consumerGroup) {
    if (!principal.isPermitted(CONSUMER_GROUP, consumerGroup)) {
      principal.checkPermission(MONITOR);
    }
  }

  private void checkOptionalGroup(String consumerGroup) {
    if (!consumerGroup.isEmpty()) {
      principal.checkPermission(CONSUMER_GROUP, consumerGroup);
    }
  }

  private void checkTopicReadable(int topicId) {
    checkReadable(broker.get().getQueues().findTopicById(topicId), "topic", topicId);
  }

  private void checkQueueReadable(int queueId) {
    checkReadable(broker.get().getQueues().findTopic(queueId), "queue", queueId);
  }

  private void checkReadable(@Nullable TopicMetadata topic, String kind, int id) {
    if (topic != null) {
      principal.checkPermission(CONSUME, topic.name());
    } else if (!principal.isPermitted(CONSUME)) {
      throw new PomeloException(
          ErrorCode.TOPIC_NOT_FOUND, "the replica has no " + kind + " with id " + id);
    }
  }

  private void checkMetadataVersion(long requiredVersion) {
    long version = broker.get().getMetadata().getVersion();
    if (version < requiredVersion) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE,
          "the replica has metadata version "
              + version
              + ", but the request needs "
              + requiredVersion);
    }
  }

  /** A leader has applied every id that it has issued, so the client should look for another. */
  private static PomeloException newUnappliedException(String description) {
    return new PomeloException(ErrorCode.NOT_LEADER, "the replica has not applied " + description);
  }
}
