package io.pomelo.rocketmq.consumer;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.rocketmq.session.ClientSession;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Refuses the locks that would reorder a key across a split, for causes that this group's leader
 * cannot see: a client's buffer, and the locks of other broker groups. A failed check refuses too.
 */
final class LockAdmission {
  private record QueueState(LocalQueue queue, GetOffsetsResponse state) {
    boolean mayHaveOutdatedBuffer() {
      return state.isReset() || (queue.metadata().isSealed() && state.offsets().watermark() > 0);
    }

    /** A client that is behind may repeat an open queue, because no successor is running. */
    boolean isOutdated(long clientOffset) {
      long groupOffset = state.getOffsetBase() + state.offsets().watermark();
      return clientOffset < groupOffset
          ? queue.metadata().isSealed()
          : clientOffset > groupOffset && state.isReset();
    }
  }

  private final Gateway gateway;
  private final OffsetTracker tracker;

  LockAdmission(Gateway gateway, OffsetTracker tracker) {
    this.gateway = gateway;
    this.tracker = tracker;
  }

  /** Returns {@code queues} without the sealed ones that the client must not lock yet. */
  CompletableFuture<List<LocalQueue>> filterPredecessors(
      ClientSession session, String group, List<LocalQueue> queues) {
    return discardOutdatedBuffers(
            session,
            group,
            queues.stream()
                .filter(
                    queue ->
                        queue.metadata().isSealed() && !tracker.hasLocked(session, group, queue))
                .toList())
        .thenCompose(
            refusedIds ->
                LeaderRequests.flatMapEach(
                    queues.stream()
                        .filter(queue -> !refusedIds.contains(queue.getQueueId()))
                        .toList(),
                    queue ->
                        checkAwaitsSuccessors(group, queue)
                            .thenApply(
                                mustWait -> mustWait ? List.<LocalQueue>of() : List.of(queue))));
  }

  /**
   * Returns the ids of the {@code queues} in which the client has an outdated buffer, which it
   * would handle as soon as it has the lock, and tells it to discard those.
   */
  CompletableFuture<Set<Integer>> discardOutdatedBuffers(
      ClientSession session, String group, List<LocalQueue> queues) {
    // The group's offsets are read first, so that a lock's holder never seems to be behind them.
    return LeaderRequests.mapEach(
            queues,
            queue ->
                gateway.readOffsets(queue, group).thenApply(state -> new QueueState(queue, state)))
        .thenCompose(
            states ->
                states.stream().anyMatch(QueueState::mayHaveOutdatedBuffer)
                    ? ConsumerReport.fetchBufferOffsets(session, group)
                        .thenApply(offsets -> discardBuffers(session, group, states, offsets))
                    : CompletableFuture.completedFuture(Set.<Integer>of()))
        .exceptionally(
            _ -> queues.stream().map(LocalQueue::getQueueId).collect(Collectors.toSet()));
  }

  private Set<Integer> discardBuffers(
      ClientSession session,
      String group,
      List<QueueState> states,
      Map<MessageQueue, Long> clientOffsets) {
    Set<Integer> queueIds = new HashSet<>();
    for (QueueState entry : states) {
      Long clientOffset = clientOffsets.get(entry.queue().toMessageQueue());
      if (clientOffset != null && entry.mayHaveOutdatedBuffer() && entry.isOutdated(clientOffset)) {
        tracker.discardBuffer(session, group, entry.queue(), entry.state().offsets().watermark());
        queueIds.add(entry.queue().getQueueId());
      }
    }
    return queueIds;
  }

  /**
   * Returns whether {@code queue} was reset, and a member may still run its earlier buffer of a
   * successor in another broker group. That lock is not renewed before the replay has ended.
   */
  private CompletableFuture<Boolean> checkAwaitsSuccessors(String group, LocalQueue queue) {
    if (!queue.metadata().isSealed()
        || queue.topic().listAllRanges().stream()
            .allMatch(range -> range.groupId() == gateway.getGroupId())) {
      return CompletableFuture.completedFuture(false);
    }
    return gateway
        .readOffsets(queue, group)
        .thenCompose(
            state ->
                LeaderRequests.mapEach(
                    state.isReset() ? listRemoteSuccessors(queue) : List.<LocalQueue>of(),
                    successor -> gateway.readOffsets(successor, group)))
        .thenApply(
            states ->
                states.stream()
                    .anyMatch(
                        state -> state.isReset() && state.isLocked() && state.awaitsHandover()))
        .exceptionally(_ -> true);
  }

  private List<LocalQueue> listRemoteSuccessors(LocalQueue queue) {
    return queue.topic().listQueues().stream()
        .filter(
            other ->
                other.groupId() != gateway.getGroupId()
                    && other.openedVersion() > queue.metadata().openedVersion()
                    && other.hashRange().findOverlap(queue.metadata().hashRange()) != null)
        .map(other -> new LocalQueue(queue.topic(), other))
        .toList();
  }
}
