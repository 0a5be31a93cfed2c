package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.server.Node;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.ClusterExtension;
import io.pomelo.server.layout.ClusterHost;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.server.layout.HostsFile;
import io.pomelo.server.layout.LoopbackLayout;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneTest {
  @TempDir Path directory;

  @Test
  void spreadsEachGroupOverZonesWhateverTheOrderOfTheHosts() throws IOException {
    List<ClusterHost> hosts = readHosts("a1 A\r\na2\ta\nb1 b\nb2 b # new\nc1 c\nc2 c\n");
    ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));

    cluster.writeSettings(
        new ClusterLayout(hosts, ClusterShape.ofGroups(2), 7400)
            .createNodeSettings(new Settings().set(Setting.INSECURE, true), null));
    ClusterExtension.writeGroups(cluster, hosts, 1, _ -> {});

    assertThat(cluster.readConfigs())
        .extracting(node -> node.clientAddress().host() + "/" + node.zone())
        .containsExactly("a1/a", "b1/b", "c1/c", "a2/a", "b2/b", "c2/c", "a1/a", "b1/b", "c1/c");
  }

  @Test
  void refusesMalformedAndMissingZones() {
    assertThatThrownBy(() -> readHosts("a x\nb\nc z\n")).hasMessageContaining("every host");
    assertThatThrownBy(() -> readHosts("a x\nb y y\nc z\n"))
        .hasMessageContaining("line 2: zone 'y y'");
  }

  @Test
  void placesTheControllerInThreeZonesAndReportsAGroupThatIsNot() throws Exception {
    List<String> zones = List.of("a", "a", "b", "a", "b", "c");
    ClusterDirectory cluster = new ClusterDirectory(directory);
    LoopbackLayout.writeSettings(directory, 2, new Settings());
    List<Node> nodes = new ArrayList<>();
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    try {
      for (Settings settings : cluster.readSettings()) {
        nodes.add(
            Node.start(
                NodeConfig.parse(settings.set(Setting.ZONE, zones.get(nodes.size()))),
                new MemoryFileSystem(),
                failures::add));
      }
      List<HostPort> addresses =
          cluster.readConfigs().stream().map(NodeConfig::clientAddress).toList();

      BootstrapPlan plan =
          ClusterBootstrap.bootstrapCluster(NodeConnector.UNSECURED, addresses).plan();

      assertThat(plan.controllerNodeIds()).map(zones::get).containsExactly("a", "b", "c");
      assertThat(
              ClusterHealth.evaluateView(ClusterView.fetchView(NodeConnector.UNSECURED, addresses))
                  .causes())
          .filteredOn(cause -> cause.cause() == HealthCause.ZONE_NOT_REDUNDANT)
          .singleElement()
          .extracting(ClusterHealth.Cause::message)
          .asString()
          .startsWith("Zone a has nodes [0, 1], a majority of group 0");
    } finally {
      ConcurrentTasks.runForEach(nodes, Node::close);
    }
    assertThat(failures).isEmpty();
  }

  private List<ClusterHost> readHosts(String text) throws IOException {
    return HostsFile.readHosts(Files.writeString(directory.resolve("hosts"), text), 3);
  }
}
