package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.history.HistoryId;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.index.IndexEditor;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.QueueLayout;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The queues that this group has handed over, whose history their owners may still read. None of it
 * expires here: it stays until the owner has copied or expired it.
 */
public final class GivenUpQueues {
  /** No queue has this id, so a read finds its ancestor, and a release retains that. */
  public static final int UNKNOWN_QUEUE_ID = Integer.MAX_VALUE;

  /** No queue has this id either, and no request names it. */
  private static final int RELAY_QUEUE_ID = Integer.MAX_VALUE - 1;

  private static final String SECTION = "given-up-queues";

  /**
   * One queue that has left.
   *
   * @param layoutId the negative id under which the index store has the entries
   * @param ownerGroupId the group that took the queue over
   * @param namedQueueIds the ids that its records can name: its own, and its ancestors'
   * @param openedPosition no record below it belongs to the queue
   * @param closedPosition nor does any from it on
   * @param releasedOffset the owner no longer reads the offsets below it
   * @param isAncestor whether it stands for the owner's children of that queue, whose ids this
   *     group has lost in a restore
   */
  public record GivenUpQueue(
      HistoryId id,
      int layoutId,
      int ownerGroupId,
      List<Integer> namedQueueIds,
      long openedPosition,
      long closedPosition,
      long releasedOffset,
      HashRange hashRange,
      boolean isAncestor)
      implements Encodable {
    static GivenUpQueue decode(ByteBuf source) {
      return new GivenUpQueue(
          HistoryId.decode(source),
          source.readInt(),
          source.readInt(),
          Wire.readList(source, ByteBuf::readInt),
          source.readLong(),
          source.readLong(),
          source.readLong(),
          HashRange.decode(source),
          source.readBoolean());
    }

    /**
     * Returns whether a message of this queue belongs to its descendant with {@code range}. Those
     * without a key, and those of a queue selector, stay in the first child.
     */
    public boolean belongsTo(HashRange range, long keyHash) {
      long routingHash = KeyHash.getRoutingHash(keyHash);
      return (keyHash != KeyHash.NO_KEY && hashRange.contains(routingHash))
          ? range.contains(routingHash)
          : !isAncestor && range.start() == hashRange.start();
    }

    /** Returns whether the record at {@code position} that names a queue can be of this one. */
    public boolean mayHaveRecord(int namedQueueId, long position) {
      return position >= openedPosition
          && position < closedPosition
          && namedQueueIds.contains(namedQueueId);
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      Wire.writeList(
          target.writeInt(layoutId).writeInt(ownerGroupId), namedQueueIds, ByteBuf::writeInt);
      target.writeLong(openedPosition).writeLong(closedPosition).writeLong(releasedOffset);
      hashRange.encode(target);
      target.writeBoolean(isAncestor);
    }
  }

  private final QueueIndexStore indexStore;

  /** Oldest first. */
  private final Map<HistoryId, GivenUpQueue> queuesById = new LinkedHashMap<>();

  private final Map<Integer, HistoryId> idsByLayoutId = new TreeMap<>();

  /** Never repeats soon, so that a running read cannot continue in another queue. */
  private int lastLayoutId = QueueTable.NO_QUEUE;

