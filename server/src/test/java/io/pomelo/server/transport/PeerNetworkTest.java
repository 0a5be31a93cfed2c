package io.pomelo.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslProvider;
import io.pomelo.client.runtime.ConnectionSecurity;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterSecurity;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.server.layout.LoopbackLayout;
import io.pomelo.server.security.NodeSecurity;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource(IoVariants.SOURCE)
class PeerNetworkTest {
  private static final long HEAVY_BYTES_PER_SECOND = 256 << 10;

  private record Received(PeerFrameType type, int sourceNodeId, int size) {}

  private final List<Peer> peers = new ArrayList<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @Parameter private IoOptions options;
  private int basePort;
  private BootstrapPlan clusterPlan;

  @BeforeEach
  void createPlan() throws IOException {
    basePort = FreePorts.findBasePort(2);
    clusterPlan =
        new BootstrapPlan(
            UUID.randomUUID(),
            IntStream.range(0, 2)
                .mapToObj(
                    nodeId ->
                        new NodeDescriptor(
                            nodeId, 0, UUID.randomUUID(), "", getAddress(nodeId).toString()))
                .toList(),
            List.of(0));
  }

  @AfterEach
  void stopPeers() {
    peers.forEach(peer -> peer.network.close());
    peers.forEach(peer -> peer.thread.close());
    assertThat(failures).isEmpty();
  }

