package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the data that {@code src/test/create-release-fixture} has stored with each release. */
@ExtendWith(ReleasePorts.class)
class ReleasedDataTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"0.1.0, 1, 1", "0.2.0, 2, 1", "0.3.0, 3, 1", "0.4.0, 4, 2"})
  void dataOfAReleaseOpensWhole(String release, int formatVersion, int groupCount)
      throws Exception {
    try (LocalCluster cluster = ReleaseArchive.extractCluster(release, groupCount, directory)) {
      if (formatVersion < FormatVersion.CURRENT) {
        ReleaseArchive.upgradeCluster(cluster);
      } else {
        ReleaseArchive.verifyDirectories(cluster);
        cluster.startNodes();
      }
      awaitImportedSubscriptions(cluster);
      try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
        assertContents(client);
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

  private static void assertContents(PomeloClient client) {
    AdminClient admin = client.newAdminClient();
    assertThat(admin.listTopics()).extracting(TopicMetadata::name).containsExactly("orders");
    assertThat(admin.createTopic("payments").topicId())
        .isGreaterThan(admin.describeTopic("orders").topicId() + 1);
    assertThat(admin.listTransactions())
        .extracting(OpenTransaction::key)
        .containsExactly("undecided");
    admin.commitTransaction(admin.listTransactions().getFirst().transactionId());

    List<String> otherBodies = new ArrayList<>(List.of("committed", "half", "held"));
    MessageDetails timer =
        admin
            .getMessages()
            .findMessages(MessageQuery.ALL.withKey("timer"))
            .readPageAsync(1)
            .join()
            .getFirst();
    // The timer was due a year after the fixture was made.
    if (timer.deliverAtMs() > System.currentTimeMillis()) {
      assertThat(client.newProducer().cancelTimer(timer.timerHandle()))
          .isEqualTo(CancelResult.CANCELLED);
    } else {
      otherBodies.add("timer");
    }
    assertDeliveries(client, "stock", 50, otherBodies);
    assertDeliveries(client, "audit", 0, otherBodies);
  }

  private static void assertDeliveries(
      PomeloClient client, String group, int firstNumber, List<String> otherBodies) {
    List<String> expectedBodies = new ArrayList<>(otherBodies);
    IntStream.range(firstNumber, 150).forEach(number -> expectedBodies.add("event-" + number));
    List<String> bodies = new CopyOnWriteArrayList<>();
    try (Consumer _ =
        client
            .newConsumer(group)
            .topics("orders")
            .ordered()
            .start(message -> bodies.add(message.getBodyAsString()))) {
      await()
          .atMost(ReleaseArchive.TIMEOUT)
          .untilAsserted(
              () -> assertThat(bodies).containsExactlyInAnyOrderElementsOf(expectedBodies));
    }
    assertThat(bodies).containsSubsequence("half", "held");
    assertThat(
            bodies.stream()
                .filter(body -> body.endsWith("7"))
                .map(body -> Integer.valueOf(body.substring("event-".length())))
                .toList())
        .isSortedAccordingTo(Comparator.naturalOrder());
  }
}
