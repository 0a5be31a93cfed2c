package io.pomelo.grpc.transport;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Status;
import io.pomelo.connector.producer.SendOutcome;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the statuses of responses. */
public final class Statuses {
  public static final Status OK = createStatus(Code.OK, "OK");

  private static final Logger LOGGER = LoggerFactory.getLogger(Statuses.class);

  /** A message may quote a client's value, which can be as long as a request. */
  private static final int MAX_MESSAGE_LENGTH = 1024;

  private Statuses() {}

  public static Status createStatus(Code code, @Nullable String message) {
    String text = String.valueOf(message);
    return Status.newBuilder()
        .setCode(code)
        .setMessage(text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH)))
        .build();
  }

  /**
   * Returns the status of a response with several entries. It is never MULTIPLE_RESULTS, which
   * clients take for success.
   */
  public static Status findFirstFailure(Stream<Status> statuses) {
    return statuses.filter(status -> status.getCode() != Code.OK).findFirst().orElse(OK);
  }

  public static Status convertFailure(Throwable failure) {
    return switch (Failures.unwrapFailure(failure)) {
      case CallException e -> createStatus(e.getCode(), e.getMessage());
      case PomeloException e -> createStatus(selectCode(e), e.getMessage());
      case RefusalException e -> createStatus(Code.BAD_REQUEST, e.getMessage());
      case Throwable e -> {
        LOGGER.error("A gRPC call failed unexpectedly", e);
        yield createStatus(Code.INTERNAL_SERVER_ERROR, e.toString());
      }
    };
  }

  /**
   * Never claims that a send is not stored if an earlier attempt can be; see {@link SendOutcome}.
   * TOO_MANY_REQUESTS stays, since it makes clients back off.
   */
  public static Status convertSendFailure(Throwable failure) {
    Status status = convertFailure(failure);
    boolean isThrottled = status.getCode() == Code.TOO_MANY_REQUESTS;
    return isThrottled || SendOutcome.classifyFailure(failure) == SendOutcome.ATTEMPT_REFUSED
        ? createStatus(
            isThrottled ? Code.TOO_MANY_REQUESTS : Code.PROXY_TIMEOUT,
            SendOutcome.EARLIER_ATTEMPT_WARNING + status.getMessage())
        : status;
  }

  /** Returns whether {@code failure} is a timeout of one of the node's requests to the cluster. */
  public static boolean isTimeout(Throwable failure) {
    return Failures.unwrapFailure(failure) instanceof PomeloException e
        && (e.getErrorCode() == ErrorCode.TIMEOUT || Failures.isOutcomeUnknown(e));
  }

  private static Code selectCode(PomeloException failure) {
    if (Failures.isOutcomeUnknown(failure)) {
      return Code.PROXY_TIMEOUT;
    }
    return switch (failure.getErrorCode()) {
      case UNAUTHENTICATED -> Code.UNAUTHORIZED;
      case PERMISSION_DENIED -> Code.FORBIDDEN;
      case TOPIC_NOT_FOUND -> Code.TOPIC_NOT_FOUND;
      case OVERLOADED -> Code.TOO_MANY_REQUESTS;
      case TRANSACTION_NOT_FOUND -> Code.INVALID_TRANSACTION_ID;
      case TIMER_NOT_FOUND -> Code.NOT_FOUND;
      case INVALID_ARGUMENT,
          LIMIT_EXCEEDED,
          CLUSTER_MISMATCH,
          SUBSCRIPTION_CONFLICT,
          TRANSACTION_CONFLICT ->
          Code.BAD_REQUEST;
      default -> Code.HA_NOT_AVAILABLE;
    };
  }
}
