package io.pomelo.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import io.netty.util.NetUtil;
import io.pomelo.protocol.ErrorCode;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HostResolutionTest {
  private static final String CONNECTED = "connected";
  private static final InetAddress LIVE = NetUtil.createInetAddressFromIpAddressString("127.0.0.1");
  private static final InetAddress DEAD = NetUtil.createInetAddressFromIpAddressString("127.0.0.2");

  @AutoClose private final NettyRuntime runtime = new NettyRuntime();
  @AutoClose private final ServerSocket node = new ServerSocket(0, 50, LIVE);

  HostResolutionTest() throws IOException {}

  @Test
  void triesEveryAddressAndThenPrefersTheOneThatHasNotFailed() {
    HostResolver resolver = new HostResolver(host -> List.of(DEAD, LIVE), host -> List.of());

    assertThat(connectToNode(resolver)).isEqualTo(CONNECTED);
    assertThat(resolver.resolveAddresses(getAddress())).containsExactly(LIVE, DEAD);
  }

  @Test
  void usesAChangedAddressWhileTheCacheHasTheOldOne() {
    HostResolver resolver = new HostResolver(host -> List.of(DEAD), host -> List.of(LIVE));

    assertThat(connectToNode(resolver)).contains("refused");
    await().until(() -> connectToNode(resolver).equals(CONNECTED));
  }

  @Test
  void reportsAnUnknownHost() {
    assertThat(connectToNode(new HostResolver(host -> List.of(), host -> List.of())))
        .isEqualTo("unknown host");
  }

  @Test
  void uncachedLookupSeesAChangedRecordAtOnce() throws IOException {
    AtomicReference<InetAddress> record = new AtomicReference<>(DEAD);
    try (DatagramSocket nameServer = new DatagramSocket(0, LIVE)) {
      new Thread(() -> answerQueries(nameServer, record)).start();
      var nameServers =
          new SingletonDnsServerAddressStreamProvider(
              new InetSocketAddress(LIVE, nameServer.getLocalPort()));

      assertThat(NameLookups.lookUpUncached("node.test.", nameServers)).containsOnly(DEAD);
      record.set(LIVE);
      assertThat(NameLookups.lookUpUncached("node.test.", nameServers)).containsOnly(LIVE);
    }
  }

  /** Answers each query with one A record that is valid for an hour, until the socket closes. */
  private static void answerQueries(DatagramSocket socket, AtomicReference<InetAddress> record) {
    try {
      while (true) {
        byte[] bytes = new byte[512];
        DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
        socket.receive(packet);
        int nameEnd = 12;
        while (bytes[nameEnd] != 0) {
          nameEnd++;
        }
        ByteBuffer response = ByteBuffer.wrap(bytes).position(2);
        response.putShort((short) 0x8180).putShort((short) 1).putShort((short) 1).putInt(0);
        response.position(nameEnd + 5).putShort((short) 0xC00C).putInt(0x00010001).putInt(3600);
        response.putShort((short) 4).put(record.get().getAddress());
        packet.setLength(response.position());
        socket.send(packet);
      }
    } catch (IOException e) {
      // The test has closed the socket.
    }
  }

  private ServerAddress getAddress() {
    return new ServerAddress("node.test", node.getLocalPort());
  }

  /** Returns {@link #CONNECTED} or the reason of the failure. */
  private String connectToNode(HostResolver resolver) {
    CompletableFuture<String> result = new CompletableFuture<>();
    Connection.Listener listener =
        new Connection.Listener() {
          @Override
          public void onConnected() {
            result.complete(CONNECTED);
          }

          @Override
          public void onFrame(ByteBuf frame) {}

          @Override
          public void onClosed(String reason) {
            result.complete(reason);
          }

          @Override
          public void onRefused(ErrorCode errorCode, String reason) {
            result.complete(reason);
          }
        };
    runtime.execute(() -> runtime.connect(getAddress(), resolver, listener));
    return result.join();
  }
}
