package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Asks the source of a move for the next {@link ShardPage}.
 *
 * @param layoutHash identifies the move's queues, on which both groups must agree
 * @param nextOffsets for each of those queues, the next offset to copy, or {@link #NOT_STARTED}
 * @param mayFreeze whether the source may freeze the shard before it reads
 * @param minHorizonMs the target may have dropped any timer that is due by this time
 * @param maxBytes a page ends with the record that reaches this size. With 0, it only restarts the
 *     queues whose copies have all been acknowledged, which frees their space
 * @param maxHeldCount the held messages for which the target has memory
 * @param acceptsSharedPages whether the target has format version 5
 */
public record ReadShardRequest(
    long moveId,
    long layoutHash,
    ImportCursor cursor,
    List<Long> nextOffsets,
    boolean mayFreeze,
    long minHorizonMs,
    int maxBytes,
    int maxHeldCount,
    boolean acceptsSharedPages)
    implements Encodable {
  public static final long NOT_STARTED = -1;

  /** With one more record of the largest size, a page still fits into a command. */
  public static final int MAX_PAGE_BYTES = 2 << 20;

  public ReadShardRequest {
    Limits.checkLimit("page size", maxBytes, MAX_PAGE_BYTES, "bytes");
  }

  public static ReadShardRequest decode(ByteBuf source) {
    return new ReadShardRequest(
        source.readLong(),
        source.readLong(),
        ImportCursor.decode(source),
        Wire.readList(source, offset -> Wire.readVarLong(offset) - 1),
        source.readBoolean(),
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    cursor.encode(target.writeLong(moveId).writeLong(layoutHash));
    Wire.writeList(target, nextOffsets, (list, offset) -> Wire.writeVarLong(list, offset + 1));
    Wire.writeVarInt(target.writeBoolean(mayFreeze).writeLong(minHorizonMs), maxBytes);
    Wire.writeVarInt(target, maxHeldCount);
    target.writeBoolean(acceptsSharedPages);
  }
}
