package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One client's access to the cluster. Its getters, except those of leaders, suit any thread. */
public final class ClusterClient {
  private final ClientRuntime runtime;
  private final Duration requestTimeout;
  private final MetadataCache metadataCache;
  private final ConnectionPool connections;
  private final Map<RaftGroup, LeaderChannel> leaders = new HashMap<>();
  private final ResourceRegistry consumers;
  private final ResourceRegistry producers;
  private final ResourceRegistry operations;
  private final GroupOutages groupOutages = new GroupOutages();
  private final StandbyConfirmer standbyConfirmer = new StandbyConfirmer(this);
  private volatile Clock clock;

  /** Takes ownership of {@code runtime}. Nothing is connected before the first request. */
  public ClusterClient(
      ClientRuntime runtime, List<ServerAddress> servers, Duration requestTimeout) {
    this.runtime = runtime;
    clock = runtime.getClock();
    this.requestTimeout = requestTimeout;
    metadataCache = new MetadataCache(this, runtime, servers);
    connections = new ConnectionPool(runtime, metadataCache::getMetadata);
    consumers = new ResourceRegistry(runtime);
    producers = new ResourceRegistry(runtime);
    operations = new ResourceRegistry(runtime);
  }

  public ClientRuntime getRuntime() {
    return runtime;
  }

  /** Returns the clock that dates this client's messages, and limits their due times. */
  public Clock getClock() {
    return clock;
  }

  /** Replaces the runtime's clock by one with the same monotonic time. Senders' threads read it. */
  public void setClock(Clock clock) {
    this.clock = clock;
  }

  /** Returns the time limit of an operation other than a send, retries included. */
  public Duration getRequestTimeout() {
    return requestTimeout;
  }

  public MetadataCache getMetadataCache() {
    return metadataCache;
  }

  public ConnectionPool getConnections() {
    return connections;
  }

  public ResourceRegistry getConsumers() {
    return consumers;
  }

  public ResourceRegistry getProducers() {
    return producers;
  }

  public GroupOutages getGroupOutages() {
    return groupOutages;
  }

  public StandbyConfirmer getStandbyConfirmer() {
    return standbyConfirmer;
  }

  public LeaderChannel getGroupLeader(int groupId) {
    return getLeader(new RaftGroup(groupId));
  }

  public LeaderChannel getControllerLeader() {
    return getLeader(RaftGroup.CONTROLLER);
  }

  /**
   * Starts {@code operation} on the event loop, and returns a future of what it reports to its
   * callback. Closing the client waits for it. Any thread may call this.
   *
   * @throws IllegalStateException if the client is closed
   */
  public <T> CompletableFuture<T> submitOperation(Consumer<Callback<T>> operation) {
    CompletableFuture<T> future = new ClientFuture<>(runtime);
    ResourceRegistry.Resource resource = () -> future;
    operations.addResource(resource);
    var unused = future.whenComplete((result, failure) -> operations.removeResource(resource));
    runtime.execute(
        () -> {
          try {
            operation.accept(Callback.of(future::complete, future::completeExceptionally));
          } catch (RuntimeException e) {
            future.completeExceptionally(e);
          }
        });
    return future;
  }

  /** Closes consumers first, because their handlers may send, and the runtime last. */
  public CompletableFuture<Void> closeAsync() {
    return consumers
        .closeResources()
        .thenCompose(closed -> producers.closeResources())
        .thenCompose(closed -> operations.closeResources())
        .thenRun(() -> runtime.execute(runtime::close));
  }

  private LeaderChannel getLeader(RaftGroup group) {
    return leaders.computeIfAbsent(
        group, key -> new LeaderChannel(runtime, connections, metadataCache, key));
  }
}
