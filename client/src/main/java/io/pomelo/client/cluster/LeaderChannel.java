package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.ReplicaSummary;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of one Raft group.
 *
 * <p>It follows redirects. When there is none to follow, or the presumed leader stops answering, it
 * asks all replicas for their role and switches to one that says it leads. A slow leader is thus
 * never abandoned by a timeout, and a paused one is left as soon as it has a successor.
 */
public final class LeaderChannel {
  private static final int UNKNOWN_LEADER = ErrorResponse.NO_LEADER;
  private static final long SILENCE_BEFORE_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(50);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The pause after a slow leader has answered, so that thousands of clients do not overload it.
   */
  private static final int ROUND_TRIPS_PER_PROBE = 4;

  /** After a second without a leader, the group may turn out to have moved or been removed. */
  private static final int PROBES_PER_METADATA_REFRESH = 20;

  private static final Call<NodeStatus> PROBE =
      new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);

  private final ClientRuntime runtime;
  private final ConnectionPool connections;
  private final MetadataCache metadataCache;
  private final RaftGroup group;
  private final Set<Attempt<?>> attempts = new LinkedHashSet<>();
  private final Set<Integer> probedNodeIds = new HashSet<>();
  private final PeriodicTask silenceCheck;
  private int leaderId;
  private long highestLeaderTerm;
  private long lastProgressNanos;
  private long nextProbeNanos;
  private long failedProbeCount;

  /** Set while the replicas refuse the credential, which is then why no leader is found. */
  private @Nullable RequestException authenticationFailure;

  LeaderChannel(
      ClientRuntime runtime,
      ConnectionPool connections,
      MetadataCache metadataCache,
      RaftGroup group) {
    this.runtime = runtime;
    this.connections = connections;
    this.metadataCache = metadataCache;
    this.group = group;
    silenceCheck = new PeriodicTask(runtime, PROBE_INTERVAL, this::checkSilence);
    nextProbeNanos = runtime.getClock().getMonotonicNanos();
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
        });
  }

  /** Returns the node that the next request goes to, or -1 while the leader is unknown. */
  public int getLeaderId() {
    return leaderId;
  }

  /**
   * Sends {@code call} once. While the leader is unknown, it fails with NOT_LEADER without being
   * sent, and drives the search: retry after {@link RequestException#getRetryDelay}.
   */
  public <T> void sendRequest(Call<T> call, Duration timeout, Callback<T> callback) {
    if (leaderId == UNKNOWN_LEADER) {
      probeReplicas();
      runtime.execute(
          () ->
              callback.onFailure(
                  authenticationFailure != null
                      ? authenticationFailure
                      : new RequestException(
                          ErrorCode.NOT_LEADER,
                          group
                              + " has no reachable leader: an election is running or a majority is unreachable",
                          false)));
      return;
    }
    if (attempts.isEmpty()) {
      lastProgressNanos = runtime.getClock().getMonotonicNanos();
    }
    Attempt<T> attempt = new Attempt<>(leaderId, callback);
    attempts.add(attempt);
    silenceCheck.ensureScheduled();
    connections.sendRequest(leaderId, call, timeout, attempt);
  }

  /** Repeats an idempotent {@code call} until it succeeds, fails permanently or times out. */
  public <T> void sendWithRetries(Call<T> call, Duration timeout, Callback<T> callback) {
    new RetryingRequest<>(runtime, this, call, timeout, callback).sendAttempt();
  }

  private boolean checkSilence() {
    if (attempts.isEmpty()) {
      return false;
    }
    if (runtime.getClock().getMonotonicNanos() - lastProgressNanos >= SILENCE_BEFORE_PROBE_NANOS) {
      probeReplicas();
    }
    return true;
  }

  private void probeReplicas() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    if (nowNanos - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = nowNanos + PROBE_INTERVAL.toNanos();
    if (++failedProbeCount % PROBES_PER_METADATA_REFRESH == 0) {
      metadataCache.requestRefresh();
    }
    for (int nodeId : group.listNodeIds(metadataCache.getMetadata())) {
      if (probedNodeIds.add(nodeId)) {
        connections.sendRequest(
            nodeId,
            PROBE,
            PROBE_TIMEOUT,
            Callback.of(
                status -> handleStatus(nodeId, status, nowNanos),
                failure -> handleProbeFailure(nodeId, failure)));
      }
    }
  }

  private void handleProbeFailure(int nodeId, RequestException failure) {
    probedNodeIds.remove(nodeId);
    if (failure.getErrorCode() == ErrorCode.UNAUTHENTICATED) {
      authenticationFailure = failure;
    }
  }

  private void handleStatus(int nodeId, NodeStatus status, long sentAtNanos) {
    probedNodeIds.remove(nodeId);
    authenticationFailure = null;
    ReplicaSummary replica = group.findReplica(status);
    // Another cluster at the same address would misinterpret this client's queue and session ids.
    if (replica == null
        || replica.role() != NodeRole.LEADER
        || replica.term() < highestLeaderTerm
        || !metadataCache.getMetadata().getClusterId().equals(status.clusterId())) {
      return;
    }
    if (nodeId == leaderId) {
      // The leader is slow, not gone.
      long nowNanos = runtime.getClock().getMonotonicNanos();
      lastProgressNanos =
          nowNanos
              + Math.min(ROUND_TRIPS_PER_PROBE * (nowNanos - sentAtNanos), PROBE_TIMEOUT.toNanos());
    }
    leaderId = nodeId;
    highestLeaderTerm = replica.term();
    failedProbeCount = 0;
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
  }

  /** One transmission. Its outcome is ignored once a leader change has failed it. */
  private final class Attempt<T> implements Callback<T> {
    private final int nodeId;
    private final Callback<T> callback;

    Attempt(int nodeId, Callback<T> callback) {
      this.nodeId = nodeId;
      this.callback = callback;
    }

    @Override
    public void onResponse(T response) {
      if (attempts.remove(this)) {
        lastProgressNanos = runtime.getClock().getMonotonicNanos();
        callback.onResponse(response);
      }
    }

    @Override
    public void onFailure(RequestException failure) {
      if (!attempts.remove(this)) {
        return;
      }
      if (nodeId == leaderId) {
        switch (failure.getErrorCode()) {
          case NOT_LEADER, LEADERSHIP_LOST, NOT_BOOTSTRAPPED, CONNECTION_FAILED ->
              leaderId = failure.getLeaderId();
          case TIMEOUT, REPLICA_UNAVAILABLE -> probeReplicas();
          default -> {}
        }
      }
      callback.onFailure(failure);
    }
  }
}
