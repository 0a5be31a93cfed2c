package io.pomelo.rocketmq.consumer;

import io.pomelo.client.consumer.source.HandoverQuery;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.protocol.growth.HandoverState;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.rocketmq.consumer.ClientPositions.Position;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Keeps each key in order for an orderly broadcast consumer. It commits nothing and its locks
 * exclude nobody, so its own report has to show that it has finished a queue's predecessors.
 */
final class BroadcastHandover {
  private BroadcastHandover() {}

  /** Returns a future that succeeds once {@code pull} has the keys that must wait. */
  static CompletableFuture<Void> loadPendingKeys(
      Gateway gateway, Pull pull, Position position, ConsumerReport report) {
    LocalQueue queue = pull.getQueue();
    if (report.isTimeout() && pull.getSession().getVersion() >= RemotingHeader.VERSION_4_9_3) {
      pull.setPendingKeys(_ -> true);
      return CompletableFuture.allOf();
    }
    CompletableFuture<List<HandoverState>> states =
        !report.isOrderly() || report.offsets().isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : readStates(gateway, queue, report);
    return states.thenAccept(
        predecessors -> {
          if (HandoverGate.applyStates(pull, predecessors)) {
            position.broadcastHandedOverVersion = queue.metadata().openedVersion();
          }
        });
  }

  private static CompletableFuture<List<HandoverState>> readStates(
      Gateway gateway, LocalQueue queue, ConsumerReport report) {
    List<QueueMetadata> predecessors = queue.topic().listPredecessors(queue.metadata());
    return HandoverQuery.readStates(gateway.getCluster(), queue.topic(), queue.metadata(), "")
        .thenCompose(
            states ->
                LeaderRequests.mapEach(
                    IntStream.range(0, states.size()).boxed().toList(),
                    index ->
                        addBacklog(
                            gateway,
                            new LocalQueue(queue.topic(), predecessors.get(index)),
                            states.get(index),
                            report)));
  }

  private static CompletableFuture<HandoverState> addBacklog(
      Gateway gateway, LocalQueue predecessor, HandoverState state, ConsumerReport report) {
    long clientOffset = report.offsets().getOrDefault(predecessor.toMessageQueue(), 0L);
    return gateway
        .readOffsets(predecessor, "")
        .thenApply(
            offsets ->
                new HandoverState(
                    state.handoverOffset(),
                    offsets.resolveClientOffset(clientOffset) < state.handoverOffset(),
                    List.of(),
                    state.heldKeys()));
  }
}
