package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.node.ReplicaSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the replicas of one Raft group for their role. A replica without news delays its response,
 * and the pool delays connections to one that is down, so an outage costs about one request per
 * node and second. If followers name a leader that does not answer, the search asks for a relay.
 */
final class LeaderSearch {
  /** Receives the results of probes. */
  interface Listener {
    void onLeaderFound(int nodeId, long roundTripNanos);

    void onAuthenticationFailed();
  }

  /** The shortest time between two rounds. */
  static final Duration PROBE_INTERVAL = Duration.ofMillis(50);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  /** Followers have usually replaced a leader that has been paused for this long. */
  private static final long SILENCE_BEFORE_RELAY_NANOS = Duration.ofMillis(800).toNanos();

  /** After this long without a leader, the group may turn out to have moved or been removed. */
  private static final long METADATA_REFRESH_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Replaces that while a replica is a standby, whose group is moving to another region, and for
   * the first refresh if all replicas are down, as after a removal.
   */
  private static final long EARLY_REFRESH_NANOS = Duration.ofMillis(200).toNanos();

  /** A longer time between two rounds begins a new search. */
  private static final long MAX_ROUND_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A replica that has been down for this long is probed about this rarely while another one
   * answers, since that one reports any election that it takes part in.
   */
  private static final long DOWN_PROBE_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class ReplicaState {
    boolean probeInFlight;

    /** The latest answer; null after a failure. */
    @Nullable ReplicaSummary report;

    /** Why the latest probe failed; null after an answer. */
    @Nullable String failure;

    boolean silent;
    long silentSinceNanos;
    long nextDownProbeNanos;
  }

  private final ClientRuntime runtime;
  private final ConnectionPool connections;
  private final MetadataCache metadataCache;
  private final RaftGroup group;
  private final LongSupplier lagAllowanceNanos;
  private final Listener listener;
  private final Map<Integer, ReplicaState> replicas = new HashMap<>();
  private long highestLeaderTerm;
  private long lastRoundNanos;
  private long lastRefreshNanos;
  private boolean hasRefreshed;
  private @Nullable RequestException authenticationFailure;
  private @Nullable RequestException outageFailure;

  LeaderSearch(
      ClientRuntime runtime,
      ConnectionPool connections,
      MetadataCache metadataCache,
      RaftGroup group,
      LongSupplier lagAllowanceNanos,
      Listener listener) {
    this.lagAllowanceNanos = lagAllowanceNanos;
    this.runtime = runtime;
    this.connections = connections;
    this.metadataCache = metadataCache;
    this.group = group;
    this.listener = listener;
    lastRefreshNanos = runtime.getClock().getMonotonicNanos();
    lastRoundNanos = lastRefreshNanos - PROBE_INTERVAL.toNanos();
  }

  /** Returns the refusal of the credential, if that is why no leader is found. */
  @Nullable RequestException getAuthenticationFailure() {
    return authenticationFailure;
  }

  /** Returns why no leader is known. Requests share it, since an outage fails many of them. */
  RequestException getFailure() {
    if (authenticationFailure != null) {
      return authenticationFailure;
    }
    if (outageFailure == null) {
      outageFailure = new RequestException(ErrorCode.NOT_LEADER, describeOutage(), false);
    }
    return outageFailure;
  }

  private String describeOutage() {
    List<String> failures =
        replicas.values().stream().flatMap(replica -> Stream.ofNullable(replica.failure)).toList();
    boolean hasUnreachableLeader =
        replicas.values().stream()
            .flatMap(replica -> Stream.ofNullable(replica.report))
            .flatMap(report -> Stream.ofNullable(replicas.get(report.leaderId())))
            .anyMatch(leader -> leader.failure != null);
    List<String> causes = new ArrayList<>(failures);
    if (hasStandbyReplica()) {
      causes.add(0, "its nodes have become the standby, and the primary region is not known yet");
    } else if (2 * failures.size() > replicas.size()) {
      causes.add(0, "a majority is unreachable");
    } else if (!hasUnreachableLeader) {
      causes.add(0, "an election is running or a majority is unreachable");
    }
    return group + " has no reachable leader: " + String.join("; ", causes);
  }

