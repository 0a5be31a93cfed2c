package io.pomelo.protocol.frame;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The kind of a frame. A response has the type of its request. */
public enum FrameType {
  GET_NODE_STATUS(1, Target.NODE),
  BOOTSTRAP(2, Target.NODE),
  TRANSFER_LEADERSHIP(3, Target.NODE),
  GET_NODE_HEALTH(4, Target.NODE),
  STOP_NODE(146, Target.NODE),
  LIST_PREVIOUS_LOGINS(217, Target.NODE),
  RELAY(123, Target.NODE),
  EXCHANGE_COMMIT(144, Target.NODE),
  DESCRIBE_LOG(230, Target.NODE),
  READ_LOG(231, Target.NODE),
  DESCRIBE_CHECKPOINT(232, Target.NODE),
  READ_CHECKPOINT(233, Target.NODE),
  FORCE_MEMBERSHIP(234, Target.NODE),
  PAUSE_APPLY(235, Target.NODE),
  RESUME_APPLY(236, Target.NODE),
  REPORT_CLIENT_HOSTS(176, Target.NODE),
  GET_CLIENT_HOSTS(177, Target.NODE),
  LIST_GRPC_PRODUCERS(154, Target.NODE),
  CALL_GRPC_ADAPTER(157, Target.NODE),

  AUTHENTICATE(8, Target.NODE),
  CHANGE_CREDENTIAL(9, Target.CONTROLLER),
  LIST_CREDENTIALS(10, Target.CONTROLLER),

  CREATE_TOPIC(16, Target.CONTROLLER),
  ALTER_TOPIC(17, Target.CONTROLLER),
  DELETE_TOPIC(18, Target.CONTROLLER),
  WATCH_METADATA(19, Target.CONTROLLER),
  UPDATE_NODE(20, Target.CONTROLLER),
  RAISE_QUEUE_COUNT(21, Target.CONTROLLER),
  ADD_GROUP(22, Target.CONTROLLER),
  REBALANCE(23, Target.CONTROLLER),
  SET_GROUP_STATUS(24, Target.CONTROLLER),
  DESCRIBE_GROWTH(25, Target.CONTROLLER),
  SYNCHRONIZE_GROUP(26, Target.CONTROLLER),
  ABANDON_GROUPS(31, Target.CONTROLLER),
  PLAN_REBALANCE(36, Target.CONTROLLER),
  DESCRIBE_OPERATIONS(129, Target.CONTROLLER),
  RESET_SUBSCRIPTION(130, Target.CONTROLLER),
  REPLACE_NODE(132, Target.CONTROLLER),
  MOVE_DEAD_LETTERS(133, Target.CONTROLLER),
  CHANGE_SUBSCRIPTIONS(66, Target.CONTROLLER),
  CONFIRM_SUBSCRIPTIONS(67, Target.CONTROLLER),

  GET_SUBSCRIBERS(27, Target.BROKER),
  DESCRIBE_HANDOVER(28, Target.BROKER),
  COMPLETE_HANDOVERS(29, Target.BROKER),
  REPORT_BUDGET(160, Target.BROKER),
  RESERVE_QUEUES(161, Target.BROKER),
  DESCRIBE_LOAD(37, Target.BROKER),

  GET_METADATA(32, Target.BROKER),
  OPEN_SESSION(33, Target.BROKER),
  CLOSE_SESSION(34, Target.BROKER),
  PRODUCE(35, Target.BROKER),
  READ_CLOCK(193, Target.BROKER),
  PRODUCE_BEFORE(194, Target.BROKER),
  PRODUCE_ATTEMPTS(152, Target.BROKER),
  REPORT_ATTEMPTS(209, Target.BROKER),
  RECALL_ATTEMPTS(210, Target.BROKER),

  DECIDE_TRANSACTIONS(48, Target.BROKER),
  GRANT_CHECK_CREDITS(49, Target.BROKER),
  CHECK_TRANSACTIONS(50, Target.CLIENT),
  LIST_TRANSACTIONS(51, Target.BROKER),

  READ_HISTORY_INDEX(52, Target.BROKER),
  READ_HISTORY_MESSAGES(53, Target.BROKER),
  FIND_HISTORY_OFFSET(54, Target.BROKER),
  LIST_NEEDED_HISTORY(55, Target.BROKER),

