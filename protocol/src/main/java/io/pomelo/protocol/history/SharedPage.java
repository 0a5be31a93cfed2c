package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The messages of several queues that have inherited one index, and so have no offset in common.
 * Each record names its queue, and has a key in that queue's hash range. It needs format version 5.
 */
public record SharedPage(MessagePage page, List<Member> members) implements Encodable {
  /** Bounds a page's size, and the work of its import. More queues take several passes. */
  public static final int MAX_MEMBER_COUNT = 4096;

  /** A queue of which the page has all messages between two offsets. */
  public record Member(int queueId, long startOffset, long endOffset) implements Encodable {
    static Member decode(ByteBuf source) {
      return new Member(source.readInt(), Wire.readVarLong(source), Wire.readVarLong(source));
    }

    public boolean containsOffset(long offset) {
      return offset >= startOffset && offset < endOffset;
    }

    /** Returns the member without the offsets from {@code offset} on. */
    public Member truncateAt(long offset) {
      return new Member(queueId, startOffset, Math.min(endOffset, offset));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target.writeInt(queueId), startOffset);
      Wire.writeVarLong(target, endOffset);
    }
  }

  /** The result shares the bytes of {@code source}. */
  public static SharedPage decode(ByteBuf source) {
    return new SharedPage(
        MessagePage.decode(source), Wire.readList(source, MAX_MEMBER_COUNT, Member::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    page.encode(target);
    Wire.writeList(target, members);
  }
}
