package io.pomelo.rocketmq.consumer;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.OffsetBases;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Corrects the offsets that consumers have kept from a history that a restore or a new topic has
 * replaced. In a broker group that was ever restored, each connection's first pull of a queue asks
 * the leader.
 */
final class RestoredOffsets {
  /** Where a pull starts. With {@code movesClient}, its client has to discard its buffer first. */
  record ResolvedOffset(long base, long offset, boolean movesClient) {}

  private final Gateway gateway;
  private final MessageReader reader;
  private final OffsetTracker tracker;
  private final Map<ClientSession, Set<GroupQueue>> checkedQueuesBySession = new HashMap<>();

  /** As of each leader's last answer; none if its group was never restored. */
  private final Map<Integer, Long> generationsByGroupId = new HashMap<>();

  RestoredOffsets(Gateway gateway, MessageReader reader, OffsetTracker tracker) {
    this.gateway = gateway;
    this.reader = reader;
    this.tracker = tracker;
  }

  /**
   * Translates the offset of a pull. A consumer that follows its group's offsets returns to them
   * from an earlier epoch, since its commits count only after that.
   */
  CompletableFuture<ResolvedOffset> resolveOffset(
      RemotingRequest request, ClientSession session, LocalQueue queue, long clientOffset) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
    // An orderly 4.x consumer pulls at -1 after its offset query has failed.
    if (request.getLong("queueOffset") < 0
        && Pull.isFromPushConsumer(request, session)
        && (consumer == null || consumer.isClustering())) {
      return gateway
          .readOffsets(queue, request.getGroup())
          .thenApply(
              state ->
                  new ResolvedOffset(
                      state.getOffsetBase(), Math.max(0, state.offsets().watermark()), false));
    }
    return gateway
        .getOffsetBases()
        .loadBase(queue)
        .thenCompose(
            base -> {
              long offset = OffsetBases.subtractBase(clientOffset, base);
              return offset >= 0
                  ? CompletableFuture.completedFuture(new ResolvedOffset(base, offset, false))
                  : gateway
                      .readOffsets(queue, request.getGroup())
                      .thenApply(
                          state -> resolveEarlierOffset(request, session, state, clientOffset));
            });
  }

  private static ResolvedOffset resolveEarlierOffset(
      RemotingRequest request, ClientSession session, GetOffsetsResponse state, long clientOffset) {
    ConsumerData consumer = session.findConsumer(request.getGroup());
    boolean isPushMember =
        consumer == null
            ? request.getLong("commitOffset", 0) > 0
            : consumer.isPushConsumer() && consumer.isClustering();
    long offset = state.resolveClientOffset(clientOffset);
    long groupOffset = Math.max(0, state.offsets().watermark());
    boolean movesClient = (isPushMember || state.isReset()) && offset >= groupOffset;
    return new ResolvedOffset(
        state.getOffsetBase(), movesClient ? groupOffset : offset, movesClient);
  }

  /** Returns whether the pull may be served without the leader's answer. */
  boolean isChecked(Pull pull) {
    return getGeneration(pull) == 0
        || checkedQueuesBySession
            .getOrDefault(pull.getSession(), Set.of())
            .contains(getQueue(pull));
  }

  /**
   * Returns false after it has reset the client to the offset that its group has in this history.
   */
  boolean checkPull(Pull pull, GetOffsetsResponse response) {
    if (response.restoreGeneration() > getGeneration(pull)) {
      generationsByGroupId.put(pull.getQueue().getGroupId(), response.restoreGeneration());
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
    long generation = getGeneration(pull);
    return generation == 0
        ? CompletableFuture.completedFuture(
            pull.isSequential() ? queue.startOffset() : queue.endOffset())
        : reader.searchReplayOffset(pull.getQueue(), RestoreGeneration.getStartTimeMs(generation));
  }

  private static GroupQueue getQueue(Pull pull) {
    return new GroupQueue(pull.getGroup(), pull.getQueue());
  }

  private long getGeneration(Pull pull) {
    return generationsByGroupId.getOrDefault(pull.getQueue().getGroupId(), 0L);
  }
}
