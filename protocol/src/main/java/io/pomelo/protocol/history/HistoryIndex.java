package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Consecutive index entries from {@code firstOffset}. If that is above the requested offset, the
 * messages between had expired at the handover, unless {@code isLost}.
 *
 * @param isLost whether the group has released those messages, or has lost them in a restore
 */
public record HistoryIndex(long firstOffset, boolean isLost, List<Entry> entries)
    implements Encodable {
  /**
   * An offset that holds no message of the queue has the size 0.
   *
   * @param mayBeLate false if the message became visible soon after the time in its record
   */
  public record Entry(int size, int checksum, int tagHash, long keyHash, boolean mayBeLate)
      implements Encodable {
    public static final Entry ABSENT = new Entry(0, 0, 0, 0, false);

    public Entry {
      if (size == 0) {
        checksum = 0;
        tagHash = 0;
        keyHash = 0;
        mayBeLate = false;
      }
    }

    static Entry decode(ByteBuf source) {
      int size = Wire.readVarInt(source);
      return size == 0
          ? ABSENT
          : new Entry(
              size, source.readInt(), source.readInt(), source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, size);
      if (size > 0) {
        target.writeInt(checksum).writeInt(tagHash).writeLong(keyHash).writeBoolean(mayBeLate);
      }
    }
  }

  public static HistoryIndex ofLostRange(long endOffset) {
    return new HistoryIndex(endOffset, true, List.of());
  }

  public static HistoryIndex decode(ByteBuf source) {
    return new HistoryIndex(
        Wire.readVarLong(source), source.readBoolean(), Wire.readList(source, Entry::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, firstOffset);
    Wire.writeList(target.writeBoolean(isLost), entries);
  }
}
