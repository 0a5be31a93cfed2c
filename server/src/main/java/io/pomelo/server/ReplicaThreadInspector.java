package io.pomelo.server;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.server.http.NodeInspector;
import io.pomelo.server.http.ProxyStatus;
import io.pomelo.server.support.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each query as a task of the replica thread. */
final class ReplicaThreadInspector implements NodeInspector {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaThreadInspector.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Far below a scrape's usual timeout, so that a slow disk does not hide the other metrics. */
  private static final Duration INDEX_READ_TIMEOUT = Duration.ofSeconds(2);

  private final NodeRouter router;
  private final NodeDirectory directory;
  private final Executor replicaThread;
  private final StableAddressGroups addressGroups;
  private final ProxyCheck proxyCheck;

  ReplicaThreadInspector(NodeRouter router, NodeDirectory directory, Executor replicaThread) {
    this.directory = directory;
    this.router = router;
    this.replicaThread = replicaThread;
    addressGroups = new StableAddressGroups(directory.getDescriptor().nodeId());
    proxyCheck = new ProxyCheck(Clock.SYSTEM, directory.getDescriptor().groupId());
  }

  @Override
  public NodeHealth fetchHealth() throws IOException {
    return runTask(router::getHealth);
  }

  @Override
  public ProxyStatus fetchProxyStatus(int ownerNodeId) throws IOException {
    return runTask(
        () ->
            router
                .getReplicas()
                .filter(
                    _ ->
                        addressGroups.isServedLocally(
                            ownerNodeId, Objects.requireNonNull(router.getPlan())))
                .map(
                    replicas ->
                        proxyCheck.computeStatus(
                            replicas, directory.getRocketMqAddress().isEmpty()))
                .orElse(ProxyStatus.OTHER_GROUP));
  }

  @Override
  public List<SubscriptionStatus> listSubscriptions() throws IOException {
    List<SubscriptionStatus> statuses = new ArrayList<>();
    for (Cursor cursor = Cursor.START; cursor != null; ) {
      Cursor start = cursor;
      Optional<Page<SubscriptionStatus>> page =
          queryIfLeader(consumers -> consumers.listSubscriptions(start));
      if (page.isEmpty()) {
        return List.of();
      }
      statuses.addAll(page.get().items());
      cursor = page.get().next();
    }
    return statuses;
  }

  @Override
  public Optional<Map<String, Long>> countUnresolvedDeadLetters() throws IOException {
    return queryIfLeader(ConsumerService::countUnresolvedDeadLetters);
  }

  /** Returns nothing on a follower, or if the query's reads of the indexes fail or time out. */
  private <T> Optional<T> queryIfLeader(Function<ConsumerService, CompletableFuture<T>> query)
      throws IOException {
    Optional<CompletableFuture<T>> result =
        runTask(
            () ->
                router
                    .getReplicas()
                    .map(NodeReplicas::getBrokerReplica)
                    .filter(replica -> replica.isLeader())
                    .map(replica -> query.apply(replica.getStateMachine().getConsumers())));
    if (result.isEmpty()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Futures.awaitResult(result.get(), INDEX_READ_TIMEOUT, "a read of queue indexes"));
    } catch (IOException | PomeloException e) {
      LOGGER.warn("The metrics omit the consumer groups: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private <T> T runTask(Supplier<T> task) throws IOException {
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(task, replicaThread),
        TIMEOUT,
        "a task of the replica thread");
  }
}
