package io.pomelo.broker.transaction;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the held messages of sealed queues. A sealed queue gains none but by a split or a gather,
 * so one scan for each state of the metadata suffices, and the send path maintains no index for
 * this.
 */
public final class SealedQueueHolds {
  /** A row is reused once its message is released, so the position is compared too. */
  private record Hold(int row, long position) {}

  private final QueueTable queues;
  private final HeldMessages messages;
  private final Map<Integer, List<Hold>> holdsByQueueId = new HashMap<>();
  private @Nullable ClusterMetadata scannedMetadata;

  SealedQueueHolds(QueueTable queues, HeldMessages messages) {
    this.queues = queues;
    this.messages = messages;
  }

  /**
   * Returns the low 32 bits of the key hashes that must wait. A delayed half message blocks
   * nothing.
   */
  public List<Integer> listKeys(int queueId) {
    scanIfOutdated();
    List<Hold> holds = holdsByQueueId.get(queueId);
    if (holds == null) {
      return List.of();
    }
    return holds.stream()
        .filter(
            hold ->
                !isReleased(hold)
                    && !messages.isDelayed(hold.row())
                    && messages.getKeyHash(hold.row()) != KeyHash.NO_KEY)
        .map(hold -> (int) messages.getKeyHash(hold.row()))
        .distinct()
        .toList();
  }

  private boolean isReleased(Hold hold) {
    return hold.row() >= messages.getRowLimit()
        || messages.getSize(hold.row()) == 0
        || messages.getPosition(hold.row()) != hold.position();
  }

  @SuppressWarnings(
      "ReferenceEquality") // A decided gather changes the instance, but not the version.
  private void scanIfOutdated() {
    if (scannedMetadata == queues.getMetadata()) {
      return;
    }
    scannedMetadata = queues.getMetadata();
    holdsByQueueId.clear();
    for (int row = 0; row < messages.getRowLimit(); row++) {
      int queueId =
          messages.getSize(row) == 0
              ? QueueTable.NO_QUEUE
              : queues
                  .getResolver()
                  .resolveQueue(
                      messages.getQueueId(row),
                      messages.getPosition(row),
                      messages.getKeyHash(row));
      if (queueId != QueueTable.NO_QUEUE && queues.getSeals().isSealed(queueId)) {
        holdsByQueueId
            .computeIfAbsent(queueId, _ -> new ArrayList<>())
            .add(new Hold(row, messages.getPosition(row)));
      }
    }
  }
}