  /** Probes each replica that owes no response, unless the last round was a moment ago. */
  void probeReplicas() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    if (nowNanos - lastRoundNanos < PROBE_INTERVAL.toNanos()) {
      return;
    }
    long allowanceNanos = lagAllowanceNanos.getAsLong();
    if (nowNanos - lastRoundNanos > MAX_ROUND_GAP_NANOS) {
      lastRefreshNanos = nowNanos;
      hasRefreshed = false;
      replicas.values().forEach(replica -> replica.silentSinceNanos = nowNanos);
    } else if (nowNanos - lastRefreshNanos >= getRefreshIntervalNanos() + allowanceNanos) {
      lastRefreshNanos = nowNanos;
      metadataCache.requestRefresh();
      if (hasRefreshed || isMinorityAnswering()) {
        // An election does not explain the outage, so the copy may be that of a removed node.
        metadataCache.requestRefreshFromServers(listUnreachableNodeIds());
      }
      hasRefreshed = true;
    }
    lastRoundNanos = nowNanos;
    List<Integer> nodeIds = group.listNodeIds(metadataCache.getMetadata());
    replicas.keySet().retainAll(nodeIds);
    for (int nodeId : nodeIds) {
      ReplicaState replica = replicas.computeIfAbsent(nodeId, id -> new ReplicaState());
      if (replica.silent
          && nowNanos - replica.silentSinceNanos >= SILENCE_BEFORE_RELAY_NANOS + allowanceNanos) {
        requestRelayIfLeader(nodeId);
      }
      if (!replica.probeInFlight && !maySkipProbe(nodeId, replica, nowNanos)) {
        sendProbe(nodeId, replica, nowNanos);
      }
    }
  }

  private long getRefreshIntervalNanos() {
    boolean mayBeRemoved =
        !hasRefreshed && replicas.values().stream().allMatch(replica -> replica.failure != null);
    return mayBeRemoved || hasStandbyReplica() ? EARLY_REFRESH_NANOS : METADATA_REFRESH_NANOS;
  }

  private List<Integer> listUnreachableNodeIds() {
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().failure != null)
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean isMinorityAnswering() {
    long reportCount = replicas.values().stream().filter(replica -> replica.report != null).count();
    return reportCount > 0 && 2 * reportCount < replicas.size();
  }

  private boolean hasStandbyReplica() {
    return replicas.values().stream()
        .anyMatch(replica -> replica.report != null && replica.report.role() == NodeRole.STANDBY);
  }

  private boolean maySkipProbe(int nodeId, ReplicaState replica, long nowNanos) {
    if (!replica.silent
        || nowNanos - replica.silentSinceNanos < DOWN_PROBE_INTERVAL_NANOS
        || nowNanos - replica.nextDownProbeNanos >= 0) {
      return false;
    }
    boolean hasReport = false;
    for (ReplicaState other : replicas.values()) {
      if (other.report != null && other.report.leaderId() == nodeId) {
        return false;
      }
      hasReport |= other.report != null;
    }
    return hasReport;
  }

  private void requestRelayIfLeader(int nodeId) {
    List<Integer> followerIds = new ArrayList<>();
    replicas.forEach(
        (followerId, follower) -> {
          ReplicaSummary report = follower.report;
          if (followerId != nodeId
              && report != null
              && report.leaderId() == nodeId
              && report.term() >= highestLeaderTerm) {
            followerIds.add(followerId);
          }
        });
    if (!followerIds.isEmpty()) {
      Collections.rotate(followerIds, runtime.getRandom().nextInt(followerIds.size()));
      connections.findRoute(nodeId, followerIds);
    }
  }

  private void sendProbe(int nodeId, ReplicaState replica, long nowNanos) {
    replica.probeInFlight = true;
    replica.nextDownProbeNanos =
        nowNanos
            + DOWN_PROBE_INTERVAL_NANOS / 2
            + runtime.getRandom().nextLong(DOWN_PROBE_INTERVAL_NANOS);
    if (!replica.silent) {
      replica.silent = true;
      replica.silentSinceNanos = nowNanos;
    }
    ReplicaSummary report = replica.report;
    NodeStatusRequest.KnownLeader knownLeader =
        report == null
            ? null
            : new NodeStatusRequest.KnownLeader(
                group.equals(RaftGroup.CONTROLLER), report.term(), report.leaderId());
    connections.sendRequest(
        nodeId,
        new Call<>(
            FrameType.GET_NODE_STATUS,
            new NodeStatusRequest(false, knownLeader),
            NodeStatus::decode),
        PROBE_TIMEOUT,
        Callback.of(
            status -> handleStatus(nodeId, replica, status, nowNanos),
            failure -> handleFailure(replica, failure)));
  }

  private void handleStatus(int nodeId, ReplicaState replica, NodeStatus status, long sentAtNanos) {
    // Another cluster at the same address would misinterpret this client's queue and session ids.
    ReplicaSummary report =
        metadataCache.getMetadata().getClusterId().equals(status.clusterId())
            ? group.findReplica(status)
            : null;
    replica.probeInFlight = false;
    replica.silent = false;
    replica.report = report;
    replica.failure = null;
    outageFailure = null;
    authenticationFailure = null;
    if (report != null && report.role() == NodeRole.LEADER && report.term() >= highestLeaderTerm) {
      highestLeaderTerm = report.term();
      lastRefreshNanos = runtime.getClock().getMonotonicNanos();
      listener.onLeaderFound(nodeId, lastRefreshNanos - sentAtNanos);
    }
  }

  private void handleFailure(ReplicaState replica, RequestException failure) {
    replica.probeInFlight = false;
    replica.report = null;
    replica.failure = failure.getMessage();
    outageFailure = null;
    if (failure.getErrorCode() == ErrorCode.UNAUTHENTICATED) {
      authenticationFailure = failure;
      listener.onAuthenticationFailed();
    }
  }
}
