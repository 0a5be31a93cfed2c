package io.pomelo.rocketmq.remoting;

import static io.pomelo.protocol.security.Privilege.ADMIN_GROUP;
import static io.pomelo.protocol.security.Privilege.ADMIN_TOPIC;
import static io.pomelo.protocol.security.Privilege.CONSUME;
import static io.pomelo.protocol.security.Privilege.CONSUMER_GROUP;
import static io.pomelo.protocol.security.Privilege.MONITOR;
import static io.pomelo.protocol.security.Privilege.PRODUCE;
import static io.pomelo.protocol.security.Privilege.PRODUCER_GROUP;

import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import tools.jackson.databind.JsonNode;

/**
 * Checks the topics and groups that a request names. The adapter acts as a node, so no broker
 * checks again. Handlers check what only they learn: the owner of a message, transaction or timer.
 */
final class RemotingAuthorizer {
  private final RemotingRequest request;
  private final Principal principal;

  private RemotingAuthorizer(RemotingRequest request) {
    this.request = request;
    principal = request.getPrincipal();
  }

  /** Throws PERMISSION_DENIED unless the request may proceed. */
  static void authorizeRequest(RemotingRequest request) {
    new RemotingAuthorizer(request).selectCheck().run();
  }

  /** The switch has no default, so a new request code does not compile until it has a rule. */
  private Runnable selectCheck() {
    return switch (request.getCode()) {
      // A heartbeat registers only the groups that its sender may use.
      case GET_ROUTEINFO_BY_TOPIC,
          GET_BROKER_CLUSTER_INFO,
          GET_ALL_TOPIC_LIST_FROM_NAMESERVER,
          GET_TOPICS_BY_CLUSTER,
          GET_ALL_TOPIC_CONFIG,
          GET_TOPIC_CONFIG,
          HEART_BEAT,
          UNREGISTER_CLIENT,
          CHECK_CLIENT_CONFIG ->
          () -> {};
      case SEND_MESSAGE, SEND_MESSAGE_V2, SEND_BATCH_MESSAGE -> this::checkSend;
      case RECALL_MESSAGE -> () -> checkTopic(PRODUCE);
      case END_TRANSACTION -> () -> checkGroup(PRODUCER_GROUP);
      case PULL_MESSAGE, LITE_PULL_MESSAGE, QUERY_CONSUMER_OFFSET, UPDATE_CONSUMER_OFFSET ->
          () -> checkSubscription(CONSUMER_GROUP);
      case CONSUMER_SEND_MSG_BACK, GET_CONSUMER_LIST_BY_GROUP -> () -> checkGroup(CONSUMER_GROUP);
      case LOCK_BATCH_MQ, UNLOCK_BATCH_MQ -> this::checkLocks;
      case QUERY_ASSIGNMENT ->
          () ->
              principal.checkPermission(
                  CONSUMER_GROUP, request.parseBody().path("consumerGroup").asString(""));
      case QUERY_MESSAGE -> () -> checkTopic(CONSUME);
      case VIEW_MESSAGE_BY_ID -> () -> principal.checkAnyPermission(CONSUME);
      case SEARCH_OFFSET_BY_TIMESTAMP,
          GET_MAX_OFFSET,
          GET_MIN_OFFSET,
          GET_EARLIEST_MSG_STORETIME,
          GET_TOPIC_STATS_INFO ->
          () -> checkUnlessMonitor(CONSUME, request.getTopic());
      case QUERY_TOPICS_BY_CONSUMER, GET_CONSUME_STATS, GET_CONSUMER_CONNECTION_LIST ->
          () -> checkUnlessMonitor(CONSUMER_GROUP, request.getGroup());
      case GET_PRODUCER_CONNECTION_LIST ->
          () -> checkUnlessMonitor(PRODUCER_GROUP, request.getGroup());
      case GET_BROKER_RUNTIME_INFO, QUERY_TOPIC_CONSUME_BY_WHO, GET_ALL_SUBSCRIPTIONGROUP_CONFIG ->
          () -> principal.checkPermission(MONITOR);
      case UPDATE_AND_CREATE_TOPIC,
          PUT_KV_CONFIG,
          DELETE_KV_CONFIG,
          DELETE_TOPIC_IN_BROKER,
          DELETE_TOPIC_IN_NAMESRV ->
          () -> checkTopic(ADMIN_TOPIC);
      case UPDATE_AND_CREATE_SUBSCRIPTIONGROUP ->
          () ->
              principal.checkPermission(
                  ADMIN_GROUP, request.parseBody().path("groupName").asString(""));
      case DELETE_SUBSCRIPTIONGROUP, GET_CONSUMER_RUNNING_INFO -> () -> checkGroup(ADMIN_GROUP);
      case INVOKE_BROKER_TO_RESET_OFFSET -> () -> checkSubscription(ADMIN_GROUP);
    };
  }

  private void checkTopic(Privilege privilege) {
    principal.checkPermission(privilege, request.getTopic());
  }

  private void checkGroup(Privilege privilege) {
    principal.checkPermission(privilege, request.getGroup());
  }

  private void checkSubscription(Privilege groupPrivilege) {
    checkGroup(groupPrivilege);
    checkTopic(CONSUME);
  }

  private void checkUnlessMonitor(Privilege privilege, String name) {
    if (!principal.isPermitted(MONITOR)) {
      principal.checkPermission(privilege, name);
    }
  }

  /** A send to a retry topic may create that topic, or go to the group's dead-letter topic. */
  private void checkSend() {
    if (TopicNames.isRetryTopic(request.getTopic())) {
      principal.checkPermission(
          CONSUMER_GROUP, TopicNames.getGroupOfRetryTopic(request.getTopic()));
    } else {
      checkTopic(PRODUCE);
    }
  }

  private void checkLocks() {
    JsonNode body = request.parseBody();
    principal.checkPermission(CONSUMER_GROUP, body.path("consumerGroup").asString(""));
    for (JsonNode queue : body.path("mqSet")) {
      principal.checkPermission(CONSUME, queue.path("topic").asString(""));
    }
  }
}
