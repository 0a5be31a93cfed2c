package io.pomelo.client.cluster;

import io.pomelo.client.cluster.MetadataCopy.CoveringUpdate;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The client's copy of the cluster metadata.
 *
 * <p>Concurrent lookups share a round. A round asks a broker, and then the controller only if the
 * broker's copy does not satisfy a lookup: the copy may lack a topic that was created a moment ago.
 * Only the controller can confirm that something does not exist. Without it, a lookup that the
 * broker's copy does not satisfy fails with TIMEOUT.
 */
public final class MetadataCache {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /**
   * A silent node's connection fails sooner. Giving up on a busy one would only add connections.
   */
  private static final Duration BROKER_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);

  /** Each refresh from the configured servers opens a connection. */
  private static final Duration SERVER_REFRESH_INTERVAL = Duration.ofSeconds(1);

  /** Longer than an election of the controller. */
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(2);

  /** The number of known nodes that one round asks at most. */
  private static final int NODES_PER_ROUND = 3;

  /** The same for configured servers, half of which may be in a region that is lost. */
  private static final int SERVERS_PER_ROUND = 12;

  private record Lookup(
      int coverage,
      Predicate<ClusterMetadata> condition,
      Predicate<ClusterMetadata> fallbackCondition,
      long deadlineNanos,
      long firstRound,
      Callback<ClusterMetadata> callback) {}

  private final ClusterClient cluster;
  private final ClientRuntime runtime;
  private final List<ServerAddress> servers;
  private final PeriodicTask retryTask;
  private final PeriodicTask refreshTask;
  private final Backoff roundBackoff;
  private List<Lookup> lookups = new ArrayList<>();
  private final MetadataCopy copy = new MetadataCopy();
  private long round;
  private long lastAnsweredRound;
  private boolean roundRunning;
  private String lastFailure = "no response";
  private final List<ServerAddress> serverRotation = new ArrayList<>();
  private long nextServerRefreshNanos;
  private boolean isServerRefreshRunning;

  MetadataCache(ClusterClient cluster, ClientRuntime runtime, List<ServerAddress> servers) {
    this.cluster = cluster;
    this.runtime = runtime;
    this.servers = servers;
    nextServerRefreshNanos = runtime.getClock().getMonotonicNanos();
    roundBackoff = new Backoff(runtime);
    retryTask = new PeriodicTask(runtime, RETRY_INTERVAL, this::retryLookups);
    refreshTask =
        new PeriodicTask(
            runtime,
            REFRESH_INTERVAL,
            () -> {
              startRound();
              return true;
            });
  }

  /** Returns the cached copy, which is empty before the first lookup. Any thread may call this. */
  public ClusterMetadata getMetadata() {
    return copy.getMetadata();
  }

  /**
   * Sets whether the copy has all topics, which is the default. Otherwise, in a large cluster, it
   * has only those that a lookup has named. Any thread may call this.
   */
  public void setNeedsAllTopics(boolean needsAllTopics) {
    copy.setNeedsAllTopics(needsAllTopics);
  }

  /** Reports metadata of any version, from the cache if possible. */
  public void loadAny(Duration timeout, Callback<ClusterMetadata> callback) {
    loadMetadata(candidate -> true, timeout, callback);
  }

  /** Reports the controller's current metadata, or a broker's if the controller is unreachable. */
  public void loadLatest(Duration timeout, Callback<ClusterMetadata> callback) {
    loadLatest(List.of(), timeout, callback);
  }

  /** As the other overload, but a broker's copy is reported only if it contains {@code topics}. */
  public void loadLatest(
      Collection<String> topics, Duration timeout, Callback<ClusterMetadata> callback) {
    loadMetadata(topics, candidate -> false, containsTopics(topics), timeout, callback);
  }

  /** Reports metadata that contains those of {@code topics} that exist. */
  public void loadTopics(
      Collection<String> topics, Duration timeout, Callback<ClusterMetadata> callback) {
    loadMetadata(topics, containsTopics(topics), containsTopics(topics), timeout, callback);
  }

  /** Returns the condition that the metadata contains all of {@code topics}. */
  public static Predicate<ClusterMetadata> containsTopics(Collection<String> topics) {
    return candidate -> topics.stream().allMatch(topic -> candidate.findTopic(topic) != null);
  }

  /** Reports the first metadata that satisfies {@code condition}, or else the controller's. */
  public void loadMetadata(
      Predicate<ClusterMetadata> condition, Duration timeout, Callback<ClusterMetadata> callback) {
    loadMetadata(List.of(), condition, condition, timeout, callback);
  }

  /**
   * As the other overload, for conditions that depend on {@code topics}. If the controller is
   * unreachable, this reports a broker's copy that satisfies {@code fallbackCondition}.
   */
  public void loadMetadata(
      Collection<String> topics,
      Predicate<ClusterMetadata> condition,
      Predicate<ClusterMetadata> fallbackCondition,
      Duration timeout,
      Callback<ClusterMetadata> callback) {
    ClusterMetadata cached = getMetadata();
    int coverage = copy.useTopics(topics);
    if (copy.hasCoverage(coverage) && cached.getVersion() > 0 && condition.test(cached)) {
      runtime.execute(() -> callback.onResponse(cached));
      return;
    }
    // A round that is already running may have been answered before the caller's topic existed.
    lookups.add(
        new Lookup(
            coverage,
            condition,
            fallbackCondition,
            runtime.getClock().getMonotonicNanos() + timeout.toNanos(),
            round + 1,
            callback));
    retryTask.ensureScheduled();
    startRound();
  }

  /** Updates the cache in the background, from any broker. */
  public void requestRefresh() {
    startRound();
  }

  /**
   * Updates the cache in the background, from the next configured server that answers. The known
   * nodes may all have been removed from the cluster, and then answer with outdated metadata.
   *
   * @param unreachableNodeIds the nodes whose addresses are skipped
   */
  void requestRefreshFromServers(List<Integer> unreachableNodeIds) {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    if (isServerRefreshRunning || nowNanos - nextServerRefreshNanos < 0) {
      return;
    }
    nextServerRefreshNanos = nowNanos + SERVER_REFRESH_INTERVAL.toNanos();
    List<Consumer<Callback<CoveringUpdate>>> sources = listServerSources(unreachableNodeIds);
    if (!sources.isEmpty()) {
      isServerRefreshRunning = true;
      new HedgedRequest<>(
              runtime,
              sources,
              Callback.of(
                  update -> {
                    isServerRefreshRunning = false;
                    applyUpdate(update);
                  },
                  failure -> isServerRefreshRunning = false))
          .start();
    }
  }

  /** The servers take turns, so that an outdated one cannot answer every refresh. */
  private List<Consumer<Callback<CoveringUpdate>>> listServerSources(List<Integer> skippedNodeIds) {
    if (serverRotation.isEmpty()) {
      serverRotation.addAll(shuffleCopy(servers));
    }
    List<ServerAddress> candidates = new ArrayList<>(serverRotation);
    getMetadata().getNodes().stream()
        .filter(node -> skippedNodeIds.contains(node.nodeId()))
        .forEach(node -> candidates.remove(ServerAddress.parse(node.clientAddress())));
    Call<CoveringUpdate> call = copy.createBrokerCall();
    return candidates.stream()
        .limit(SERVERS_PER_ROUND)
        .<Consumer<Callback<CoveringUpdate>>>map(
            server ->
                callback -> {
                  serverRotation.remove(server);
                  serverRotation.add(server);
                  cluster.getConnections().sendRequest(server, call, BROKER_TIMEOUT, callback);
                })
        .toList();
  }

  /**
   * Updates the cache from a node that has shown a newer version; {@code completion} follows either
   * outcome.
   */
  public void refreshFrom(int nodeId, Runnable completion) {
    cluster
        .getConnections()
        .sendRequest(
            nodeId,
            copy.createBrokerCall(),
            REFRESH_TIMEOUT,
            Callback.of(
                update -> {
                  applyUpdate(update);
                  completion.run();
                },
                failure -> {
                  requestRefresh();
                  completion.run();
                }));
  }

  /**
   * Applies a pending move that a broker has reported as handed over. It has no effect if the copy
   * lacks the move; {@link #refreshFrom} that broker then has the same result.
   */
  public void applyMove(long moveId) {
    copy.applyMove(moveId);
  }

  private void applyUpdate(CoveringUpdate response) {
    Topology previous = getMetadata().getTopology();
    copy.applyUpdate(response);
    if (response.update().layoutPatch() != null
        && response.update().version() > getMetadata().getVersion()) {
      // The response to a concurrent request has replaced the version that the patch starts at.
      requestRefresh();
    }
    if (getMetadata().getTopology().version() != previous.version()) {
      cluster.getConnections().closeMovedConnections();
    }
  }

  private void startRound() {
    if (!roundRunning && roundBackoff.getRemainingDelay().isZero()) {
      roundRunning = true;
      round++;
      new HedgedRequest<>(
              runtime,
              listSources(),
              Callback.of(this::handleBrokerUpdate, this::handleBrokerFailure))
          .start();
    }
  }

  /** Prefers connected brokers. The configured servers serve the first round, and as a fallback. */
  private List<Consumer<Callback<CoveringUpdate>>> listSources() {
    ConnectionPool connections = cluster.getConnections();
    Call<CoveringUpdate> call = copy.createLookupCall();
    List<Consumer<Callback<CoveringUpdate>>> sources = new ArrayList<>();
    Set<Integer> retainedNodeIds = connections.listRetainedNodeIds();
    shuffleCopy(getMetadata().getNodes()).stream()
        .filter(node -> node.groupId() >= 0)
        .sorted(
            Comparator.comparing((NodeMetadata node) -> !connections.isConnected(node.nodeId()))
                .thenComparing(node -> !retainedNodeIds.contains(node.nodeId())))
        .limit(NODES_PER_ROUND)
        .forEach(
            node ->
                sources.add(
                    callback ->
                        connections.sendRequest(node.nodeId(), call, BROKER_TIMEOUT, callback)));
    shuffleCopy(servers).stream()
        .limit(SERVERS_PER_ROUND)
        .forEach(
            server ->
                sources.add(
                    callback -> connections.sendRequest(server, call, BROKER_TIMEOUT, callback)));
    return sources;
  }

  private <T> List<T> shuffleCopy(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(runtime.getRandom().nextLong()));
    return shuffled;
  }

  private void handleBrokerUpdate(CoveringUpdate response) {
    applyUpdate(response);
    MetadataUpdate update = response.update();
    ClusterMetadata metadata = getMetadata();
    if (update.version() == 0) {
      failRound("the node has no metadata yet");
      return;
    }
    if (!update.clusterId().equals(metadata.getClusterId())) {
      failRound(
          "the node belongs to cluster " + update.clusterId() + ", not " + metadata.getClusterId());
      return;
    }
    roundBackoff.reset();
    if (response.omittedCount() > 0 && !copy.hasCoverage(response.coverage())) {
      // The version has changed, so the next round asks a broker for all used topics.
      roundRunning = false;
      startRound();
      return;
    }
    lastAnsweredRound = round;
    refreshTask.ensureScheduled();
    completeLookups(lookup -> lookup.condition().test(metadata));
    if (lookups.stream().noneMatch(lookup -> lookup.firstRound() <= round)) {
      finishRound();
      return;
    }
    cluster
        .getControllerLeader()
        .sendWithRetries(
            copy.createControllerCall(),
            CONTROLLER_TIMEOUT,
            Callback.of(
                latest -> {
                  applyUpdate(latest);
                  if (getMetadata().getVersion() >= latest.update().version()) {
                    completeLookups(lookup -> lookup.firstRound() <= round);
                  }
                  finishRound();
                },
                failure -> {
                  takeLookups(
                          lookup ->
                              lookup.firstRound() <= round && copy.hasCoverage(lookup.coverage()))
                      .forEach(this::completeWithoutController);
                  finishRound();
                }));
  }

  private void handleBrokerFailure(RequestException failure) {
    failRound(failure.getMessage());
    if (failure.getErrorCode() == ErrorCode.UNAUTHENTICATED) {
      takeLookups(lookup -> true).forEach(lookup -> lookup.callback().onFailure(failure));
    }
  }

  private void finishRound() {
    completeLookups(lookup -> lookup.condition().test(getMetadata()));
    roundRunning = false;
    // An earlier lookup waits for a node that is not behind this copy, and is retried periodically.
    if (lookups.stream().anyMatch(lookup -> lookup.firstRound() > round)) {
      startRound();
    }
  }

  private void failRound(String reason) {
    lastFailure = reason;
    roundBackoff.recordFailure();
    roundRunning = false;
  }

  private boolean retryLookups() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    for (Lookup lookup : takeLookups(candidate -> nowNanos - candidate.deadlineNanos() >= 0)) {
      if (lookup.firstRound() <= lastAnsweredRound) {
        completeWithoutController(lookup);
      } else {
        lookup
            .callback()
            .onFailure(
                new RequestException(
                    ErrorCode.TIMEOUT,
                    "timed out loading the cluster metadata: " + lastFailure,
                    false));
      }
    }
    if (lookups.isEmpty()) {
      return false;
    }
    startRound();
    return true;
  }

  private void completeWithoutController(Lookup lookup) {
    ClusterMetadata metadata = getMetadata();
    if (copy.hasCoverage(lookup.coverage()) && lookup.fallbackCondition().test(metadata)) {
      lookup.callback().onResponse(metadata);
    } else {
      lookup
          .callback()
          .onFailure(
              new RequestException(
                  ErrorCode.TIMEOUT,
                  "cannot determine whether the topic, group or node exists: the controller is unreachable, and it is not in metadata version "
                      + metadata.getVersion()
                      + ", which may be outdated",
                  false));
    }
  }

  private void completeLookups(Predicate<Lookup> filter) {
    takeLookups(lookup -> copy.hasCoverage(lookup.coverage()) && filter.test(lookup))
        .forEach(lookup -> lookup.callback().onResponse(getMetadata()));
  }

  private List<Lookup> takeLookups(Predicate<Lookup> filter) {
    List<Lookup> taken = new ArrayList<>();
    List<Lookup> remaining = new ArrayList<>();
    lookups.forEach(lookup -> (filter.test(lookup) ? taken : remaining).add(lookup));
    lookups = remaining;
    return taken;
  }
}
