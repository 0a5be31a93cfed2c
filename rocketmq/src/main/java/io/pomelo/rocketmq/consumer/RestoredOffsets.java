package io.pomelo.rocketmq.consumer;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.rocketmq.cluster.MessageReader;
import io.pomelo.rocketmq.session.ClientSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Corrects the offsets that consumers have kept from a history that a restore has replaced. In a
 * broker group that was ever restored, each connection's first pull of a queue asks the leader.
 */
final class RestoredOffsets {
  private final MessageReader reader;
  private final OffsetTracker tracker;
  private final Map<ClientSession, Set<GroupQueue>> checkedQueuesBySession = new HashMap<>();

  /** As of the leader's last answer; 0 if the group was never restored. */
  private long generation;

  RestoredOffsets(MessageReader reader, OffsetTracker tracker) {
    this.reader = reader;
    this.tracker = tracker;
  }

  /** Returns whether the pull may be served without the leader's answer. */
  boolean isChecked(Pull pull) {
    return generation == 0
        || checkedQueuesBySession
            .getOrDefault(pull.getSession(), Set.of())
            .contains(getQueue(pull));
  }

  /**
   * Returns false after it has reset the client to the offset that its group has in this history.
   */
  boolean checkPull(Pull pull, GetOffsetsResponse response) {
    if (response.restoreGeneration() > generation) {
      generation = response.restoreGeneration();
      checkedQueuesBySession.values().forEach(Set::clear);
    }
    if (isChecked(pull)) {
      return true;
    }
    ClientSession session = pull.getSession();
    if (!session.getConnection().isOpen()) {
      return false;
    }
    if (!checkedQueuesBySession.containsKey(session)) {
      session.getConnection().addCloseListener(() -> checkedQueuesBySession.remove(session));
    }
    Set<GroupQueue> queues = checkedQueuesBySession.computeIfAbsent(session, _ -> new HashSet<>());
    if (queues.size() == ClientOffsets.MAX_STATES_PER_CONNECTION) {
      queues.clear();
    }
    queues.add(getQueue(pull));
    long watermark = response.offsets().watermark();
    if (response.isReset() && pull.getOffset() > watermark) {
      tracker.moveClient(session, pull.getGroup(), pull.getQueue(), watermark);
      return false;
    }
    return true;
  }

  /**
   * Returns where a consumer continues whose offset is beyond the queue's end. That offset may
   * belong to an earlier queue with this number, or to a lost history. Its group's own skips
   * nothing, and neither does the first message since the restore. Only an application that chooses
   * each offset itself is told the end.
   */
  CompletableFuture<Long> findValidOffset(Pull pull, QueueDescription queue) {
    if (queue.watermark() != QueueDescription.NO_SUBSCRIPTION) {
      return CompletableFuture.completedFuture(queue.watermark());
    }
    return generation == 0
        ? CompletableFuture.completedFuture(
            pull.isSequential() ? queue.startOffset() : queue.endOffset())
        : reader.searchReplayOffset(pull.getQueue(), RestoreGeneration.getStartTimeMs(generation));
  }

  private static GroupQueue getQueue(Pull pull) {
    return new GroupQueue(pull.getGroup(), pull.getQueue().getQueueId());
  }
}