  RESOLVE_PULL(56, Target.BROKER),

  CANCEL_TIMERS(64, Target.BROKER),
  COUNT_TIMERS(65, Target.BROKER),

  READ_SHARD(104, Target.BROKER),
  DECIDE_MOVE(105, Target.BROKER),
  CANCEL_MOVED_TIMERS(106, Target.BROKER),
  CANCEL_OWNED_TIMERS(107, Target.BROKER),
  DECIDE_MOVED_TRANSACTIONS(108, Target.BROKER),
  DECIDE_OWNED_TRANSACTIONS(109, Target.BROKER),
  RELAY_CHECKS(110, Target.BROKER),
  REPORT_OWNED_ATTEMPTS(111, Target.BROKER),

  FIND_MESSAGES(72, Target.BROKER),
  LOCATE_MESSAGE(73, Target.BROKER),
  GET_KEY_USAGE(195, Target.BROKER),
  DESCRIBE_EXCLUDED_GROUP(145, Target.BROKER),

  JOIN_GROUP(80, Target.BROKER),
  HEARTBEAT(81, Target.BROKER),
  COMMIT_PROGRESS(82, Target.BROKER),
  LEAVE_GROUP(83, Target.BROKER),
  BEGIN_LEAVE(208, Target.BROKER),
  UPDATE_KEY_LEASES(127, Target.BROKER),
  END_KEY_LEASES(74, Target.BROKER),
  CHECK_ADDRESSEE(128, Target.BROKER),
  ASSIGNMENT_CHANGED(84, Target.CLIENT),
  REPORT_FAILURES(88, Target.BROKER),
  LIST_SUBSCRIPTIONS(89, Target.BROKER),
  LIST_QUEUE_PROGRESS(90, Target.BROKER),
  LIST_MEMBERS(91, Target.BROKER),
  CHANGE_PROGRESS(92, Target.BROKER),
  RUN_PROGRESS_STEP(131, Target.BROKER),
  CHECK_PROGRESS_CHANGE(134, Target.BROKER),
  DELETE_SUBSCRIPTION(93, Target.BROKER),
  SUSPEND_ASSIGNMENTS(124, Target.BROKER),
  RESET_QUEUE(125, Target.BROKER),
  GET_FENCING_TOKEN(126, Target.BROKER),
  GET_SUBSCRIPTION_CHANGES(94, Target.BROKER),
  GET_SUBSCRIPTION_VERSION(68, Target.BROKER),

  OPEN_STREAM(96, Target.BROKER),
  UPDATE_STREAM(97, Target.BROKER),
  CLOSE_STREAM(98, Target.BROKER),
  DELIVER(99, Target.CLIENT),
  FETCH(100, Target.BROKER),
  DESCRIBE_QUEUES(101, Target.BROKER),
  STREAM_CLOSED(102, Target.CLIENT),
  FIND_START_OFFSETS(103, Target.BROKER),

  GET_OFFSETS(120, Target.BROKER),
  COMMIT_OFFSETS(121, Target.BROKER),
  LOCK_QUEUES(122, Target.BROKER),
  EXCHANGE_FILTERS(168, Target.BROKER),
  REPORT_PULL_DELAY(178, Target.BROKER),
  MARK_NEW_CONSUMER(196, Target.BROKER),
  CHECK_NEW_CONSUMER(197, Target.BROKER),
  REPORT_MEMBERS(192, Target.BROKER);

  /** The part of the system that handles a request or push. */
  public enum Target {
    NODE,
    CONTROLLER,
    BROKER,
    CLIENT
  }

  private static final Map<Integer, FrameType> BY_CODE =
      Arrays.stream(values()).collect(Collectors.toMap(FrameType::getCode, Function.identity()));

  private final int code;
  private final Target target;

  FrameType(int code, Target target) {
    this.code = code;
    this.target = target;
  }

  public int getCode() {
    return code;
  }

  public Target getTarget() {
    return target;
  }

  /** Returns the type with the wire number {@code code}, or throws UNSUPPORTED_REQUEST. */
  public static FrameType fromCode(int code) {
    FrameType type = BY_CODE.get(code);
    if (type == null) {
      throw new PomeloException(ErrorCode.UNSUPPORTED_REQUEST, "unknown frame type " + code);
    }
    return type;
  }
}
