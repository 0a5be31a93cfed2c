package io.pomelo.server.verify;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.queue.QueueMerges;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.queue.EntryBatch;
import java.nio.ByteBuffer;

/**
 * What the broker's state says about one record.
 *
 * @param offset the queue offset of an index entry, {@link #TIMER} or {@link #HELD_MESSAGE}
 */
record Reference(
    long position, int size, int checksum, int queueId, int tagHash, long keyHash, long offset) {
  static final long TIMER = -1;

  /** A half message, or a message behind one. Only its position, size and checksum are known. */
  static final long HELD_MESSAGE = -2;

  static final int ENCODED_BYTES = 40;

  static Reference decode(ByteBuffer source) {
    return new Reference(
        source.getLong(),
        source.getInt(),
        source.getInt(),
        source.getInt(),
        source.getInt(),
        source.getLong(),
        source.getLong());
  }

  void encode(ByteBuf target) {
    target
        .writeLong(position)
        .writeInt(size)
        .writeInt(checksum)
        .writeInt(queueId)
        .writeInt(tagHash)
        .writeLong(keyHash)
        .writeLong(offset);
  }

  boolean isIndexEntry() {
    return offset >= 0;
  }

  /** Returns whether the intact record at {@code index} has this queue, tag and key. */
  boolean matchesRecord(QueueTable queues, ByteBuf records, int index) {
    return offset == HELD_MESSAGE
        || (matchesQueue(queues, records, index)
            && MessageRecord.getTagHash(records, index) == tagHash
            && matchesKeyHash(MessageRecord.getKeyHash(records, index)));
  }

  /** After a split, a record names an ancestor of its queue, and its key selects the queue. */
  private boolean matchesQueue(QueueTable queues, ByteBuf records, int index) {
    int namedQueueId = MessageRecord.getQueueId(records, index);
    long recordKeyHash = MessageRecord.getKeyHash(records, index);
    int ownerId = queues.getResolver().resolveQueue(namedQueueId, position, recordKeyHash);
    // A queue that has left is not resolved, and any sibling may report an entry without a hash.
    return namedQueueId == queueId
        || ownerId == queueId
        || queues.getResolver().resolveTimerQueue(namedQueueId, position, recordKeyHash) == queueId
        || QueueMerges.isStaged(queueId)
        || (isIndexEntry()
            && queues.getIndexStore().getLayout(queueId).findPart(offset) != null
            && (ownerId == QueueTable.NO_QUEUE || !EntryBatch.hasRoutingHash(checksum, keyHash)));
  }

  private boolean matchesKeyHash(long recordKeyHash) {
    return EntryBatch.hasRoutingHash(checksum, keyHash)
        ? recordKeyHash == keyHash
        : (int) recordKeyHash == (int) keyHash;
  }

  @Override
  public String toString() {
    String target = " (log position " + position + ", " + size + " bytes)";
    if (isIndexEntry()) {
      return "offset " + offset + " of queue " + queueId + target;
    }
    return (offset == TIMER ? "a timer for queue " + queueId : "a message that a transaction holds")
        + target;
  }
}
