package io.pomelo.broker.consumer.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.frame.DeferredFrame;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;

/** A DELIVER push, whose records the connection's network thread copies. */
record DeliverFrame(int streamId, EntryList entries) implements DeferredFrame {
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
  }
}
