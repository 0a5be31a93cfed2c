package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.consumer.StaleOffsets;
import io.pomelo.rocketmq.session.ClientSession;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Remembers each connection's last offsets under the names that its client has for the queues. A
 * name outlives its queue if the topic is created again.
 */
final class ClientPositions {
  private record QueueName(String group, String topic, int homeGroupId, int number) {}

  /** What one connection has done under one name. An offset is -1 while it is unknown. */
  static final class Position {
    /** Identifies the queue to which the offsets belong. */
    long stableId;

    long requestedOffset = -1;
    long nextOffset = -1;

    /** The client's last commit, or else its start. */
    long reportedOffset = -1;

    /** The lowest offset that was served below {@link #reportedOffset} since that changed. */
    long rewoundOffset = -1;

    /** The answer to an offset query since the last pull. */
    long queriedOffset = -1;

    final ReadCursor cursor = new ReadCursor();

    /** For requests without a group: the broker group that has answered the last range query. */
    int rangeQueryGroupId = -1;

    /** The log position of that answer. */
    long rangeQueryPosition;

    boolean hasQueried;
    boolean isPushConsumer;

    /** Whether the topic had sealed queues at a pull; see {@link MergedOffsets}. */
    boolean mayPassMerge;

    /** The last offset whose response was discarded because it may have passed a merge. */
    long repeatedOffset = -1;

    /** The queue's end in the last response to a lite pull. */
    long endOffset = -1;

    /** When a lite-pull consumer's replay continues without a report of its progress. */
    OptionalLong pauseDeadlineNanos = OptionalLong.empty();

    /** When the last pull arrived; for requests without a group, the last range query. */
    OptionalLong requestedNanos = OptionalLong.empty();

    /** When the client was last granted the queue's lock. */
    OptionalLong lockedNanos = OptionalLong.empty();

    /** When the client has discarded the buffer of a lock that it had lost. */
    OptionalLong discardDeadlineNanos = OptionalLong.empty();

    /** Whether the client awaits the lock, and only its commits can show that it has a buffer. */
    boolean lacksBufferReport;

    /** Whether another holder of the lock may have committed more than this client has handled. */
    boolean isResuming;

    /** The offset of a lite-pull consumer's last seek. */
    long seekOffset = -1;

    /** The number of consecutive seeks to {@link #seekOffset}, up to that of a loop. */
    int seekCount;

    /** From here to {@link #nextOffset}, a lite-pull consumer's responses had no message. */
    long skippedFromOffset = -1;

    /** Set if the pulls before {@link #skippedFromOffset} are unknown. */
    @Nullable SkippedRangeCheck skippedRangeCheck;

    /** Null before the first pull. */
    @Nullable ServedOffsets served;

    /** Returns what a pull consumer may still commit if it is moved at {@code pullOffset}. */
    StaleOffsets findStaleOffsets(long pullOffset) {
      StaleOffsets stale = StaleOffsets.between(reportedOffset, pullOffset);
      return rewoundOffset < 0
          ? stale
          : stale.spanWith(StaleOffsets.between(rewoundOffset, rewoundOffset));
    }

    boolean isUnused() {
      return !hasQueried && requestedOffset < 0 && reportedOffset < 0;
    }

    boolean belongsTo(LocalQueue queue) {
      return stableId == queue.getStableId();
    }
  }

  private final Map<ClientSession, Map<QueueName, Position>> positionsBySession = new HashMap<>();
  private final long maxCount;
  private long positionCount;

  ClientPositions(long maxCount) {
    this.maxCount = maxCount;
  }

  /** Returns the mutable position. At the node's limit, a new one is not retained. */
  Position getPosition(ClientSession session, String group, LocalQueue queue) {
    QueueName name =
        new QueueName(group, queue.topic().name(), queue.getHomeGroupId(), queue.getNumber());
    Position position = positionsBySession.getOrDefault(session, Map.of()).get(name);
    if (position == null) {
      position = new Position();
      position.stableId = queue.getStableId();
      if (positionCount < maxCount && session.getConnection().isOpen()) {
        positionsBySession.computeIfAbsent(session, this::createTable).put(name, position);
        positionCount++;
      }
    }
    return position;
  }

  private Map<QueueName, Position> createTable(ClientSession session) {
    Map<QueueName, Position> positions = new HashMap<>();
    session
        .getConnection()
        .addCloseListener(
            () -> {
              positionsBySession.remove(session);
              positionCount -= positions.size();
            });
    return positions;
  }
}
