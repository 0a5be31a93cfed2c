package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyReleaseTest {
  @Test
  void nodeWithoutTheClustersFormatVersionIsRefused() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster();
        InProcessNode node =
            new InProcessNode(0, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE));
        ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      cluster.startCluster(1);
      cluster.awaitHealth();
      node.start();
      Thread.startVirtualThread(() -> downgradeStatuses(proxy, node.client.address()));
      StandbyAdmin admin = new StandbyAdmin(NodeConnector.UNSECURED, cluster.listAddresses());
      HostPort address =
          new HostPort(proxy.getInetAddress().getHostAddress(), proxy.getLocalPort());

      InProcessCluster.awaitAssertion(
          () ->
              assertThatThrownBy(() -> admin.addNodes(List.of(address)))
                  .hasMessageContaining("of node 0 lacks; upgrade that node first"));

      assertThat(admin.fetchView().plan().hasStandby()).isFalse();
    }
  }

  /** Forwards each connection's request to {@code node}, whose status then has format version 4. */
  private static void downgradeStatuses(ServerSocket proxy, HostPort node) {
    while (!proxy.isClosed()) {
      try (Socket client = proxy.accept();
          Socket server = new Socket(node.host(), node.port())) {
        ByteBuf request = readFrame(client.getInputStream());
        FrameType type = Frames.getType(request);
        request.readBytes(server.getOutputStream(), request.readableBytes());
        ByteBuf response = readFrame(server.getInputStream());
        if (type == FrameType.GET_NODE_STATUS) {
          // The status ends with maxFormatVersion and groupFormatVersion.
          response.setByte(response.writerIndex() - 2, FormatVersion.V4);
        }
        response.readBytes(client.getOutputStream(), response.readableBytes());
      } catch (IOException | IndexOutOfBoundsException _) {
        // A socket was closed.
      }
    }
  }

  private static ByteBuf readFrame(InputStream input) throws IOException {
    ByteBuf frame = Unpooled.buffer().writeBytes(input.readNBytes(Frames.HEADER_SIZE));
    return frame.writeBytes(input.readNBytes(Frames.getValidatedSize(frame) - Frames.HEADER_SIZE));
  }
}
