package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the data that {@code src/test/create-release-fixture} has stored with each release. */
@ExtendWith(ReleasePorts.class)
class ReleasedDataTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0.1.0, 1", "0.2.0, 1", "0.3.0, 1", "0.4.0, 2"})
  void dataOfAReleaseOpensWhole(String release, int groupCount) throws Exception {
    try (LocalCluster cluster = ReleaseArchive.extractCluster(release, groupCount, directory)) {
      ReleaseArchive.upgradeCluster(cluster);
      awaitImportedSubscriptions(cluster);
      try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
        ReleasedOrders.assertContents(client, 150);
        AdminClient admin = client.newAdminClient();
        assertThat(admin.createTopic("payments").topicId())
            .isGreaterThan(admin.describeTopic("orders").topicId() + 1);
      }
      cluster.killNodes(cluster.listNodeIds());
      ReleaseArchive.verifyDirectories(cluster);
    }
  }

  private static void awaitImportedSubscriptions(LocalCluster cluster) {
    NodeClient node =
        new NodeClient(NodeConnector.UNSECURED, cluster.getConfigs().getFirst().clientAddress());
    await()
        .atMost(ReleaseArchive.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              ClusterMetadata metadata =
                  ClusterMetadata.decode(
                      node.sendRequest(
                          FrameType.GET_METADATA,
                          new GetMetadataRequest(0),
                          NodeClient.STATUS_TIMEOUT));
              TopicMetadata topic = metadata.getTopic("orders");
              assertThat(metadata.getSubscriptions().isImported(topic)).isTrue();
              assertThat(metadata.getSubscriptions().getTopic(topic.topicId()).byConsumerGroup())
                  .containsOnlyKeys("stock", "audit");
            });
  }
}
