package io.pomelo.server;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.node.NodeHealth;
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

/**
 * Reads this node's state from other threads, in short tasks of the replica thread. Calls block.
 */
public final class NodeInspector {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final NodeRouter router;
  private final Executor replicaThread;

  NodeInspector(NodeRouter router, Executor replicaThread) {
    this.router = router;
    this.replicaThread = replicaThread;
  }

  public NodeHealth fetchHealth() throws IOException {
    return runTask(router::getHealth);
  }

  /** Returns the broker group's subscriptions if this node leads throughout, and otherwise none. */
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

  /** Returns the broker group's counts by consumer group if this node leads, and otherwise none. */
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
