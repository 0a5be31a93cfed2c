package io.pomelo.rocketmq.producer;

import io.pomelo.client.SendRefusedException;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.request.Failures;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.producer.SendAttempt.Timing;
import io.pomelo.rocketmq.cluster.HostMonitor;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a client still waits for an attempt that its later sends have overtaken. The
 * request does not show that, but a client closes the connection when a synchronous attempt times
 * out. An attempt whose client answers a probe is therefore a concurrent call, and is stored.
 */
final class AttemptVerifier {
  /** A refusal drains the shared producer session, so concurrent calls must not repeat it. */
  private static final long SCOPE_SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** An overtaken attempt also fails other calls of its key, which are reported within this. */
  private static final long SUCCESSOR_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class ClientState {
    long scopeSuspendedUntilNanos;

    /** The client has answered a probe after an attempt that seemed older than any timeout. */
    boolean hasEarlierClock;

    ClientState(long nowNanos) {
      scopeSuspendedUntilNanos = nowNanos;
    }
  }

  private final ClientRuntime runtime;
  private final Map<RemotingConnection, ClientState> statesByConnection = new HashMap<>();
  private long successorWindowEndNanos;

  AttemptVerifier(ClientRuntime runtime) {
    this.runtime = runtime;
    successorWindowEndNanos = getNowNanos();
  }

  /** Runs {@code store}, and repeats it if a refusal has concerned only the attempt's position. */
  <T> CompletableFuture<T> storeAttempt(
      RemotingConnection connection,
      SendDeadline deadline,
      Function<SendDeadline, CompletableFuture<T>> store) {
    Timing timing = deadline.attempt().timing();
    if (timing == null) {
      return store.apply(deadline);
    }
    ClientState state = statesByConnection.get(connection);
    if (state != null && hasOrderScope(timing) && isInFuture(state.scopeSuspendedUntilNanos)) {
      return storeAttempt(connection, replaceTiming(deadline, removeOrderScope(timing)), store);
    }
    // An asynchronous attempt times out without a close, so it must have followed the probe.
    boolean followsProbe = state != null && state.hasEarlierClock;
    return store
        .apply(deadline)
        .exceptionallyCompose(
            failure ->
                selectRetry(connection, deadline, timing, followsProbe, failure)
                    .thenCompose(
                        retry ->
                            retry == null
                                ? CompletableFuture.failedFuture(failure)
                                : storeAttempt(connection, retry, store)));
  }

  /** Returns whether the client answers before {@code deadline}. The future never fails. */
  CompletableFuture<Boolean> probeClient(RemotingConnection connection, SendDeadline deadline) {
    if (!connection.isOpen() || !isInFuture(deadline.nanos())) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> answer = HostMonitor.probeConnection(connection);
    runtime.schedule(
        Duration.ofNanos(Math.max(0, deadline.nanos() - getNowNanos())),
        () -> answer.complete(false));
    return answer;
  }

  /** Completes with null if {@code failure} is final. */
  private CompletableFuture<@Nullable SendDeadline> selectRetry(
      RemotingConnection connection,
      SendDeadline deadline,
      Timing timing,
      boolean followsProbe,
      Throwable failure) {
    ErrorCode errorCode =
        Failures.unwrapFailure(failure) instanceof SendRefusedException refusal
            ? refusal.getErrorCode()
            : ErrorCode.NONE;
    if (errorCode == ErrorCode.PREDECESSOR_REJECTED && isInFuture(successorWindowEndNanos)) {
      return probeClient(connection, deadline).thenApply(isWaiting -> isWaiting ? deadline : null);
    }
    if (errorCode != ErrorCode.TIMEOUT || !isInFuture(deadline.nanos())) {
      return CompletableFuture.completedFuture(null);
    }
    successorWindowEndNanos = getNowNanos() + SUCCESSOR_WINDOW_NANOS;
    return probeClient(connection, deadline)
        .thenApply(
            isWaiting -> {
              if (!isWaiting) {
                return null;
              }
              ClientState state = getClientState(connection);
              if (hasOrderScope(timing)) {
                state.scopeSuspendedUntilNanos = getNowNanos() + SCOPE_SUSPENSION_NANOS;
                return replaceTiming(deadline, removeOrderScope(timing));
              }
              state.hasEarlierClock = true;
              return followsProbe ? replaceTiming(deadline, null) : null;
            });
  }

  private ClientState getClientState(RemotingConnection connection) {
    ClientState state = statesByConnection.get(connection);
    if (state == null) {
      state = new ClientState(getNowNanos());
      statesByConnection.put(connection, state);
      connection.addCloseListener(() -> statesByConnection.remove(connection));
    }
    return state;
  }

  private static boolean hasOrderScope(Timing timing) {
    return timing.orderScopeId() != Timing.NO_ORDER_SCOPE;
  }

  private static Timing removeOrderScope(Timing timing) {
    return new Timing(
        timing.clientId(), timing.connectionId(), timing.requestId(), timing.timeoutMs());
  }

  private static SendDeadline replaceTiming(SendDeadline deadline, @Nullable Timing timing) {
    SendAttempt attempt = deadline.attempt();
    return deadline.withAttempt(new SendAttempt(attempt.callId(), attempt.bornAtMs(), timing));
  }

  private boolean isInFuture(long timeNanos) {
    return timeNanos - getNowNanos() > 0;
  }

  private long getNowNanos() {
    return runtime.getClock().getMonotonicNanos();
  }
}
