package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.frame.DeferredFrame;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.util.Queue;

/**
 * A DELIVER push, whose records the connection's network thread copies.
 *
 * @param spareLists receives {@code entries} for reuse
 */
record DeliverFrame(int streamId, EntryList entries, Queue<EntryList> spareLists)
    implements DeferredFrame {
  private static final int MAX_SPARE_LISTS = 4;

  @Override
  public int getSize() {
    return Frames.HEADER_SIZE + Integer.BYTES + entries.getEncodedSize();
  }

  @Override
  public ByteBuf encode(ByteBufAllocator allocator) {
    try {
      ByteBuf frame = allocator.buffer(getSize());
      Frames.beginFrame(frame, FrameType.DELIVER, Frames.NO_REQUEST_ID);
      entries.writeEntries(frame.writeInt(streamId));
      Frames.endFrame(frame);
      return frame;
    } finally {
      release();
    }
  }

  @Override
  public void release() {
    entries.release();
    if (spareLists.size() < MAX_SPARE_LISTS) {
      spareLists.add(entries);
    }
  }
}
