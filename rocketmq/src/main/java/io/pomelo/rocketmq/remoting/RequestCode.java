package io.pomelo.rocketmq.remoting;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The requests that the adapter serves, under RocketMQ's names: what each does, and which header
 * fields name its topic and group. Requests 34, 41, 42, 46, 200 and 400 name them in their body
 * instead.
 */
public enum RequestCode {
  GET_ROUTEINFO_BY_TOPIC(105, Action.DESCRIBE, "topic", ""),
  GET_BROKER_CLUSTER_INFO(106, Action.DESCRIBE, "", ""),
  GET_BROKER_RUNTIME_INFO(28, Action.DESCRIBE, "", ""),
  HEART_BEAT(34, Action.REGISTER, "", ""),
  UNREGISTER_CLIENT(35, Action.REGISTER, "", ""),
  CHECK_CLIENT_CONFIG(46, Action.REGISTER, "", ""),

  SEND_MESSAGE(10, Action.PRODUCE, "topic", "producerGroup"),
  SEND_MESSAGE_V2(310, Action.PRODUCE, "b", "a"),
  SEND_BATCH_MESSAGE(320, Action.PRODUCE, "b", "a"),
  RECALL_MESSAGE(370, Action.PRODUCE, "topic", "producerGroup"),
  END_TRANSACTION(37, Action.PRODUCE, "", "producerGroup"),

  PULL_MESSAGE(11, Action.CONSUME, "topic", "consumerGroup"),
  LITE_PULL_MESSAGE(361, Action.CONSUME, "topic", "consumerGroup"),
  QUERY_CONSUMER_OFFSET(14, Action.CONSUME, "topic", "consumerGroup"),
  UPDATE_CONSUMER_OFFSET(15, Action.CONSUME, "topic", "consumerGroup"),
  CONSUMER_SEND_MSG_BACK(36, Action.CONSUME, "", "group"),
  GET_CONSUMER_LIST_BY_GROUP(38, Action.CONSUME, "", "consumerGroup"),
  QUERY_ASSIGNMENT(400, Action.CONSUME, "", ""),
  LOCK_BATCH_MQ(41, Action.CONSUME, "", ""),
  UNLOCK_BATCH_MQ(42, Action.CONSUME, "", ""),
  QUERY_MESSAGE(12, Action.CONSUME, "topic", ""),
  VIEW_MESSAGE_BY_ID(33, Action.CONSUME, "", ""),

  SEARCH_OFFSET_BY_TIMESTAMP(29, Action.DESCRIBE, "topic", ""),
  GET_MAX_OFFSET(30, Action.DESCRIBE, "topic", ""),
  GET_MIN_OFFSET(31, Action.DESCRIBE, "topic", ""),
  GET_EARLIEST_MSG_STORETIME(32, Action.DESCRIBE, "topic", ""),
  GET_ALL_TOPIC_LIST_FROM_NAMESERVER(206, Action.DESCRIBE, "", ""),
  GET_TOPICS_BY_CLUSTER(224, Action.DESCRIBE, "", ""),
  GET_ALL_TOPIC_CONFIG(21, Action.DESCRIBE, "", ""),
  GET_TOPIC_CONFIG(351, Action.DESCRIBE, "topic", ""),
  GET_TOPIC_STATS_INFO(202, Action.DESCRIBE, "topic", ""),
  QUERY_TOPIC_CONSUME_BY_WHO(300, Action.DESCRIBE, "topic", ""),
  QUERY_TOPICS_BY_CONSUMER(343, Action.DESCRIBE, "", "group"),
  GET_ALL_SUBSCRIPTIONGROUP_CONFIG(201, Action.DESCRIBE, "", ""),
  GET_CONSUME_STATS(208, Action.DESCRIBE, "topic", "consumerGroup"),
  GET_CONSUMER_CONNECTION_LIST(203, Action.DESCRIBE, "", "consumerGroup"),
  GET_PRODUCER_CONNECTION_LIST(204, Action.DESCRIBE, "", "producerGroup"),

  UPDATE_AND_CREATE_TOPIC(17, Action.ADMINISTER, "topic", ""),
  PUT_KV_CONFIG(100, Action.ADMINISTER, "key", ""),
  DELETE_KV_CONFIG(102, Action.ADMINISTER, "key", ""),
  DELETE_TOPIC_IN_BROKER(215, Action.ADMINISTER, "topic", ""),
  DELETE_TOPIC_IN_NAMESRV(216, Action.ADMINISTER, "topic", ""),
  UPDATE_AND_CREATE_SUBSCRIPTIONGROUP(200, Action.ADMINISTER, "", ""),
  DELETE_SUBSCRIPTIONGROUP(207, Action.ADMINISTER, "", "groupName"),
  INVOKE_BROKER_TO_RESET_OFFSET(222, Action.ADMINISTER, "topic", "group"),
  GET_CONSUMER_RUNNING_INFO(307, Action.ADMINISTER, "", "consumerGroup");

  /** The kind of access that a request is. */
  public enum Action {
    DESCRIBE,
    REGISTER,
    PRODUCE,
    CONSUME,
    ADMINISTER
  }

  private static final Map<Integer, RequestCode> BY_CODE =
      Arrays.stream(values()).collect(Collectors.toMap(RequestCode::getCode, Function.identity()));

  private final int code;
  private final Action action;
  private final String topicField;
  private final String groupField;

  RequestCode(int code, Action action, String topicField, String groupField) {
    this.code = code;
    this.action = action;
    this.topicField = topicField;
    this.groupField = groupField;
  }

  static RequestCode fromCode(int code) {
    RequestCode requestCode = BY_CODE.get(code);
    if (requestCode == null) {
      throw new RemotingException(
          ResponseCode.REQUEST_CODE_NOT_SUPPORTED, "request code not supported: " + code);
    }
    return requestCode;
  }

  public int getCode() {
    return code;
  }

  public Action getAction() {
    return action;
  }

  /**
   * Sends have quotas of their own, deliveries have none, and refusing the others here would take a
   * consumer's queues.
   */
  boolean countsTowardRequestQuota() {
    return switch (this) {
      case SEND_MESSAGE,
          SEND_MESSAGE_V2,
          SEND_BATCH_MESSAGE,
          PULL_MESSAGE,
          LITE_PULL_MESSAGE,
          HEART_BEAT,
          LOCK_BATCH_MQ,
          QUERY_CONSUMER_OFFSET ->
          false;
      default -> true;
    };
  }

  String getTopicField() {
    return topicField;
  }

  String getGroupField() {
    return groupField;
  }

  static boolean isSend(int code) {
    return code == SEND_MESSAGE.code
        || code == SEND_MESSAGE_V2.code
        || code == SEND_BATCH_MESSAGE.code;
  }

  static boolean isPull(int code) {
    return code == PULL_MESSAGE.code || code == LITE_PULL_MESSAGE.code;
  }
}
