package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The attempts of one idempotent request to a leader. */
final class RetryingRequest<T> implements Callback<T> {
  private final ClientRuntime runtime;
  private final LeaderChannel leader;
  private final Call<T> call;
  private final Callback<T> callback;
  private final long deadlineNanos;
  private Predicate<RequestException> isGroupRemoved = failure -> false;
  private @Nullable String lastRefusal;
  private int failureCount;
  private boolean outcomeUnknown;
  private String lastFailure = "no response";

  RetryingRequest(
      ClientRuntime runtime,
      LeaderChannel leader,
      Call<T> call,
      Duration timeout,
      Callback<T> callback) {
    this.runtime = runtime;
    this.leader = leader;
    this.call = call;
    this.callback = callback;
    deadlineNanos = runtime.getClock().getMonotonicNanos() + timeout.toNanos();
  }

  /**
   * Makes the request fail with GROUP_NOT_FOUND, instead of a retry, once {@code condition} holds
   * for a failure.
   */
  void setRemovalCondition(Predicate<RequestException> condition) {
    isGroupRemoved = condition;
  }

  void sendAttempt() {
    leader.sendRequest(call, getRemainingTime(), this);
  }

  @Override
  public void onResponse(T response) {
    callback.onResponse(response);
  }

  @Override
  public void onFailure(RequestException failure) {
    outcomeUnknown |= failure.isOutcomeUnknown();
    // A node that holds a request before it refuses it is cut short in the last attempt.
    lastFailure =
        failure.getErrorCode() == ErrorCode.TIMEOUT && lastRefusal != null
            ? failure.getMessage() + ", after: " + lastRefusal
            : failure.getMessage();
    lastRefusal = failure.getErrorCode() == ErrorCode.OVERLOADED ? failure.getMessage() : null;
    Duration delay = failure.getRetryDelay(failureCount++, runtime.getRandom());
    if (!failure.isRetryable()) {
      callback.onFailure(
          new RequestException(failure.getErrorCode(), failure.getMessage(), outcomeUnknown));
    } else if (isGroupRemoved.test(failure)) {
      callback.onFailure(
          new RequestException(ErrorCode.GROUP_NOT_FOUND, "the group was removed", outcomeUnknown));
    } else if (delay.compareTo(getRemainingTime()) < 0) {
      leader.scheduleRetry(delay, getRemainingTime().minus(delay), this::sendAttempt);
    } else {
      callback.onFailure(createTimeoutException(outcomeUnknown));
    }
  }

  RequestException createTimeoutException(boolean mayTakeEffect) {
    return new RequestException(
        ErrorCode.TIMEOUT,
        call.type()
            + " timed out"
            + (mayTakeEffect ? " and may have taken effect: " : ": ")
            + lastFailure,
        mayTakeEffect);
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(deadlineNanos - runtime.getClock().getMonotonicNanos());
  }
}