  GivenUpQueues(Checkpoint checkpoint, QueueIndexStore indexStore) {
    this.indexStore = indexStore;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      lastLayoutId = section.readInt();
      Wire.readList(section, GivenUpQueue::decode)
          .forEach(queue -> queuesById.put(queue.id(), queue));
      queuesById.forEach((id, queue) -> idsByLayoutId.put(queue.layoutId(), id));
    }
  }

  public int getCount() {
    return queuesById.size();
  }

  public @Nullable GivenUpQueue findQueue(HistoryId id) {
    return queuesById.get(id);
  }

  public @Nullable GivenUpQueue findQueueByLayoutId(int layoutId) {
    HistoryId id = idsByLayoutId.get(layoutId);
    return id == null ? null : queuesById.get(id);
  }

  /** Returns the queue of {@code source}, or else an ancestor that has its messages, or null. */
  public @Nullable GivenUpQueue findHistory(HistorySource source) {
    GivenUpQueue queue = queuesById.get(source.id());
    return queue != null
        ? queue
        : queuesById.values().stream()
            .filter(
                other ->
                    other.isAncestor()
                        && other.id().topicId() == source.id().topicId()
                        && other.hashRange().contains(source.hashRange().start()))
            .min(Comparator.comparingLong(GivenUpQueue::releasedOffset))
            .orElse(null);
  }

  public List<GivenUpQueue> listQueues() {
    return List.copyOf(queuesById.values());
  }

  /** Retains the entries of a queue that is about to be removed. */
  void addQueue(
      HistoryId id,
      boolean isAncestor,
      IndexEditor.QueueState state,
      int ownerGroupId,
      List<Integer> namedQueueIds,
      long openedPosition,
      long closedPosition) {
    allocateLayoutId(id);
    indexStore.getEditor().retainHistory(id.queueId(), state, lastLayoutId);
    queuesById.put(
        id,
        new GivenUpQueue(
            id,
            lastLayoutId,
            ownerGroupId,
            namedQueueIds,
            openedPosition,
            closedPosition,
            0,
            state.range(),
            isAncestor));
  }

  /** Adds an ancestor that has only a remote part, during the command at {@code position}. */
  void addRelay(ResumedHistories.Relay relay, long position, long timestampMs) {
    HistorySource source = relay.history().source();
    HistoryId id = new HistoryId(source.id().topicId(), relay.queueIndex(), RELAY_QUEUE_ID);
    allocateLayoutId(id);
    indexStore.getEditor().relayHistory(lastLayoutId, relay.history(), position, timestampMs);
    queuesById.put(
        id,
        new GivenUpQueue(
            id,
            lastLayoutId,
            relay.ownerGroupId(),
            List.of(),
            position,
            position,
            0,
            source.hashRange(),
            /* isAncestor= */ true));
  }

  /** Makes {@code lastLayoutId} that of {@code id}, whose previous queue is removed. */
  private void allocateLayoutId(HistoryId id) {
    removeQueue(id);
    lastLayoutId = lastLayoutId == Integer.MIN_VALUE ? QueueTable.NO_QUEUE - 1 : lastLayoutId - 1;
    idsByLayoutId.put(lastLayoutId, id);
  }

  /** See {@link QueueMoves#releaseHistory}. */
  void releaseHistory(HistoryId id, long offset, long visiblePosition) {
    GivenUpQueue queue = queuesById.get(id);
    if (queue != null && offset >= indexStore.getEndOffset(queue.layoutId())) {
      removeQueue(id);
    } else if (queue != null && offset > queue.releasedOffset()) {
      indexStore.getEditor().trimHistory(queue.layoutId(), offset, visiblePosition);
      queuesById.put(
          id,
          new GivenUpQueue(
              id,
              queue.layoutId(),
              queue.ownerGroupId(),
              queue.namedQueueIds(),
              queue.openedPosition(),
              queue.closedPosition(),
              offset,
              queue.hashRange(),
              queue.isAncestor()));
    }
  }

  void removeQueue(HistoryId id) {
    GivenUpQueue queue = queuesById.remove(id);
    if (queue != null) {
      indexStore.deleteQueue(queue.layoutId());
      idsByLayoutId.remove(queue.layoutId());
    }
  }

  void removeTopic(int topicId) {
    for (GivenUpQueue queue : listQueues()) {
      if (queue.id().topicId() == topicId) {
        removeQueue(queue.id());
      }
    }
  }

  /** Returns a lower bound of the retained messages' visible positions, or Long.MAX_VALUE. */
  long findLowestVisiblePosition() {
    long lowestPosition = Long.MAX_VALUE;
    for (GivenUpQueue queue : queuesById.values()) {
      QueueLayout layout = indexStore.getLayout(queue.layoutId());
      if (!layout.parts().isEmpty()) {
        lowestPosition = Math.min(lowestPosition, layout.expiredPosition());
      }
    }
    return lowestPosition;
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (lastLayoutId != QueueTable.NO_QUEUE) {
      int layoutId = lastLayoutId;
      List<GivenUpQueue> queues = listQueues();
      builder.addSnapshotSection(
          SECTION, section -> Wire.writeList(section.writeInt(layoutId), queues));
    }
  }
}
