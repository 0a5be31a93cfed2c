package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.ApplyTimeline;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.session.ClientSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports the longest delay of any {@link PullCursor} to the local replica, so that the leader
 * admits fewer sends.
 */
final class PullBacklog {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(20);

  /** A client that has not returned for its backlog within this time is the cause of its lag. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record CursorId(ClientSession session, GroupQueue queue) {}

  private final Gateway gateway;
  private final PeriodicTask reportTask;

  /** Only the cursors whose last response ended before the end of the queue. */
  private final Map<CursorId, PullCursor> cursors = new HashMap<>();

  private int delayMs;
  private boolean isReporting;
  private long reportDueNanos;

  /** The time for which a request waits in its socket until the event loop reads it. */
  private long eventLoopLagNanos;

  PullBacklog(Gateway gateway) {
    this.gateway = gateway;
    reportTask = new PeriodicTask(gateway.getRuntime(), REPORT_INTERVAL, this::sendReport);
  }

  /**
   * Returns the client's lag in milliseconds, after a response from a queue that ends at {@code
   * endOffset}.
   */
  long recordResponse(Pull pull, long endOffset) {
    CursorId id = new CursorId(pull.getSession(), new GroupQueue(pull.getGroup(), pull.getQueue()));
    long nowNanos = gateway.getMonotonicNanos();
    // Slower sends to this group would not help a consumer of another one.
    if (pull.getOffset() >= endOffset || pull.getQueue().getGroupId() != gateway.getGroupId()) {
      cursors.remove(id);
      return 0;
    }
    PullCursor cursor = cursors.computeIfAbsent(id, _ -> new PullCursor(nowNanos));
    // A client that would not wait for new messages is reading old ones, as tools do.
    boolean isCounted = pull.isLongPoll() && !pull.isDelayedByClient();
    long serviceNanos = isCounted ? nowNanos - pull.getArrivalNanos() + eventLoopLagNanos : 0;
    cursor.recordMessage(pull.getNewestRecordId(), pull.getNewestStoredAtMs());
    cursor.recordResponse(nowNanos, serviceNanos, pull.getMaxCount(), pull.getOffset());
    if (!isReporting) {
      scheduleReport();
    }
    return cursor.getLagMs();
  }

  private void scheduleReport() {
    isReporting = true;
    reportDueNanos = gateway.getMonotonicNanos() + REPORT_INTERVAL.toNanos();
    reportTask.ensureScheduled();
  }

  /** Returns false, because the response schedules the next report. */
  private boolean sendReport() {
    // A timer waits for half a pass of the loop on average. A request and its response each wait
    // for about as long.
    eventLoopLagNanos =
        (3 * eventLoopLagNanos + 2 * Math.max(0, gateway.getMonotonicNanos() - reportDueNanos)) / 4;
    int reportedDelayMs = delayMs;
    var _ =
        gateway
            .callLocalReplica(
                new Call<>(
                    FrameType.REPORT_PULL_DELAY,
                    body -> Wire.writeVarInt(body, reportedDelayMs),
                    ApplyTimeline::decode))
            .exceptionally(_ -> new ApplyTimeline(List.of()))
            .thenAccept(
                timeline -> {
                  measureDelay(timeline);
                  isReporting = false;
                  if (!cursors.isEmpty() || reportedDelayMs > 0) {
                    scheduleReport();
                  }
                });
    return false;
  }

  private void measureDelay(ApplyTimeline timeline) {
    long nowNanos = gateway.getMonotonicNanos();
    long wallTimeMs = gateway.getWallTimeMs();
    cursors.values().removeIf(cursor -> nowNanos - cursor.getResponseNanos() > MAX_IDLE_NANOS);
    delayMs = 0;
    for (PullCursor cursor : cursors.values()) {
      cursor.measureLag(nowNanos, wallTimeMs, timeline);
      delayMs = Math.max(delayMs, (int) cursor.getDelayMs());
    }
  }
}