  @Test
  void deliversMessagesInOrderFromBeforeTheConnectionExists() throws IOException {
    Peer sender = new Peer(0, clusterPlan);
    Peer receiver = new Peer(1, clusterPlan);

    sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);
    sender.sendMessage(PeerFrameType.CONTROLLER_MESSAGE, 16 << 20);
    sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 3);

    await()
        .untilAsserted(
            () ->
                assertThat(receiver.messages)
                    .containsExactly(
                        new Received(PeerFrameType.BROKER_MESSAGE, 0, 1),
                        new Received(PeerFrameType.CONTROLLER_MESSAGE, 0, 16 << 20),
                        new Received(PeerFrameType.BROKER_MESSAGE, 0, 3)));
    sender.thread.close();
    await().until(() -> receiver.disconnectedNodeIds.contains(0));
  }

  @Test
  void keepsTheOrderWhileTheTrafficMovesAChannelBetweenThreads() throws IOException {
    checkChannelMoves(new Peer(0, clusterPlan), new Peer(1, clusterPlan));
  }

  @Test
  void movesASecuredChannelBetweenThreads(@TempDir Path directory) throws IOException {
    LoopbackLayout.writeSettings(directory, 1, new Settings());
    new ClusterSecurity(new ClusterDirectory(directory)).secureNodes(false);
    try (NodeSecurity security =
        NodeSecurity.loadIfConfigured(new ClusterDirectory(directory).readConfigs().getFirst())) {
      checkChannelMoves(new Peer(0, clusterPlan, security), new Peer(1, clusterPlan, security));
    }
  }

  private void checkChannelMoves(Peer sender, Peer receiver) {
    assumeFalse(SocketTransport.selectAvailable(options.useIoUring()) == SocketTransport.IO_URING);
    List<Integer> sentSizes = new ArrayList<>();

    sendUntilWrittenBy("peer-sender", 16 << 10, sender, receiver, sentSizes);
    sendUntilWrittenBy("replica", 1, sender, receiver, sentSizes);
    sendUntilWrittenBy("peer-sender", 16 << 10, sender, receiver, sentSizes);

    assertThat(receiver.messages.stream().map(Received::size)).containsExactlyElementsOf(sentSizes);
    assertThat(sender.disconnectedNodeIds).isEmpty();
    receiver.thread.close();
    await().until(() -> sender.disconnectedNodeIds.contains(1));
  }

  /** Sends bursts of messages of distinct sizes, and waits for each burst's arrival. */
  private static void sendUntilWrittenBy(
      String threadName, int minSize, Peer sender, Peer receiver, List<Integer> sentSizes) {
    await()
        .atMost(Duration.ofSeconds(60))
        .pollInterval(Duration.ofMillis(50))
        .until(
            () -> {
              for (int index = 0; index < 16; index++) {
                sentSizes.add(minSize + sentSizes.size() % 256);
                sender.sendMessage(PeerFrameType.BROKER_MESSAGE, sentSizes.getLast());
              }
              await()
                  .pollInterval(Duration.ofMillis(5))
                  .until(() -> receiver.messages.size() == sentSizes.size());
              return sender.releasingThreadName.startsWith(threadName);
            });
  }

  @Test
  void reportsADisconnectionAndReconnects() throws IOException {
    Peer sender = new Peer(0, clusterPlan);
    Peer receiver = new Peer(1, clusterPlan);
    sendUntilReceived(sender, receiver);

    receiver.thread.close();
    await().until(() -> sender.disconnectedNodeIds.contains(1));
    ByteBuf droppedMessage = sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);
    await().until(() -> droppedMessage.refCnt() == 0);

    sendUntilReceived(sender, new Peer(1, clusterPlan));
  }

  @Test
  void reportsTheProgressOfAnIncompleteFrame() throws IOException {
    Peer receiver = new Peer(1, clusterPlan);
    try (FrameSocket socket = new FrameSocket(getAddress(1))) {
      socket.writeBytes(encodeHelloAndMessage(new PeerHello(clusterPlan.clusterId(), 0, 1, 1)));
      socket.writeBytes(ByteBufUtil.getBytes(Unpooled.buffer().writeInt(1 << 20)));

      await()
          .until(
              () -> {
                socket.writeBytes(new byte[] {1});
                return receiver.transferringNodeIds.contains(0);
              });
      assertThat(receiver.messages).hasSize(1);
    }
  }

  @Test
  void dropsBrokerMessagesOfAnotherGroup() throws IOException {
    Peer receiver = new Peer(1, clusterPlan);
    Peer sender = new Peer(0, clusterPlan);
    sender.groupId = 1;

    await()
        .until(
            () -> {
              sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);
              sender.sendMessage(PeerFrameType.CONTROLLER_MESSAGE, 1);
              return !receiver.messages.isEmpty();
            });

    assertThat(receiver.messages)
        .extracting(Received::type)
        .containsOnly(PeerFrameType.CONTROLLER_MESSAGE);
  }

  @Test
  void givesThePlanToANodeThatHasNone() throws IOException {
    Peer receiver = new Peer(1, null);

    sendUntilReceived(new Peer(0, clusterPlan), receiver);

    assertThat(receiver.plan).isEqualTo(clusterPlan);
  }

  @Test
  void givesThePlanOfALaterGenerationToAConnectedNode() throws IOException {
    Peer sender = new Peer(0, clusterPlan);
    Peer receiver = new Peer(1, clusterPlan);
    sendUntilReceived(sender, receiver);

    receiver.plan = clusterPlan.relocateNodes(List.of(), /* wallTimeMs= */ 1_000_000);
    sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);

    await().until(() -> sender.plan.equals(receiver.plan));
  }

  @Test
  void givesNoPlanToANodeThatWouldDisconnect() throws IOException {
    new Peer(1, clusterPlan.relocateNodes(List.of(), /* wallTimeMs= */ 1_000_000));
    try (FrameSocket socket = new FrameSocket(getAddress(1))) {
      socket.writeBytes(encodeHelloAndMessage(new PeerHello(clusterPlan.clusterId(), 0, 1, 1)));
      socket.writeBytes(ByteBufUtil.getBytes(Unpooled.buffer().writeInt(1).writeByte(255)));

      assertThat(PeerFrameType.readType(socket.readFrame().skipBytes(Integer.BYTES)))
          .as("the first reply, which is that to the unknown frame")
          .isEqualTo(PeerFrameType.REJECTION);
    }
  }

  @Test
  void rejectsAnInvalidHelloWithItsCause() throws IOException {
    Peer receiver = new Peer(1, clusterPlan);

    assertThat(readRejection(new PeerHello(UUID.randomUUID(), 0, 1, 1)))
        .contains("belongs to cluster " + clusterPlan.clusterId());
    assertThat(readRejection(new PeerHello(clusterPlan.clusterId(), 0, 2, 1)))
        .isEqualTo("this is node 1, not node 2");
    assertThat(readRejection(hello -> hello.writeByte(9))).contains("peer protocol version 9");
    assertThat(readRejection(hello -> hello.writeByte(1))).isNotEmpty();
    assertThat(receiver.messages).isEmpty();
  }

  private static byte[] encodeHelloAndMessage(Encodable hello) {
    ByteBuf stream = Unpooled.buffer().writeInt(0).writeByte(0);
    hello.encode(stream);
    stream.setInt(0, stream.readableBytes() - Integer.BYTES).writeInt(1).writeByte(1);
    return ByteBufUtil.getBytes(stream);
  }

  /** Sends a HELLO and a message in one write. */
  private String readRejection(Encodable hello) throws IOException {
    try (FrameSocket socket = new FrameSocket(getAddress(1))) {
      socket.writeBytes(encodeHelloAndMessage(hello));
      ByteBuf frame = socket.readFrame().skipBytes(Integer.BYTES);
      assertThat(PeerFrameType.readType(frame)).isEqualTo(PeerFrameType.REJECTION);
      assertThat(socket.isAtEndOfStream()).isTrue();
      return Wire.readString(frame);
    }
  }

  private static void sendUntilReceived(Peer sender, Peer receiver) {
    await()
        .until(
            () -> {
              sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);
              return !receiver.messages.isEmpty();
            });
  }

  @Test
  void securedPortNeedsTheReplicaThreadOnlyForNodes(@TempDir Path directory) throws IOException {
    assumeFalse(SocketTransport.selectAvailable(options.useIoUring()) == SocketTransport.IO_URING);
    LoopbackLayout.writeSettings(directory, 1, new Settings());
    ClusterSecurity files = new ClusterSecurity(new ClusterDirectory(directory));
    files.secureNodes(false);
    JdkSslContext withoutCertificate =
        (JdkSslContext)
            ConnectionSecurity.configureClient(files.findAdminCredentials().getAuthorities())
                .sslProvider(SslProvider.JDK)
                .build();
    try (NodeSecurity security =
        NodeSecurity.loadIfConfigured(new ClusterDirectory(directory).readConfigs().getFirst())) {
      Peer sender = new Peer(0, clusterPlan, security);
      Peer receiver = new Peer(1, clusterPlan, security);
      CompletableFuture<Void> isBlocked = new CompletableFuture<>();
      CompletableFuture<Void> release = new CompletableFuture<>();
      receiver.thread.execute(
          () -> {
            isBlocked.complete(null);
            release.join();
          });
      isBlocked.join();
      try (SSLSocket socket =
          (SSLSocket)
              withoutCertificate
                  .context()
                  .getSocketFactory()
                  .createSocket(getAddress(1).host(), getAddress(1).port())) {
        socket.setSoTimeout(30_000);
        try {
          socket.startHandshake();
        } catch (SSLException | SocketException e) {
          // The refusal of the missing certificate can overtake the client's last write.
        }
      } finally {
        release.complete(null);
      }

      sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 1);
      sender.sendMessage(PeerFrameType.CONTROLLER_MESSAGE, 4 << 20);
      sender.sendMessage(PeerFrameType.BROKER_MESSAGE, 3);

      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () ->
                  assertThat(receiver.messages)
                      .containsExactly(
                          new Received(PeerFrameType.BROKER_MESSAGE, 0, 1),
                          new Received(PeerFrameType.CONTROLLER_MESSAGE, 0, 4 << 20),
                          new Received(PeerFrameType.BROKER_MESSAGE, 0, 3)));
    }
  }

  private HostPort getAddress(int nodeId) {
    return new HostPort(NodeConfig.DEFAULT_HOST, basePort + nodeId);
  }

  private final class Peer implements PeerHandler {
    volatile int groupId;

    @Override
    public int getGroupId() {
      return groupId;
    }

    final ReplicaThread thread = new ReplicaThread(options, () -> {}, failures::add);
    final List<Received> messages = new CopyOnWriteArrayList<>();
    final List<Integer> disconnectedNodeIds = new CopyOnWriteArrayList<>();
    final List<Integer> transferringNodeIds = new CopyOnWriteArrayList<>();
    final PeerNetwork network;
    volatile BootstrapPlan plan;

    /** The thread that has written the latest message. */
    volatile String releasingThreadName = "";

    Peer(int nodeId, BootstrapPlan plan) throws IOException {
      this(nodeId, plan, null);
    }

    Peer(int nodeId, BootstrapPlan plan, NodeSecurity security) throws IOException {
      this.plan = plan;
      network = new PeerNetwork(nodeId, options, thread, this, security, HEAVY_BYTES_PER_SECOND);
      peers.add(this);
      thread.start();
      network.bindAddress(getAddress(nodeId));
    }

    /** Sends to node 1. */
    ByteBuf sendMessage(PeerFrameType type, int size) {
      ByteBuf message =
          new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, size, size) {
            @Override
            protected void deallocate() {
              releasingThreadName = Thread.currentThread().getName();
            }
          }.writerIndex(size);
      thread.execute(() -> network.sendMessage(type, 1, message));
      return message;
    }

    @Override
    public BootstrapPlan getPlan() {
      return plan;
    }

    @Override
    public void acceptPlan(BootstrapPlan newPlan) {
      plan = newPlan;
    }

    @Override
    public void handlePeerMessage(PeerFrameType type, int sourceNodeId, ByteBuf message) {
      messages.add(new Received(type, sourceNodeId, message.readableBytes()));
    }

    @Override
    public void onPeerTransferProgress(int nodeId, long bytesPerSecond) {
      transferringNodeIds.add(nodeId);
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
      disconnectedNodeIds.add(nodeId);
    }
  }
}
