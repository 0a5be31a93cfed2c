package io.pomelo.connector.producer;

import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.PomeloException;

/**
 * What a failed attempt shows about its send call. A client reports only the failure of its last
 * attempt, and no request shows that it is the first. So a call is refused only for a reason that
 * has applied to all its attempts.
 */
public enum SendOutcome {
  /** No attempt of the call is stored. */
  REFUSED,
  /** This attempt is not stored, but an earlier one may be. */
  ATTEMPT_REFUSED,
  /** This attempt may be stored. */
  UNKNOWN;

  /** Precedes the cause in the error message of {@link #ATTEMPT_REFUSED}. */
  public static final String EARLIER_ATTEMPT_WARNING =
      "an earlier attempt may be stored, but this one was refused: ";

  /**
   * The exceptions of a connector's own protocol count as {@link #REFUSED}, so it must select their
   * codes likewise.
   */
  public static SendOutcome classifyFailure(Throwable failure) {
    return switch (Failures.unwrapFailure(failure)) {
      case RefusalException e ->
          e.getReason() == RefusalException.Reason.UNAVAILABLE ? ATTEMPT_REFUSED : REFUSED;
      case PomeloException e when Failures.isOutcomeUnknown(e) -> UNKNOWN;
      case PomeloException e ->
          switch (e.getErrorCode()) {
            case UNAUTHENTICATED,
                PERMISSION_DENIED,
                TOPIC_NOT_FOUND,
                INVALID_ARGUMENT,
                LIMIT_EXCEEDED,
                MALFORMED_FRAME,
                CLUSTER_MISMATCH ->
                REFUSED;
            default -> ATTEMPT_REFUSED;
          };
      default -> REFUSED;
    };
  }
}
