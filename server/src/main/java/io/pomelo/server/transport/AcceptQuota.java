package io.pomelo.server.transport;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Lets a listener accept connections in proportion to the other work of a round. By itself, Netty's
 * epoll listener accepts one, and thousands of busy connections make rounds so long that new ones
 * time out in the kernel's queue. A high fixed number would let a storm of connections delay the
 * existing ones.
 */
final class AcceptQuota extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int EVENTS_PER_ACCEPT = 8;

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int remainingCount;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        remainingCount = NetworkIoHandler.getPreviousEventCount() / EVENTS_PER_ACCEPT;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
        return remainingCount-- > 0;
      }

      @Override
      public int guess() {
        return 0;
      }
    };
  }
}
