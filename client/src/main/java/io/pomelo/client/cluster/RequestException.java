package io.pomelo.client.cluster;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An error response, or the absence of a response. */
public final class RequestException extends PomeloException {
  private static final long serialVersionUID = 1;

  private final int leaderId;
  private final boolean outcomeUnknown;

  private RequestException(
      ErrorCode errorCode, String message, int leaderId, boolean outcomeUnknown) {
    super(errorCode, message);
    this.leaderId = leaderId;
    this.outcomeUnknown = outcomeUnknown;
  }

  /** Creates a failure that the client detected. */
  public RequestException(ErrorCode errorCode, String message, boolean outcomeUnknown) {
    this(errorCode, message, ErrorResponse.NO_LEADER, outcomeUnknown);
  }

  RequestException(ErrorCode errorCode, ErrorResponse response) {
    this(
        errorCode, response.message(), response.leaderId(), errorCode == ErrorCode.LEADERSHIP_LOST);
  }

  /** Returns whether the request may have taken effect, or may still do so. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }

  /** Returns whether the same request can succeed later or at another node. */
  public boolean isRetryable() {
    return switch (getErrorCode()) {
      case TIMEOUT,
          CONNECTION_FAILED,
          NOT_LEADER,
          LEADERSHIP_LOST,
          OVERLOADED,
          DISK_FULL,
          METADATA_STALE,
          NOT_BOOTSTRAPPED,
          REPLICA_UNAVAILABLE,
          OUT_OF_ORDER_SEQUENCE ->
          true;
      default -> false;
    };
  }

  /**
   * Returns the randomized backoff after {@code failureCount} consecutive failures. It stays short
   * while there is no leader, because those attempts never leave the client.
   */
  public Duration getRetryDelay(int failureCount, RandomGenerator random) {
    long maxDelayMs =
        switch (getErrorCode()) {
          case NOT_LEADER, LEADERSHIP_LOST, CONNECTION_FAILED -> 20;
          default -> 250;
        };
    long delayNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.min(maxDelayMs, 1L << Math.min(failureCount, 16)));
    return Duration.ofNanos(random.nextLong(delayNanos / 2, delayNanos));
  }

  /** Returns whether the credential was refused, which no retry changes. */
  public boolean isDenial() {
    return getErrorCode() == ErrorCode.UNAUTHENTICATED
        || getErrorCode() == ErrorCode.PERMISSION_DENIED;
  }

  int getLeaderId() {
    return leaderId;
  }
}
