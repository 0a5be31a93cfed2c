package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.session.ClientSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the longest delay of any {@link PullCursor} to the local replica, so that the leader
 * admits fewer sends.
 */
final class PullBacklog {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(20);

  /** A client that has not returned for its backlog within this time is the cause of its lag. */
  private static final long MAX_IDLE_MS = 1000;

  private record CursorId(ClientSession session, GroupQueue queue) {}

  private final Gateway gateway;
  private final PeriodicTask reportTask;

  /** Only the cursors whose last response ended before the end of the queue. */
  private final Map<CursorId, PullCursor> cursors = new HashMap<>();

  private boolean isReporting;
  private long reportDueMs;

  /** The time for which a request waits in its socket until the event loop reads it. */
  private long eventLoopLagMs;

  private long reportedDelayMs;

  PullBacklog(Gateway gateway) {
    this.gateway = gateway;
    reportTask = new PeriodicTask(gateway.getRuntime(), REPORT_INTERVAL, this::reportDelay);
  }

  /**
   * Returns the client's lag in milliseconds, after a response from a queue that ends at {@code
   * endOffset}.
   */
  long recordResponse(Pull pull, long endOffset) {
    CursorId id = new CursorId(pull.getSession(), new GroupQueue(pull.getGroup(), pull.getQueue()));
    if (pull.getOffset() >= endOffset || pull.getNewestStoredAtMs() == 0) {
      cursors.remove(id);
      return 0;
    }
    long nowMs = readMonotonicMs();
    long lagMs = Math.max(0, gateway.getWallTimeMs() - pull.getNewestStoredAtMs());
    long serviceTimeMs =
        nowMs - TimeUnit.NANOSECONDS.toMillis(pull.getArrivalNanos()) + eventLoopLagMs;
    cursors
        .computeIfAbsent(id, _ -> new PullCursor(nowMs))
        .recordResponse(nowMs, serviceTimeMs, lagMs);
    if (!isReporting) {
      isReporting = true;
      reportDueMs = nowMs + REPORT_INTERVAL.toMillis();
      reportTask.ensureScheduled();
    }
    return lagMs;
  }

  private boolean reportDelay() {
    long nowMs = readMonotonicMs();
    // A timer waits for half a pass of the loop on average. A request and its response each wait
    // for about as long.
    eventLoopLagMs = (3 * eventLoopLagMs + 2 * Math.max(0, nowMs - reportDueMs)) / 4;
    reportDueMs = nowMs + REPORT_INTERVAL.toMillis();
    cursors.values().removeIf(cursor -> nowMs - cursor.getResponseMs() > MAX_IDLE_MS);
    long delayMs = cursors.values().stream().mapToLong(PullCursor::getDelayMs).max().orElse(0);
    if (delayMs > 0 || reportedDelayMs > 0) {
      reportedDelayMs = delayMs;
      var _ =
          gateway.callLocalReplica(
              Call.withEmptyResponse(
                  FrameType.REPORT_PULL_DELAY,
                  body -> Wire.writeVarInt(body, Math.clamp(delayMs, 0, Integer.MAX_VALUE))));
    }
    isReporting = !cursors.isEmpty();
    return isReporting;
  }

  private long readMonotonicMs() {
    return gateway.getRuntime().getClock().getMonotonicMs();
  }
}
