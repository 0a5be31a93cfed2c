package io.pomelo.rocketmq.remoting;

/**
 * The response codes in use, under RocketMQ's names. Codes 10 to 12 are absent on purpose: clients
 * return them from a send without throwing, although the message may be lost.
 */
public final class ResponseCode {
  public static final int SUCCESS = 0;
  public static final int SYSTEM_ERROR = 1;
  public static final int REQUEST_CODE_NOT_SUPPORTED = 3;
  public static final int MESSAGE_ILLEGAL = 13;

  /** The request had no effect. No send gets it, since an earlier attempt may be stored. */
  public static final int SERVICE_NOT_AVAILABLE = 14;

  public static final int NO_PERMISSION = 16;
  public static final int TOPIC_NOT_EXIST = 17;
  public static final int PULL_NOT_FOUND = 19;
  public static final int PULL_RETRY_IMMEDIATELY = 20;
  public static final int PULL_OFFSET_MOVED = 21;
  public static final int QUERY_NOT_FOUND = 22;
  public static final int SUBSCRIPTION_PARSE_FAILED = 23;
  public static final int SUBSCRIPTION_NOT_LATEST = 25;
  public static final int SUBSCRIPTION_GROUP_NOT_EXIST = 26;
  public static final int INVALID_PARAMETER = 29;
  public static final int CONSUMER_NOT_ONLINE = 206;
  public static final int ILLEGAL_OPERATION = 604;

  /** The request may have taken effect. RocketMQ has no such code, so no producer retries it. */
  public static final int OUTCOME_UNKNOWN = 7400;

  private ResponseCode() {}
}
