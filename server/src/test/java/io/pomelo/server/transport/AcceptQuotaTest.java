package io.pomelo.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.Setting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AcceptQuotaTest {
  private static final int BUSY_COUNT = 512;
  private static final int PENDING_COUNT = 112;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1,
          executor ->
              new NetworkIoHandler(
                  SocketTransport.selectAvailable(false)
                      .createIoHandlerFactory()
                      .newHandler(executor),
                  () -> 0));
  private final List<Channel> acceptedChannels = new CopyOnWriteArrayList<>();
  private final List<FrameSocket> sockets = new ArrayList<>();
  private final CompletableFuture<Integer> readCountAtLastAccept = new CompletableFuture<>();
  private int readCount;

  @AfterEach
  void closeSockets() throws IOException {
    Sockets.closeEventLoops(group);
    for (FrameSocket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void busyConnectionsDoNotStarveNewOnes() throws Exception {
    assumeTrue(Epoll.isAvailable());
    HostPort address = FrameSocket.findFreeAddress();
    Sockets.bindListener(group, address, Setting.CLIENT_PORT, this::initializeChannel);
    for (int count = 0; count < BUSY_COUNT; count++) {
      sockets.add(new FrameSocket(address));
      sockets.getLast().writeBytes(new byte[100]);
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> acceptedChannels.size() == BUSY_COUNT);

    // The event loop cannot accept these before all other connections are readable.
    group
        .submit(
            () -> {
              for (int count = 0; count < PENDING_COUNT; count++) {
                sockets.add(new FrameSocket(address));
              }
              acceptedChannels.forEach(channel -> channel.config().setAutoRead(true));
              return true;
            })
        .get();

    assertThat(readCountAtLastAccept.get(1, TimeUnit.MINUTES)).isLessThanOrEqualTo(4 * BUSY_COUNT);
  }

  /** Makes the channel read one byte in each round, once it reads. */
  private void initializeChannel(Channel channel) {
    channel
        .config()
        .setAutoRead(false)
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(1).maxMessagesPerRead(1));
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ((ByteBuf) message).release();
                readCount++;
              }
            });
    acceptedChannels.add(channel);
    if (acceptedChannels.size() == BUSY_COUNT + PENDING_COUNT) {
      readCountAtLastAccept.complete(readCount);
    }
  }
}
