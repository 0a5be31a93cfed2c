package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Credentials;
import io.pomelo.client.Producer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityRotationTest {
  @TempDir Path directory;

  @Test
  void connectionsStayOpenAndARunningClientReconnects() throws Exception {
    try (SecuredCluster cluster = new SecuredCluster(directory, 1)) {
      ClusterKeys keys = new ClusterKeys(directory);
      String topic = cluster.createTopic();
      Credentials oldCredentials = cluster.createCredential("produce=" + topic);
      Path file =
          Files.writeString(directory.resolve("checkout.credentials"), oldCredentials.formatText());
      Producer producer = cluster.openClient(Credentials.readFile(file)).newProducer();
      producer.send(SecuredCluster.createMessage(topic));
      assertThatThrownBy(() -> keys.rotateAuthority(RotationStep.SWITCH))
          .hasMessageContaining("add first");
      keys.rotateAuthority(RotationStep.ADD);
      assertThatThrownBy(() -> keys.rotateAuthority(RotationStep.RETIRE))
          .hasMessageContaining("switch first");

      try (RawConnection connection =
          cluster.openConnection(cluster.awaitLeader(), oldCredentials)) {
        for (RotationStep step : RotationStep.values()) {
          keys.rotateAuthority(step);
          keys.rotateAuthority(step);
          assertThat(cluster.security.secureNodes(false))
              .map(node -> node.nodeId())
              .containsExactly(0, 1, 2);
          keys.updateCredentialsFile(file);
          assertThat(Credentials.readFile(file).getAuthorities())
              .hasSize(step == RotationStep.RETIRE ? 1 : 2);
          if (step == RotationStep.SWITCH) {
            awaitNewCertificates(cluster, oldCredentials);
          }
          producer.send(SecuredCluster.createMessage(topic));
          assertThat(connection.sendRequest(FrameType.GET_METADATA, new GetMetadataRequest(0)))
              .isEqualTo(ErrorCode.NONE);
        }
      }

      assertThat(Credentials.readFile(file).getAuthorities())
          .doesNotContainAnyElementsOf(oldCredentials.getAuthorities());
      for (NodeConfig node : cluster.configs) {
        cluster.stopNode(node.nodeId());
      }
      for (NodeConfig node : cluster.configs) {
        cluster.startNode(node.nodeId());
      }
      assertThat(producer.sendAsync(SecuredCluster.createMessage(topic)))
          .succeedsWithin(SecuredCluster.TIMEOUT);
    }
  }

  private static void awaitNewCertificates(SecuredCluster cluster, Credentials oldCredentials)
      throws IOException {
    NodeConnector connector = NodeConnector.forCredentials(oldCredentials);
    for (NodeConfig node : cluster.configs) {
      await()
          .atMost(SecuredCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          catchThrowable(
                              () ->
                                  connector.createClient(node.clientAddress()).fetchStatus(false)))
                      .hasMessageContaining("TLS failed"));
    }
  }
}
