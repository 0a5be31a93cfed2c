package io.pomelo.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.bench.chaos.RelayNetwork.Link;
import io.pomelo.bench.chaos.RelayNetwork.Relay;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelayNetworkTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final List<Integer> NODE_IDS = List.of(0);
  private static final List<Link> TO_NODE = List.of(new Link(RelayNetwork.CLIENTS, 0));

  private ServerSocket nodeListener;
  private RelayNetwork network;
  private int advertisedPort;
  private Socket client;
  private Socket node;

  @BeforeEach
  void connectThroughRelay() throws IOException {
    nodeListener = new ServerSocket(0, 1, LOOPBACK);
    advertisedPort = FreePorts.findBasePort(1);
    network =
        new RelayNetwork(
            List.of(
                new Relay(
                    0,
                    false,
                    new InetSocketAddress(LOOPBACK, advertisedPort),
                    new InetSocketAddress(LOOPBACK, nodeListener.getLocalPort()))));
    network.startListening(NODE_IDS);
    client = new Socket(LOOPBACK, advertisedPort);
    node = nodeListener.accept();
    assertTransfer(client, node);
  }

  @AfterEach
  void closeSockets() throws Exception {
    for (AutoCloseable resource : List.of(client, node, network, nodeListener)) {
      resource.close();
    }
  }

  @Test
  void blockedLinkHoldsBytesOfOneDirectionUntilItIsUnblocked() throws IOException {
    network.blockLinks(TO_NODE);
    client.getOutputStream().write(1);

    assertTransfer(node, client);
    assertSilent(node);
    network.unblockLinks();
    assertThat(node.getInputStream().read()).isEqualTo(1);
  }

  @Test
  void blockedLinkHidesTheEndOfTheStream() throws IOException {
    network.blockLinks(TO_NODE);
    client.close();

    assertSilent(node);
    network.unblockLinks();
    assertThat(node.getInputStream().read()).isNegative();
  }

  @Test
  void resetClosesBothEnds() throws IOException {
    network.resetConnections(NODE_IDS);

    assertThat(client.getInputStream().read()).isNegative();
    assertThat(node.getInputStream().read()).isNegative();
  }

  @Test
  void stoppedNodeRefusesConnections() {
    network.stopListening(NODE_IDS);

    assertThatThrownBy(() -> new Socket(LOOPBACK, advertisedPort).close())
        .isInstanceOf(ConnectException.class);
  }

  private static void assertTransfer(Socket source, Socket target) throws IOException {
    source.getOutputStream().write(7);
    assertThat(target.getInputStream().read()).isEqualTo(7);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
