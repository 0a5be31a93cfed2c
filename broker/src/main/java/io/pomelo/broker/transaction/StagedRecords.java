package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.log.ReferenceChecksum;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a moving shard's held records, on the target. They are copied before the freeze,
 * which then only has to name them. This is replicated state.
 */
final class StagedRecords implements Encodable {
  /** An entry, its header and its share of the map. */
  static final int RECORD_BYTES = 192;

  /** The record at {@code position}, of which apply can read only {@code header}. */
  record StagedRecord(long position, GlobalRecordId originalId, ByteBuf header)
      implements Encodable {
    static StagedRecord decode(ByteBuf source) {
      return new StagedRecord(
          source.readLong(),
          GlobalRecordId.decode(source),
          Unpooled.wrappedBuffer(Wire.readBytes(source)));
    }

    @Override
    public void encode(ByteBuf target) {
      originalId.encode(target.writeLong(position));
      Wire.writeBytes(target, ByteBufUtil.getBytes(header));
    }
  }

  /** In the order of the positions, here and in the source. */
  private final SequencedMap<Long, StagedRecord> recordsBySourceId = new LinkedHashMap<>();

  static StagedRecords decode(ByteBuf source) {
    StagedRecords staged = new StagedRecords();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      staged.recordsBySourceId.put(source.readLong(), StagedRecord.decode(source));
    }
    return staged;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, getCount());
    recordsBySourceId.forEach((sourceId, record) -> record.encode(target.writeLong(sourceId)));
  }

  int getCount() {
    return recordsBySourceId.size();
  }

  void addRecord(long sourceId, ByteBuf buffer, int index, long position) {
    recordsBySourceId.put(
        sourceId,
        new StagedRecord(
            position,
            Objects.requireNonNull(RecordOrigin.findOrigin(buffer, index)).toGlobalId(),
            Unpooled.wrappedBuffer(
                ByteBufUtil.getBytes(buffer, index, MessageRecord.HEADER_SIZE))));
  }

  @Nullable StagedRecord findRecord(long sourceId) {
    return recordsBySourceId.get(sourceId);
  }

  long getLowestPosition() {
    return recordsBySourceId.isEmpty()
        ? Long.MAX_VALUE
        : recordsBySourceId.firstEntry().getValue().position();
  }

  void visitReferences(ReferenceScan.Visitor visitor) {
    for (StagedRecord record : recordsBySourceId.values()) {
      visitor.visitReference(
          record.position(),
          MessageRecord.getSize(record.header(), 0),
          ReferenceChecksum.of(record.header(), 0));
    }
  }
}
