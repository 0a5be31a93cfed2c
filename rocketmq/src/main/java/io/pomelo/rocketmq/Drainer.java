package io.pomelo.rocketmq;

import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Lets clients leave a node that is about to stop. No request makes a client query its routes, so
 * the node serves it until its next periodic query, which no longer names this node.
 */
final class Drainer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** A single probe can time out although its node is up. */
  private static final int MAX_PROBES_WITHOUT_SUCCESSOR = 3;

  /** A node reports a new client only at its next poll. */
  private static final int MAX_PROBES_WITHOUT_CLIENT = 3;

  private final Gateway gateway;
  private final BrokerDirectory brokers;
  private int probesWithoutSuccessor;

  /** A client of another node can have this one in its route, and connect at its next send. */
  private int probesWithoutClient;

  Drainer(Gateway gateway, BrokerDirectory brokers) {
    this.gateway = gateway;
    this.brokers = brokers;
  }

  /**
   * Waits for {@code drainTime}, unless the cluster's clients have disconnected or have no other
   * node to go to.
   */
  CompletableFuture<Void> awaitRouteQueries(Duration drainTime, BooleanSupplier hasClients) {
    return waitUntil(
        drainTime,
        () -> {
          var _ =
              brokers
                  .loadStatuses(gateway.getGroupId())
                  .thenAccept(
                      nodes ->
                          probesWithoutSuccessor =
                              nodes.isEmpty() ? probesWithoutSuccessor + 1 : 0);
          var _ =
              brokers
                  .findAnyClient()
                  .whenComplete(
                      (isFound, failure) ->
                          probesWithoutClient =
                              failure == null && isFound ? 0 : probesWithoutClient + 1);
          return (probesWithoutClient >= MAX_PROBES_WITHOUT_CLIENT && !hasClients.getAsBoolean())
              || probesWithoutSuccessor >= MAX_PROBES_WITHOUT_SUCCESSOR;
        });
  }

  /** Returns a future that succeeds once {@code condition} holds or {@code timeout} has passed. */
  CompletableFuture<Void> waitUntil(Duration timeout, BooleanSupplier condition) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    long deadlineNanos = gateway.getMonotonicNanos() + timeout.toNanos();
    BooleanSupplier poll =
        () -> {
          if (gateway.getMonotonicNanos() - deadlineNanos >= 0 || condition.getAsBoolean()) {
            result.complete(null);
          }
          return !result.isDone();
        };
    if (poll.getAsBoolean()) {
      new PeriodicTask(gateway.getRuntime(), POLL_INTERVAL, poll).ensureScheduled();
    }
    return result;
  }
}
