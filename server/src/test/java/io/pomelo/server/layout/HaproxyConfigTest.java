package io.pomelo.server.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.Programs;
import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HaproxyConfigTest {
  private ClusterDirectory directory;

  @BeforeEach
  void createDirectory(@TempDir Path path) {
    directory = new ClusterDirectory(path);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:9876", "[::1]:9876", "proxy.example:9876"})
  void haproxyAcceptsTheFileOfASecuredCluster(String address) throws Exception {
    writeCluster(new Settings().set(Setting.ROCKETMQ_PROXY, address));
    new ClusterSecurity(directory).secureNodes(false);

    Process check =
        new ProcessBuilder(
                Programs.findProgram("haproxy").toString(),
                "-c",
                "-f",
                directory.getProxyFile().toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(check.waitFor()).as(output).isZero();
    assertThat(output).doesNotContain("WARNING");
    assertThat(directory.getProxyFile()).content().contains("check-ssl", "fall 5");
  }

  @Test
  void addedGroupGetsAddressesThatLeadOnlyToItsOwnNodes() throws IOException {
    writeCluster(new Settings().set(Setting.ROCKETMQ_PROXY, "proxy.example:9876"));

    ClusterExtension.writeGroups(directory, List.of(ClusterHost.LOOPBACK), 1, _ -> {});

    String text = Files.readString(directory.getProxyFile());
    assertThat(text.substring(text.indexOf("listen node-4"), text.indexOf("listen node-5")))
        .contains("bind *:9880", "/proxyz?node=4")
        .containsSubsequence("server node-4", "server node-5", "backup", "server node-3", "backup")
        .doesNotContain("node-0", "node-1", "node-2");
  }

  @Test
  void everyNodeServesEveryAddressIfSparesCanChangeItsGroup() throws IOException {
    directory.writeSettings(
        new ClusterLayout(List.of(ClusterHost.LOOPBACK), new ClusterShape(2, 3, 1), 7400)
            .createNodeSettings(
                new Settings().set(Setting.ROCKETMQ_PROXY, "proxy.example:9876"), null));

    List<String> listeners =
        List.of(Files.readString(directory.getProxyFile()).split("listen ", -1));

    assertThat(listeners).hasSize(8);
    for (int nodeId = 0; nodeId <= 6; nodeId++) {
      String serverLine = "server node-" + nodeId + " ";
      assertThat(listeners.subList(1, 8)).allMatch(text -> text.contains(serverLine));
    }
  }

  @Test
  void fileIsDeletedWithTheSetting() throws IOException {
    writeCluster(new Settings().set(Setting.ROCKETMQ_PROXY, "proxy.example:9876"));
    assertThat(directory.getProxyFile()).exists();

    writeCluster(new Settings().set(Setting.ROCKETMQ_PROXY, "None"));

    assertThat(directory.getProxyFile()).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy.example", "0.0.0.0:9876", "proxy.example:65534", "a\n  b:9876"})
  void invalidAddressIsRefusedBeforeAnyFileIsWritten(String address) {
    assertThatThrownBy(() -> writeCluster(new Settings().set(Setting.ROCKETMQ_PROXY, address)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("rocketmq-proxy");
    assertThat(directory.path()).isEmptyDirectory();
  }

  @Test
  void proxyNeedsTheHttpPort() {
    Settings settings =
        new Settings()
            .set(Setting.ROCKETMQ_PROXY, "proxy.example:9876")
            .set(Setting.HTTP_PORT, "none");

    assertThatThrownBy(() -> writeCluster(settings)).hasMessageContaining("http-port");
  }

  private void writeCluster(Settings settings) throws IOException {
    directory.writeSettings(
        new ClusterLayout(List.of(ClusterHost.LOOPBACK), new ClusterShape(1, 3, 0), 7400)
            .createNodeSettings(settings, null));
  }
}
