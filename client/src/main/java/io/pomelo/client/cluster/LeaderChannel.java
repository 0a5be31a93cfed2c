package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of one Raft group.
 *
 * <p>It follows redirects. When there is none to follow, or the presumed leader stops answering, it
 * {@linkplain LeaderSearch asks all replicas for their role} and switches to one that says it
 * leads. A slow leader is thus never abandoned by a timeout, and a paused one is left as soon as it
 * has a successor.
 */
public final class LeaderChannel {
  private static final int UNKNOWN_LEADER = ErrorResponse.NO_LEADER;
  private static final long SILENCE_BEFORE_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * The pause after a slow leader has answered, so that thousands of clients do not overload it.
   */
  private static final int ROUND_TRIPS_PER_PROBE = 4;

  private static final long MAX_PROBE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Retries that wait for a leader also run this often, so that they notice their timeouts. */
  private static final Duration MAX_LEADER_WAIT = Duration.ofMillis(500);

  private final ClientRuntime runtime;
  private final ConnectionPool connections;
  private final RaftGroup group;
  private final LeaderSearch search;

  /** In order of transmission. The first one has not ended, but later ones may have. */
  private final Queue<Attempt<?>> attempts = new ArrayDeque<>();

  private final Queue<Runnable> deferredRequests = new ArrayDeque<>(0);
  private final Set<WaitingRetry> waitingRetries = new LinkedHashSet<>();
  private final Queue<Callback<Integer>> leaderWaiters = new ArrayDeque<>(0);
  private final PeriodicTask silenceCheck;
  private int leaderId;
  private boolean isBatchExpected;
  private long lastProgressNanos;

  LeaderChannel(
      ClientRuntime runtime,
      ConnectionPool connections,
      MetadataCache metadataCache,
      RaftGroup group) {
    this.runtime = runtime;
    this.connections = connections;
    this.group = group;
    silenceCheck = new PeriodicTask(runtime, LeaderSearch.PROBE_INTERVAL, this::checkSilence);
    search =
        new LeaderSearch(
            runtime,
            connections,
            metadataCache,
            group,
            silenceCheck::getLagAllowanceNanos,
            new SearchListener());
    leaderId =
        group.listNodeIds(metadataCache.getMetadata()).stream()
            .max(Comparator.comparing(connections::isConnected))
            .orElse(UNKNOWN_LEADER);
    connections.addListener(
        new NodeListener() {
          @Override
          public void onDisconnected(int nodeId) {
            if (nodeId == leaderId) {
              leaderId = UNKNOWN_LEADER;
            }
          }

          // Producer sessions and check credits belong to the leader's connection.
          @Override
          public int getRetainedNodeId() {
            return leaderId;
          }
        });
  }

  /** Returns the node that the next request goes to, or -1 while the leader is unknown. */
  public int getLeaderId() {
    return leaderId;
  }

  /** Returns whether the leader is unknown, or owes a response and has not answered a probe. */
  public boolean isSilent() {
    return leaderId == UNKNOWN_LEADER
        || (!attempts.isEmpty()
            && runtime.getClock().getMonotonicNanos() - lastProgressNanos
                > 2 * SILENCE_BEFORE_PROBE_NANOS);
  }

  /**
   * Sends {@code call} once. While the leader is unknown, it fails with NOT_LEADER without being
   * sent, and drives the search: retry with {@link #scheduleRetry}.
   */
  public <T> void sendRequest(Call<T> call, Duration timeout, Callback<T> callback) {
    if (leaderId == UNKNOWN_LEADER) {
      search.probeReplicas();
      runtime.execute(() -> callback.onFailure(search.getFailure()));
      return;
    }
    long nowNanos = runtime.getClock().getMonotonicNanos();
    if (attempts.isEmpty()) {
      lastProgressNanos = nowNanos;
    }
    Attempt<T> attempt = new Attempt<>(leaderId, callback);
    attempts.add(attempt);
    silenceCheck.ensureScheduledBy(lastProgressNanos + SILENCE_BEFORE_PROBE_NANOS, nowNanos);
    connections.sendRequest(leaderId, call, timeout, attempt);
    releaseDeferredRequests();
  }

  /**
   * Records whether a producer has a batch in flight, and collects sends for the next. It must call
   * this again at that batch's response.
   */
  public void setBatchExpected(boolean isExpected) {
    isBatchExpected = isExpected;
  }

  /**
   * Runs {@code task}, which sends a small request. While a producer's batch is expected, it waits
   * for the next request, so that both share a packet and so do their responses.
   */
  void runWithNextRequest(Runnable task) {
    if (isBatchExpected && !attempts.isEmpty()) {
      deferredRequests.add(task);
    } else {
      runtime.execute(task);
    }
  }

  private void releaseDeferredRequests() {
    while (!deferredRequests.isEmpty()) {
      deferredRequests.remove().run();
    }
  }

  /** Reports the id of the leader once it has answered a probe. */
  void findLeader(Duration timeout, Callback<Integer> callback) {
    leaderWaiters.add(callback);
    search.probeReplicas();
    silenceCheck.ensureScheduled();
    runtime.schedule(
        timeout,
        () -> {
          if (leaderWaiters.remove(callback)) {
            callback.onFailure(search.getFailure());
          }
        });
  }

