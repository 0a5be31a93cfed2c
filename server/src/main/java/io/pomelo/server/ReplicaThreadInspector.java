package io.pomelo.server;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.server.http.NodeInspector;
import io.pomelo.server.support.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs each query as a task of the replica thread. */
final class ReplicaThreadInspector implements NodeInspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeRouter router;
  private final Executor replicaThread;

  ReplicaThreadInspector(NodeRouter router, Executor replicaThread) {
    this.router = router;
    this.replicaThread = replicaThread;
  }

  @Override
  public NodeHealth fetchHealth() throws IOException {
    return runTask(router::getHealth);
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
  public Map<String, Long> countUnresolvedDeadLetters() throws IOException {
    return queryIfLeader(ConsumerService::countUnresolvedDeadLetters).orElse(Map.of());
  }

  private <T> Optional<T> queryIfLeader(Function<ConsumerService, T> query) throws IOException {
    return runTask(
        () ->
            router
                .getReplicas()
                .map(NodeReplicas::getBrokerReplica)
                .filter(replica -> replica.isLeader())
                .map(replica -> query.apply(replica.getStateMachine().getConsumers())));
  }

  private <T> T runTask(Supplier<T> task) throws IOException {
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(task, replicaThread),
        TIMEOUT,
        "a task of the replica thread");
  }
}
