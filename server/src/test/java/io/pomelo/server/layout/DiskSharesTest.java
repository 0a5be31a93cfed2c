package io.pomelo.server.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskSharesTest {
  private static final List<ClusterHost> HOSTS = createHosts(0);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"3, 0", "1, 1", "2, 2"})
  void defaultBudgetsOfOneHostFitItsFileSystem(int groupCount, int addedCount) throws IOException {
    ClusterDirectory cluster = writeCluster(groupCount, new Settings());
    for (int count = 0; count < addedCount; count++) {
      ClusterExtension.writeGroups(cluster, HOSTS, 1, _ -> {});
    }

    long totalBytes =
        cluster.readConfigs().stream()
            .filter(node -> node.clientAddress().host().equals(HOSTS.getFirst().name()))
            .mapToLong(node -> node.budgets().diskBytes())
            .sum();

    assertThat((double) totalBytes / directory.toFile().getTotalSpace()).isBetween(0.6, 0.8);
  }

  @Test
  void nodeOnANewHostGetsTheWholeDefault() throws IOException {
    ClusterDirectory cluster = writeCluster(2, new Settings());

    ClusterExtension.writeGroups(cluster, createHosts(3), 1, _ -> {});

    assertThat(listBudgets(cluster))
        .containsExactly("40%", "40%", "40%", "40%", "40%", "40%", "80%", "80%", "80%");
  }

  @Test
  void chosenBudgetStays() throws IOException {
    ClusterDirectory cluster = writeCluster(2, new Settings().set(Setting.DISK_BUDGET, "1GiB"));

    ClusterExtension.writeGroups(cluster, HOSTS, 1, _ -> {});

    assertThat(listBudgets(cluster)).hasSize(9).containsOnly("1GiB");
  }

  @Test
  void directoryStaysReadableForTheEarlierReleaseUntilTheUpgradeIsFinalized() throws IOException {
    ClusterDirectory cluster = writeCluster(1, new Settings());
    ClusterExtension.UpgradeCheck refusal =
        feature -> {
          throw new IOException(feature + " is refused");
        };

    assertThatThrownBy(() -> ClusterExtension.writeGroups(cluster, HOSTS, 1, refusal))
        .hasMessageStartingWith("disk-budget 40%");
    assertThatThrownBy(() -> ClusterExtension.writeSpares(cluster, createHosts(3), 1, refusal))
        .hasMessage("a spare is refused");
    ClusterExtension.writeGroups(cluster, createHosts(3), 1, refusal);

    assertThat(cluster.readSettings())
        .hasSize(6)
        .allMatch(node -> node.findText(Setting.DISK_BUDGET).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0%", "101%", "-5%", "%", "NaN%"})
  void invalidPercentageIsRefused(String budget) {
    assertThatThrownBy(() -> writeCluster(1, new Settings().set(Setting.DISK_BUDGET, budget)))
        .hasMessageContaining("above 0% and at most 100%");
  }

  private ClusterDirectory writeCluster(int groupCount, Settings settings) throws IOException {
    ClusterDirectory cluster = new ClusterDirectory(directory);
    cluster.writeSettings(
        new ClusterLayout(HOSTS, ClusterShape.ofGroups(groupCount), 7400)
            .createNodeSettings(settings.set(Setting.INSECURE, true), null));
    return cluster;
  }

  private static List<String> listBudgets(ClusterDirectory cluster) throws IOException {
    return cluster.readSettings().stream()
        .map(node -> node.findText(Setting.DISK_BUDGET).orElseThrow())
        .toList();
  }

  private static List<ClusterHost> createHosts(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + 3)
        .mapToObj(index -> new ClusterHost("host" + index + ".invalid", ""))
        .toList();
  }
}
