package io.pomelo.rocketmq.consumer;

import io.pomelo.client.ResetPlan;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Assembles the services of consumers, and offers their offsets to the administrative requests. */
public final class ConsumerServices {
  /** The share of the cache's size that allows for one more entry of {@link ClientPositions}. */
  private static final int CACHE_BYTES_PER_POSITION = 256;

  private final OffsetService offsets;
  private final LockService locks;
  private final PullService pulls;
  private final AssignmentService assignments;

  /** {@code cacheBytes} limits the recent messages that are kept for pulls. */
  public ConsumerServices(
      Gateway gateway,
      BrokerDirectory brokers,
      SessionRegistry sessions,
      MessageReader reader,
      AddressedCopies copies,
      long cacheBytes) {
    BroadcastStarts broadcastStarts = new BroadcastStarts(gateway, reader);
    offsets =
        new OffsetService(
            gateway, sessions, reader, broadcastStarts, cacheBytes / CACHE_BYTES_PER_POSITION);
    assignments = new AssignmentService(gateway, sessions);
    locks = new LockService(gateway, sessions, offsets);
    pulls =
        new PullService(
            gateway, sessions, reader, offsets, broadcastStarts, brokers, copies, cacheBytes);
    offsets.setResetListener(pulls::wakePulls);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    offsets.registerHandlers(dispatcher);
    locks.registerHandlers(dispatcher);
    pulls.registerHandlers(dispatcher);
    dispatcher.registerHandler(RequestCode.QUERY_ASSIGNMENT, assignments::handleQuery);
  }

  /**
   * Returns a future that succeeds once the offsets that the group has reported here are durable.
   */
  public CompletableFuture<?> flushCommits(String group) {
    return offsets.flushCommits(group);
  }

  /** Returns a future of the end of all groups' collected commits and delayed lock releases. */
  public CompletableFuture<?> flushAllCommits() {
    return CompletableFuture.allOf(offsets.flushAllCommits(), locks.awaitDelayedReleases());
  }

  /**
   * Applies {@code plan}, and moves the connected members in the queues of {@code localOffsets}.
   */
  public CompletableFuture<?> resetOffsets(
      ResetPlan plan, Map<LocalQueue, Long> localOffsets, boolean hasSubscription) {
    return offsets.resetOffsets(plan, localOffsets, hasSubscription);
  }
}
