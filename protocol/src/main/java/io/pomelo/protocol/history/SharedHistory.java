package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;

/**
 * Answers a {@link ReadHistoryMessagesRequest} with a {@link Query}: the messages of the given-up
 * queues that share an index with the requested one.
 *
 * @param isKeyed false for the page of one queue that can have messages without a key in its range
 */
public record SharedHistory(MessagePage page, List<Queue> queues, boolean isKeyed)
    implements Encodable {
  /** Tells the owner to copy its queue alone. */
  public static final SharedHistory NONE =
      new SharedHistory(new MessagePage(0, 0, 0, Unpooled.EMPTY_BUFFER), List.of(), false);

  /**
   * Asks for a page from {@code offset} that ends with the record that reaches {@code maxBytes}.
   *
   * @param isSplit whether several of the owner's queues have inherited this one's history
   */
  public record Query(long offset, int maxBytes, boolean isSplit) implements Encodable {
    static Query decode(ByteBuf source) {
      return new Query(Wire.readVarLong(source), Wire.readVarInt(source), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target, offset);
      Wire.writeVarInt(target, maxBytes);
      target.writeBoolean(isSplit);
    }
  }

  /** The page omits no message of this queue between two offsets, which may lie outside it. */
  public record Queue(HistoryId id, HashRange hashRange, long startOffset, long endOffset)
      implements Encodable {
    static Queue decode(ByteBuf source) {
      return new Queue(
          HistoryId.decode(source),
          HashRange.decode(source),
          Wire.readVarLong(source),
          Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      hashRange.encode(target);
      Wire.writeVarLong(target, startOffset);
      Wire.writeVarLong(target, endOffset);
    }
  }

  /** The result shares the bytes of {@code source}. */
  public static SharedHistory decode(ByteBuf source) {
    return new SharedHistory(
        MessagePage.decode(source),
        Wire.readList(source, SharedPage.MAX_MEMBER_COUNT, Queue::decode),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    page.encode(target);
    Wire.writeList(target, queues);
    target.writeBoolean(isKeyed);
  }
}
