package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.transaction.FifoMerger.DeferredMessage;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.index.IndexEntries;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The next index entries of the queue with {@code rank}. Apply ignores a page unless the copy is at
 * {@code rank} and {@code cursorOffset}.
 *
 * @param mergeId the position of the BEGIN_MERGE
 * @param startOffset above {@code cursorOffset} only if the queue has no earlier message
 * @param entries by offset. The other offsets up to {@code endOffset} have no message, or one of
 *     {@code deferred}
 */
record MergePage(
    long mergeId,
    int rank,
    long cursorOffset,
    long startOffset,
    long endOffset,
    List<Entry> entries,
    List<DeferredMessage> deferred)
    implements Encodable {
  /** An index entry, with the {@code attribute} of an imported one. */
  record Entry(
      long offset, long position, int size, int checksum, int tagHash, long keyHash, long attribute)
      implements Encodable {
    static Entry decode(ByteBuf source) {
      return new Entry(
          Wire.readVarLong(source),
          Wire.readVarLong(source),
          Wire.readVarInt(source),
          source.readInt(),
          source.readInt(),
          source.readLong(),
          Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target, offset);
      Wire.writeVarLong(target, position);
      Wire.writeVarInt(target, size);
      Wire.writeVarLong(target.writeInt(checksum).writeInt(tagHash).writeLong(keyHash), attribute);
    }
  }

  static MergePage decode(ByteBuf source) {
    return new MergePage(
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readList(source, Entry::decode),
        Wire.readList(source, DeferredMessage::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target.writeLong(mergeId), rank);
    Wire.writeVarLong(target, cursorOffset);
    Wire.writeVarLong(target, startOffset);
    Wire.writeVarLong(target, endOffset);
    Wire.writeList(target, entries);
    Wire.writeList(target, deferred);
  }

  boolean isEmpty() {
    return startOffset == endOffset;
  }

  /** Returns all offsets of the page, with those entries whose key hash passes {@code filter}. */
  IndexEntries selectEntries(LongPredicate filter) {
    IndexEntries selected = new IndexEntries((int) (endOffset - startOffset));
    selected.reset(startOffset);
    for (Entry entry : entries) {
      if (filter.test(entry.keyHash())) {
        selected.addAbsentEntries(entry.offset());
        selected.addEntry(
            entry.position(),
            entry.size(),
            entry.checksum(),
            entry.tagHash(),
            entry.keyHash(),
            entry.attribute());
      }
    }
    selected.addAbsentEntries(endOffset);
    return selected;
  }
}
