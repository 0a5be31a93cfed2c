package io.pomelo.server;

import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.inspection.SubscriptionStatus;
import io.pomelo.protocol.node.NodeHealth;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
      Optional<Page<SubscriptionStatus>> page = readSubscriptionPage(cursor);
      if (page.isEmpty()) {
        return List.of();
      }
      statuses.addAll(page.get().items());
      cursor = page.get().next();
    }
    return statuses;
  }

  private Optional<Page<SubscriptionStatus>> readSubscriptionPage(Cursor cursor)
      throws IOException {
    return runTask(
        () ->
            router
                .getReplicas()
                .map(NodeReplicas::getBrokerReplica)
                .filter(replica -> replica.isLeader())
                .map(
                    replica -> replica.getStateMachine().getConsumers().listSubscriptions(cursor)));
  }

  private <T> T runTask(Supplier<T> task) throws IOException {
    return Futures.awaitResult(
        CompletableFuture.supplyAsync(task, replicaThread),
        TIMEOUT,
        "a task of the replica thread");
  }
}
