package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The header of a READ_SHARD response, which the target logs unchanged. {@link PageItems} follow.
 *
 * @param cursor where the next page continues
 * @param heldCount the shard's held messages, or {@link #UNKNOWN_COUNT} if the page ends before
 *     them
 * @param remainingCount an estimate of the records that are still to copy
 * @param waitCause why a shard that has caught up cannot freeze; otherwise empty
 */
public record ShardPage(
    long moveId,
    long layoutHash,
    ImportCursor cursor,
    Status status,
    int heldCount,
    long remainingCount,
    String waitCause)
    implements Encodable {
  public static final int UNKNOWN_COUNT = -1;

  /** The position in this list is the wire value. */
  public enum Status {
    /** More is ready. */
    PARTIAL,
    /** The copy has caught up, but the shard cannot freeze. */
    WAITING,
    /** The copy has caught up, and the next request may ask for the freeze. */
    FREEZABLE,
    /** The target now has the whole state of the frozen shard. */
    COMPLETE
  }

  private static final List<Status> STATUSES = List.of(Status.values());

  /** Reads the header, and leaves the reader index at the first item. */
  public static ShardPage decode(ByteBuf source) {
    return new ShardPage(
        source.readLong(),
        source.readLong(),
        ImportCursor.decode(source),
        Wire.readEnum(source, STATUSES),
        source.readInt(),
        Wire.readVarLong(source),
        Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    cursor.encode(target.writeLong(moveId).writeLong(layoutHash));
    Wire.writeVarLong(
        target.writeByte(STATUSES.indexOf(status)).writeInt(heldCount), remainingCount);
    Wire.writeString(target, waitCause);
  }
}
