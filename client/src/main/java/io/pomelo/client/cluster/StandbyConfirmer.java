package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.region.RegionPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Waits until the standby region has a failed message's copy. The groups' standbys lag
 * independently, so a failover could otherwise keep the original's acknowledgement without it.
 */
public final class StandbyConfirmer {
  /** A Remoting client waits 3 s for the response to its copy. */
  private static final Duration TIMEOUT = Duration.ofMillis(RegionPlan.MAX_SWITCHOVER_LAG_MS);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Call<Long> READ_CALL =
      new Call<>(FrameType.GET_STANDBY_END, Encodable.EMPTY, ByteBuf::readLong);

  private record Waiter(long recordId, CompletableFuture<Boolean> confirmation) {}

  private final ClusterClient cluster;

  /** Has the groups that have reported a standby. A group is polled while its list is not empty. */
  private final Map<Integer, List<Waiter>> waitersByGroupId = new ConcurrentHashMap<>();

  StandbyConfirmer(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /** Notes that the leader of {@code groupId} has a standby, and so serves GET_STANDBY_END. */
  public void recordStandby(int groupId) {
    waitersByGroupId.computeIfAbsent(groupId, id -> new ArrayList<>());
  }

  /**
   * Returns a future that succeeds once the standby has the record {@code id}, which this client
   * has sent. It also succeeds if the standby lags too far or the wait times out, because an absent
   * standby must not stop consumers. Any thread may call this.
   */
  public CompletableFuture<?> awaitRecord(MessageId id) {
    CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    List<Waiter> waiters = waitersByGroupId.get(id.groupId());
    if (waiters == null) {
      confirmation.complete(true);
      return confirmation;
    }
    cluster
        .getRuntime()
        .execute(
            () -> {
              cluster.getRuntime().schedule(TIMEOUT, () -> confirmation.complete(true));
              waiters.add(new Waiter(id.position(), confirmation));
              if (waiters.size() == 1) {
                pollStandby(id.groupId(), waiters);
              }
            });
    return confirmation;
  }

  private void pollStandby(int groupId, List<Waiter> waiters) {
    cluster
        .getGroupLeader(groupId)
        .sendRequest(
            READ_CALL,
            TIMEOUT,
            Callback.of(
                endId -> completeWaiters(groupId, waiters, endId),
                failure -> completeWaiters(groupId, waiters, getEndId(failure))));
  }

  /** A leader of release 0.4.0 confirms nothing, so nothing waits for it. */
  private static long getEndId(RequestException failure) {
    return failure.getErrorCode() == ErrorCode.UNSUPPORTED_REQUEST ? Long.MAX_VALUE : 0;
  }

  private void completeWaiters(int groupId, List<Waiter> waiters, long endId) {
    List<Waiter> previousWaiters = List.copyOf(waiters);
    waiters.removeIf(waiter -> waiter.recordId() < endId || waiter.confirmation().isDone());
    if (!waiters.isEmpty()) {
      cluster.getRuntime().schedule(POLL_INTERVAL, () -> pollStandby(groupId, waiters));
    }
    for (Waiter waiter : previousWaiters) {
      if (waiter.recordId() < endId) {
        waiter.confirmation().complete(true);
      }
    }
  }
}
