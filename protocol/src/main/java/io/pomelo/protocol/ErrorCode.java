package io.pomelo.protocol;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The outcome of a request, or of one item in it. The numbers are part of the wire format. */
public enum ErrorCode {
  NONE(0),

  /** The bytes do not follow the wire format. */
  MALFORMED_FRAME(1),
  UNSUPPORTED_VERSION(2),
  UNSUPPORTED_REQUEST(3),
  /** The request is well formed, but a value in it is not allowed. */
  INVALID_ARGUMENT(4),
  /** A value exceeds one of the {@link Limits}. */
  LIMIT_EXCEEDED(5),
  /** Stored data failed its checksum or could not be read; another replica may have it. */
  STORAGE_FAILURE(6),
  /** No response arrived in time, or the broker could not verify its result in time. */
  TIMEOUT(7),
  /** Raised by a client: the connection could not be opened, or closed before the response. */
  CONNECTION_FAILED(8),
  /** The connection lacks TLS or a valid credential. */
  UNAUTHENTICATED(10),
  /** The credential lacks a permission that the request, or the item, needs. */
  PERMISSION_DENIED(11),

  /** The node does not lead its group and stored nothing. */
  NOT_LEADER(20),
  /** The node appended the request, then lost leadership. The request may still commit. */
  LEADERSHIP_LOST(21),
  /** The node stored nothing; retry after a backoff. */
  OVERLOADED(22),
  /** The node stored nothing, because its disk or its disk budget is nearly full. */
  DISK_FULL(23),
  /** The node has not yet received the metadata version that the request needs. */
  METADATA_STALE(24),
  NOT_BOOTSTRAPPED(25),
  /** The node belongs to another cluster, or its data directory is not the expected one. */
  CLUSTER_MISMATCH(26),
  /** The replica lags or has lost contact with its leader; use another one. */
  REPLICA_UNAVAILABLE(27),

  TOPIC_NOT_FOUND(40),
  TOPIC_EXISTS(41),
  /** The queue has successors. Load the metadata, and send the message to one of them. */
  QUEUE_SEALED(42),
  /** The broker group has been removed, or has never existed. */
  GROUP_NOT_FOUND(43),

  SESSION_EXPIRED(60),
  /** The request's epoch is not the session's current epoch. */
  SESSION_FENCED(61),
  /** The batch is not the next of its session, and was not stored. */
  OUT_OF_ORDER_SEQUENCE(62),
  /** An earlier in-flight message with the same topic and key was rejected. */
  PREDECESSOR_REJECTED(63),
  /** Too many messages with this topic and key wait behind an open transaction. */
  KEY_BACKLOG_FULL(64),
  /** The topic's unacknowledged messages exceed its backlog quota. */
  BACKLOG_QUOTA_EXCEEDED(65),
  /** Another attempt of the send call has stored the message. Only PRODUCE_ATTEMPTS gets this. */
  ALREADY_STORED(66),
  /** Its client may have given up the attempt. The refusal affects no other send of its key. */
  ATTEMPT_OVERTAKEN(133),
  /** A recall or a rollback has ended the attempt, so it must not be acknowledged. */
  ATTEMPT_WITHDRAWN(134),

  /** The transaction already has the opposite decision. */
  TRANSACTION_CONFLICT(80),
  TRANSACTION_NOT_FOUND(81),

  TIMER_ALREADY_FIRED(100),
  TIMER_NOT_FOUND(101),

  /** The consumer is not a member of its group, and must join again. */
  UNKNOWN_MEMBER(120),
  /** The assignment epoch is not the queue's current epoch. */
  STALE_EPOCH(121),
  /** The subscription differs from that of the group's other members. */
  SUBSCRIPTION_CONFLICT(122),
  STREAM_NOT_FOUND(123),
  SUBSCRIPTION_NOT_FOUND(124),

  /** No half, waiting, scheduled or visible message has the id. */
  MESSAGE_NOT_FOUND(180);

  private static final Map<Integer, ErrorCode> BY_CODE =
      Arrays.stream(values()).collect(Collectors.toMap(ErrorCode::getCode, Function.identity()));

  private final int code;

  ErrorCode(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }

  /**
   * Returns whether a record's rejection with this code lets the later sends of its key continue.
   */
  public boolean concernsOnlyItsAttempt() {
    return this == ATTEMPT_OVERTAKEN || this == ATTEMPT_WITHDRAWN;
  }

  /** Returns the constant with the wire number {@code code}. */
  public static ErrorCode fromCode(int code) {
    ErrorCode errorCode = code == 0 ? NONE : BY_CODE.get(code);
    if (errorCode == null) {
      throw Wire.newMalformedException("unknown error code " + code);
    }
    return errorCode;
  }
}
