package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandbySettingsTest {
  private static final int SPARE_ID = 3;

  @Test
  void settingReachesASpareOfTheStandby() throws IOException {
    List<InProcessNode> standby = new ArrayList<>();
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      for (int nodeId = 0; nodeId <= SPARE_ID; nodeId++) {
        standby.add(
            new InProcessNode(nodeId, FreePorts.findBasePort(ClusterLayout.PORTS_PER_NODE)));
      }
      InProcessNode spare = standby.get(SPARE_ID);
      spare.settings.set(Setting.GROUP_ID, NodeConfig.formatGroupId(NodeMetadata.NO_GROUP));
      for (InProcessNode node : standby) {
        node.start();
      }
      new StandbyAdmin(NodeConnector.UNSECURED, cluster.listAddresses())
          .addNodes(standby.stream().map(node -> node.client.address()).toList());

      try (PomeloClient client = cluster.openClient()) {
        client
            .newAdminClient()
            .getCluster()
            .changeSettings(Map.of("connection-idle-timeout", "2s"));
      }

      InProcessCluster.awaitAssertion(() -> assertIdleConnectionIsClosed(spare));
    } finally {
      standby.forEach(InProcessNode::close);
    }
  }

  private static void assertIdleConnectionIsClosed(InProcessNode node) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(node.client.address().resolveAddress());
      socket.setSoTimeout(6000);
      assertThat(socket.getInputStream().read()).isNegative();
    }
  }
}
