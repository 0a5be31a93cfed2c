package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ProducerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.admin.SurvivorPromotion.Survivor;
import io.pomelo.server.config.HostPort;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SurvivorPromotionTest {
  private final AtomicBoolean hasRefused = new AtomicBoolean();

  /** A proxy stands for a survivor that refuses until it has stepped down. */
  @Test
  void promotionIsRepeatedIfTheSurvivorFirstRefusesIt() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster();
        ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      cluster.startCluster(1);
      cluster.stopNode(2);
      cluster.eraseNodes(0, 1);
      cluster.startNode(2);
      Thread.startVirtualThread(() -> forwardConnection(proxy, cluster.listAddresses().get(2)));

      SurvivorPromotion.preparePromotion(
              redirectSurvivor(cluster.fetchView(2), proxy), List.of(), List.of())
          .promoteSurvivors(InProcessCluster.TIMEOUT);

      assertThat(hasRefused).isTrue();
      cluster.awaitHealth();
    }
  }

  /** The view is that of the second before the controller's leader steps down. */
  @Test
  void promotionIncludesAControllerWhoseLeaderHasLostItsMajority() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      cluster.eraseNodes(0, 1);
      awaitLeaderLoss(cluster);

      SurvivorPromotion promotion =
          SurvivorPromotion.preparePromotion(
              reportSurvivorAsControllerLeader(cluster.fetchView(2)), List.of(), List.of());

      assertThat(promotion.getSurvivors())
          .extracting(Survivor::groupId)
          .containsExactly(0, ClusterView.CONTROLLER);
      promotion.promoteSurvivors(InProcessCluster.TIMEOUT);
      cluster.awaitHealth();
    }
  }

  @Test
  void promotionSkipsGroupsThatElectALeaderAfterItsPreparation() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      cluster.stopNode(0);
      cluster.eraseNodes(1);
      awaitLeaderLoss(cluster);
      SurvivorPromotion promotion =
          SurvivorPromotion.preparePromotion(cluster.fetchView(2), List.of(), List.of());
      cluster.startNode(0);
      cluster.awaitHealth();

      assertThat(promotion.promoteSurvivors(InProcessCluster.TIMEOUT)).isEmpty();

      cluster.awaitHealth();
    }
  }

  @Test
  void replacedVoterWithTheNewestLogIsPromoted() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      replaceNodeThatKeepsVoting(cluster);
      cluster.stopNode(1);
      sendMessage(cluster);
      cluster.stopNode(2);
      cluster.stopNode(3);
      cluster.eraseNodes(0, 1);
      cluster.startNode(2);
      cluster.startNode(3);

      assertThat(promoteGroup(cluster)).isEqualTo(2);

      assertThat(cluster.fetchView(0).findLeader(0)).isPresent();
      sendMessage(cluster);
    }
  }

  /** Only the plan of node 3 has the replacement. */
  @Test
  void nodesAndClientsHaveOneTopologyAfterAReplacementIsLost() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      replaceStoppedNode(cluster);
      cluster.stopNode(3);
      cluster.eraseNodes(0, 1);
      cluster.startNode(2);
      cluster.startNode(3);

      assertThat(promoteGroup(cluster)).isEqualTo(2);

      cluster.awaitHealth();
      sendMessage(cluster);
    }
  }

  /** Node 3 replaces node 2, but opens no replica, so node 2 returns as a voter. */
  private static void replaceNodeThatKeepsVoting(InProcessCluster cluster) throws IOException {
    replaceStoppedNode(cluster);
    cluster.startNode(2);
  }

  private static void replaceStoppedNode(InProcessCluster cluster) throws IOException {
    cluster.startCluster(1);
    cluster.addSpare();
    try (PomeloClient client = cluster.openClient()) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic("orders", 1);
      cluster.stopNode(2);
      admin.getCluster().changeSettings(Map.of("replacement-delay", "3s"));
      InProcessCluster.awaitAssertion(
          () -> assertThat(cluster.fetchView(3).getNode(3).hasGroup()).isTrue());
      admin.getCluster().changeSettings(Map.of("replacement-delay", "never"));
    }
  }

  private static void awaitLeaderLoss(InProcessCluster cluster) {
    InProcessCluster.awaitAssertion(
        () -> {
          ClusterView view = cluster.fetchView(2);
          assertThat(view.listRaftGroupIds()).noneMatch(view::isLeaderKnown);
        });
  }

  /** Returns the id of the survivor of group 0. */
  private static int promoteGroup(InProcessCluster cluster) throws IOException {
    awaitLeaderLoss(cluster);
    SurvivorPromotion promotion =
        SurvivorPromotion.preparePromotion(cluster.fetchView(2), List.of(), List.of());
    promotion.promoteSurvivors(InProcessCluster.TIMEOUT);
    return promotion.getSurvivors().getFirst().nodeId();
  }

  private static void sendMessage(InProcessCluster cluster) {
    try (PomeloClient client = cluster.openClient()) {
      client
          .newProducer(ProducerOptions.DEFAULT.withSendTimeout(InProcessCluster.TIMEOUT))
          .send(Message.builder("orders").build());
    }
  }

  private static ClusterView reportSurvivorAsControllerLeader(ClusterView view) {
    Map<Integer, NodeHealth> reports = new HashMap<>(view.reports());
    NodeStatus status = reports.get(2).status();
    ReplicaSummary controller = status.controller();
    NodeStatus leaderStatus =
        new NodeStatus(
            status.node(),
            status.pid(),
            status.wallTimeMs(),
            status.dataDirectory(),
            status.rocketMqAddress(),
            status.httpAddress(),
            status.clusterId(),
            status.broker(),
            new ReplicaSummary(
                NodeRole.LEADER,
                controller.term(),
                2,
                controller.appliedPosition(),
                controller.commitPosition()),
            status.plan(),
            status.version());
    reports.put(2, new NodeHealth(leaderStatus, List.of(), List.of(), "", null));
    return new ClusterView(view.connector(), view.plan(), reports);
  }

  /** The topology keeps its version, so the nodes do not adopt the proxy's address. */
  private static ClusterView redirectSurvivor(ClusterView view, ServerSocket proxy) {
    BootstrapPlan plan = view.plan();
    Topology topology = plan.topology();
    HostPort address = new HostPort(proxy.getInetAddress().getHostAddress(), proxy.getLocalPort());
    List<NodeMetadata> nodes =
        topology.replaceNodes(
            List.of(new NodeMetadata(2, 0, address.toString(), view.getNode(2).peerAddress())));
    return new ClusterView(
        view.connector(),
        new BootstrapPlan(
            plan.clusterId(),
            plan.nodes(),
            plan.controllerNodeIds(),
            new Topology(
                topology.version(), nodes, topology.groups(), topology.controllerNodeIds())),
        view.reports());
  }

  private void forwardConnection(ServerSocket proxy, HostPort target) {
    try (Socket client = proxy.accept();
        Socket server = new Socket(target.host(), target.port())) {
      Thread.startVirtualThread(() -> forwardConnection(proxy, target));
      while (true) {
        ByteBuf request = Unpooled.wrappedBuffer(readFrame(client));
        if (Frames.getType(request) == FrameType.FORCE_MEMBERSHIP && !hasRefused.getAndSet(true)) {
          ByteBuf refusal =
              Frames.encodeError(
                  UnpooledByteBufAllocator.DEFAULT,
                  FrameType.FORCE_MEMBERSHIP,
                  Frames.getRequestId(request),
                  ErrorCode.INVALID_ARGUMENT,
                  new ErrorResponse(ErrorResponse.NO_LEADER, "the replica must know no leader"));
          client.getOutputStream().write(ByteBufUtil.getBytes(refusal));
          refusal.release();
        } else {
          server.getOutputStream().write(request.array());
          client.getOutputStream().write(readFrame(server));
        }
      }
    } catch (IOException _) {
      // A socket was closed.
    }
  }

  private static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] header = new byte[Frames.HEADER_SIZE];
    input.readFully(header);
    byte[] frame = Arrays.copyOf(header, Frames.getValidatedSize(Unpooled.wrappedBuffer(header)));
    input.readFully(frame, header.length, frame.length - header.length);
    return frame;
  }
}
