package io.pomelo.connector.request;

import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Classifies the failures of requests to the cluster. */
public final class Failures {
  private Failures() {}

  /** Returns the cause that a future's dependent stage has wrapped. */
  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  public static boolean hasErrorCode(Throwable failure, ErrorCode errorCode) {
    return unwrapFailure(failure) instanceof PomeloException e && e.getErrorCode() == errorCode;
  }

  /** Returns whether the failed request may have taken effect. */
  public static boolean isOutcomeUnknown(PomeloException failure) {
    return failure instanceof SendOutcomeUnknownException
        || (failure instanceof RequestException e && e.isOutcomeUnknown());
  }
}
