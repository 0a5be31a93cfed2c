package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
  @TempDir Path directory;

  @Test
  void certificateOmitsTheFinalDotOfAnAbsoluteName() throws Exception {
    issueCertificate("node-0.shop.test.");

    assertThat(
            SecurityFiles.readDirectory(directory.resolve("node"))
                .getNodeCertificate()
                .getSubjectAlternativeNames())
        .anyMatch(name -> name.contains("node-0.shop.test"));
  }

  @Test
  void nameThatTlsRejectsGetsNoCertificate() {
    assertThatThrownBy(() -> issueCertificate("shop_node_0"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining("'shop_node_0'");
  }

  private void issueCertificate(String host) throws IOException {
    ClusterKeys keys = new ClusterKeys(directory);
    keys.createKeys(false);
    keys.updateNodeFiles(directory.resolve("node"), 0, host);
  }
}
