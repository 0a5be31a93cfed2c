package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.pomelo.protocol.node.DataVolume;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.server.admin.ClusterHealth.Warning;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.config.Volumes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VolumeWarningsTest {
  @Test
  void healthNamesTheNodesOfAnUnsafeVolumeAndStaysHealthy() throws IOException {
    try (InProcessCluster cluster = new InProcessCluster()) {
      cluster.startCluster(1);
      ClusterView view = cluster.awaitHealth();
      assertThat(view.reports().values()).extracting(NodeHealth::dataVolume).doesNotContainNull();

      ClusterHealth unsafe =
          evaluateVolumes(view, nodeId -> new DataVolume(nodeId / 2, 100, 80, nodeId != 2));

      assertThat(unsafe.healthy()).isTrue();
      assertThat(unsafe.warnings())
          .extracting(Warning::warning, Warning::nodeIds)
          .containsExactly(
              tuple("disk_overcommitted", List.of(0, 1)),
              tuple("witness_not_separate", List.of(2)));
      assertThat(evaluateVolumes(view, _ -> new DataVolume(0, 100, 33, true)).warnings()).isEmpty();
    }
  }

  /** The test writes no file, and the device directory is a file system of its own. */
  @Test
  void witnessIsSeparateOnlyOnAnotherFileSystem(@TempDir Path directory) {
    assertThat(hasSeparateWitness(directory, directory.resolve("witness"))).isFalse();
    assertThat(hasSeparateWitness(directory, "none")).isFalse();
    assertThat(hasSeparateWitness(directory, "/dev/witness")).isTrue();
  }

  private static boolean hasSeparateWitness(Path directory, Object witnessDirectory) {
    Settings settings =
        new Settings()
            .set(Setting.NODE_ID, 0)
            .set(Setting.DATA_DIRECTORY, directory.resolve("data"))
            .set(Setting.WITNESS_DIRECTORY, witnessDirectory);
    return Volumes.inspectDataVolume(NodeConfig.parse(settings)).orElseThrow().hasSeparateWitness();
  }

  private static ClusterHealth evaluateVolumes(ClusterView view, IntFunction<DataVolume> volumes) {
    Map<Integer, NodeHealth> reports = new HashMap<>(view.reports());
    reports.replaceAll(
        (nodeId, report) ->
            new NodeHealth(report.status(), List.of(), List.of(), "", volumes.apply(nodeId)));
    return ClusterHealth.evaluateView(new ClusterView(view.connector(), view.plan(), reports));
  }
}
