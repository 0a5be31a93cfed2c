package io.pomelo.simulation.kernel;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Counts unreleased buffers. All are on the heap, so the garbage collector frees those of a killed
 * process. As with a pool, a new or released buffer holds arbitrary bytes.
 */
public final class TrackingAllocator extends AbstractByteBufAllocator {
  private static final byte FILL_BYTE = (byte) 0xA5;

  /** Makes the indexes of a received slice differ from those of its parent, as on a socket. */
  private static final int SLICE_OFFSET = 8;

  private int liveBufferCount;

  int getLiveBufferCount() {
    return liveBufferCount;
  }

  /**
   * Calls {@code receiver} with a buffer that holds {@code content} and is borrowed for the call.
   */
  public void lendBuffer(byte[] content, Consumer<ByteBuf> receiver) {
    ByteBuf parent =
        heapBuffer(SLICE_OFFSET + content.length).writerIndex(SLICE_OFFSET).writeBytes(content);
    receiver.accept(parent.slice(SLICE_OFFSET, content.length));
    parent.release();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    liveBufferCount++;
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      @Override
      protected byte[] allocateArray(int capacity) {
        byte[] array = new byte[capacity];
        Arrays.fill(array, FILL_BYTE);
        return array;
      }

      @Override
      protected void freeArray(byte[] array) {
        Arrays.fill(array, FILL_BYTE);
      }

      @Override
      protected void deallocate() {
        liveBufferCount--;
        super.deallocate();
      }
    };
  }
}
