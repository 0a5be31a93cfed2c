package io.pomelo.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SocketTransportTest {
  /** A write to freed memory aborts the JVM; see {@link DrainingIoUringHandler}. */
  @Test
  void endsIoUringEventLoopsWithoutCorruptingTheNativeHeap() {
    IntStream.range(0, 3000).parallel().forEach(_ -> startAndStopEventLoops());
  }

  private static void startAndStopEventLoops() {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            2, SocketTransport.selectAvailable(/* useIoUring= */ true).createIoHandlerFactory());
    for (int index = 0; index < 4; index++) {
      group.submit(() -> {}).syncUninterruptibly();
    }
    assertThat(
            group
                .shutdownGracefully(0, 1, TimeUnit.SECONDS)
                .awaitUninterruptibly(1, TimeUnit.MINUTES))
        .isTrue();
  }
}