  /** Repeats an idempotent {@code call} until it succeeds, fails permanently or times out. */
  public <T> void sendWithRetries(Call<T> call, Duration timeout, Callback<T> callback) {
    new RetryingRequest<>(runtime, this, call, timeout, callback).sendAttempt();
  }

  /** Like {@link #sendWithRetries}, but fails with GROUP_NOT_FOUND once {@code isGroupRemoved}. */
  public <T> void sendUntilRemoved(
      Call<T> call, Duration timeout, BooleanSupplier isGroupRemoved, Callback<T> callback) {
    RetryingRequest<T> request = new RetryingRequest<>(runtime, this, call, timeout, callback);
    request.setRemovalCondition(failure -> isGroupRemoved.getAsBoolean());
    request.sendAttempt();
  }

  /**
   * Runs {@code retry} after {@code delay}. If the leader is unknown then, it also waits until one
   * is found, for at most {@code maxWait}.
   */
  public void scheduleRetry(Duration delay, Duration maxWait, Runnable retry) {
    if (leaderId == UNKNOWN_LEADER) {
      search.probeReplicas();
    }
    runtime.schedule(delay, () -> runWhenLeaderIsKnown(maxWait, retry));
  }

  private void runWhenLeaderIsKnown(Duration maxWait, Runnable retry) {
    if (leaderId != UNKNOWN_LEADER || search.getAuthenticationFailure() != null) {
      retry.run();
      return;
    }
    WaitingRetry waitingRetry = new WaitingRetry(retry);
    waitingRetries.add(waitingRetry);
    runtime.schedule(Collections.min(List.of(maxWait, MAX_LEADER_WAIT)), waitingRetry::runOnce);
    silenceCheck.ensureScheduled();
  }

  private boolean checkSilence() {
    boolean hasWaiters = !waitingRetries.isEmpty() || !leaderWaiters.isEmpty();
    if (attempts.isEmpty() && !hasWaiters) {
      return false;
    }
    releaseDeferredRequests();
    long nowNanos = runtime.getClock().getMonotonicNanos();
    long probeNanos = lastProgressNanos + SILENCE_BEFORE_PROBE_NANOS;
    if (hasWaiters || nowNanos - probeNanos >= silenceCheck.getLagAllowanceNanos()) {
      search.probeReplicas();
    }
    silenceCheck.ensureScheduledBy(hasWaiters ? nowNanos : probeNanos, nowNanos);
    return false;
  }

  private void runWaitingRetries() {
    List.copyOf(waitingRetries).forEach(WaitingRetry::runOnce);
  }

  private final class WaitingRetry {
    private final Runnable task;

    WaitingRetry(Runnable task) {
      this.task = task;
    }

    void runOnce() {
      if (waitingRetries.remove(this)) {
        task.run();
      }
    }
  }

  private final class SearchListener implements LeaderSearch.Listener {
    @Override
    public void onLeaderFound(int nodeId, long roundTripNanos) {
      if (nodeId == leaderId) {
        // The leader is slow, not gone.
        lastProgressNanos =
            runtime.getClock().getMonotonicNanos()
                + Math.min(ROUND_TRIPS_PER_PROBE * roundTripNanos, MAX_PROBE_PAUSE_NANOS);
      }
      leaderId = nodeId;
      for (Attempt<?> attempt : List.copyOf(attempts)) {
        if (attempt.nodeId != nodeId) {
          attempt.onFailure(
              new RequestException(
                  ErrorCode.LEADERSHIP_LOST,
                  "node "
                      + attempt.nodeId
                      + " did not answer, and node "
                      + nodeId
                      + " now leads "
                      + group,
                  true));
        }
      }
      while (!leaderWaiters.isEmpty()) {
        leaderWaiters.remove().onResponse(nodeId);
      }
      runWaitingRetries();
    }

    @Override
    public void onAuthenticationFailed() {
      runWaitingRetries();
    }
  }

  /** One transmission. Its outcome is ignored once a leader change has failed it. */
  private final class Attempt<T> implements Callback<T> {
    private final int nodeId;

    /** Null once the attempt has ended. */
    private @Nullable Callback<T> callback;

    Attempt(int nodeId, Callback<T> callback) {
      this.nodeId = nodeId;
      this.callback = callback;
    }

    @Override
    public void onResponse(T response) {
      Callback<T> receiver = takeCallback();
      if (receiver != null) {
        lastProgressNanos = runtime.getClock().getMonotonicNanos();
        receiver.onResponse(response);
        if (!isBatchExpected || attempts.isEmpty()) {
          releaseDeferredRequests();
        }
      }
    }

    @Override
    public void onFailure(RequestException failure) {
      Callback<T> receiver = takeCallback();
      if (receiver == null) {
        return;
      }
      if (nodeId == leaderId) {
        switch (failure.getErrorCode()) {
          case NOT_LEADER, LEADERSHIP_LOST, NOT_BOOTSTRAPPED, CONNECTION_FAILED ->
              leaderId = failure.getLeaderId();
          case TIMEOUT, REPLICA_UNAVAILABLE -> search.probeReplicas();
          default -> {}
        }
      }
      isBatchExpected = false;
      receiver.onFailure(failure);
      releaseDeferredRequests();
    }

    private @Nullable Callback<T> takeCallback() {
      Callback<T> receiver = callback;
      callback = null;
      while (!attempts.isEmpty() && attempts.element().callback == null) {
        attempts.remove();
      }
      return receiver;
    }
  }
}
