package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.runtime.MemoryNode;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminClientTest {
  private final FakeCluster cluster = new FakeCluster();
  private final AdminClient admin = cluster.client.newAdminClient();

  @Test
  void retriesTopicChangeWithTheSameOperationId() {
    List<CreateTopicRequest> attempts = new ArrayList<>();
    cluster.scripts.put(
        FrameType.CREATE_TOPIC,
        (request, body, handler) -> {
          attempts.add(CreateTopicRequest.decode(body));
          if (attempts.size() == 1) {
            cluster.createTopic("payments", 0, 1);
            cluster.nodes.get(4).kill();
            cluster.groups.get(1).electLeader(5);
          }
          request.sendResponse(new MetadataChangeResponse(cluster.controllerMetadata.getVersion()));
        });

    TopicMetadata topic =
        cluster.awaitResult(
            admin.createTopicAsync(
                "payments", 8, TopicSettings.NONE.withRetention(Duration.ofHours(1))));

    assertThat(topic.name()).isEqualTo("payments");
    assertThat(attempts).hasSize(2).containsOnly(attempts.get(0));
    assertThat(attempts.get(0).config())
        .isEqualTo(new TopicConfig(3_600_000, TransactionOrder.PREPARE));
  }

  @Test
  void committedChangeSucceedsIfTheControllerReturnsWithinTheRequestTimeout() {
    CompletableFuture<TopicMetadata> creation = createTopicAndLoseController();
    cluster.runtime.advanceMs(5000);
    cluster.groups.get(1).electLeader(5);

    assertThat(cluster.awaitResult(creation).name()).isEqualTo("payments");
  }

  @Test
  void committedChangeIsReportedIfTheControllerStaysUnreachable() {
    assertThat(
            cluster.awaitFailure(
                createTopicAndLoseController(), PomeloException.class, ErrorCode.TIMEOUT))
        .hasMessageContaining("the change is committed");
  }

  private CompletableFuture<TopicMetadata> createTopicAndLoseController() {
    cluster.scriptOnce(
        FrameType.CREATE_TOPIC,
        (request, body, handler) -> {
          cluster.createTopic("payments", 0, 1);
          request.sendResponse(new MetadataChangeResponse(cluster.controllerMetadata.getVersion()));
          cluster.groups.get(1).electLeader(FakeCluster.NO_LEADER);
        });
    return admin.createTopicAsync("payments", 8, TopicSettings.NONE);
  }

  @Test
  void refusesInvalidTopicNameWithoutRequest() {
    cluster.awaitFailure(
        admin.deleteTopicAsync("a/b"), PomeloException.class, ErrorCode.INVALID_ARGUMENT);
    assertThat(cluster.listRequests(FrameType.GET_METADATA)).isEmpty();
  }

  @Test
  void listsTopicsOfControllerOrElseOfBroker() {
    cluster.createTopic("payments", 0);
    cluster.groups.get(1).electLeader(FakeCluster.NO_LEADER);
    assertThat(cluster.awaitResult(admin.listTopicsAsync()))
        .extracting(TopicMetadata::name)
        .containsExactly("orders", "timeouts");

    cluster.groups.get(1).electLeader(3);
    assertThat(cluster.awaitResult(admin.listTopicsAsync()))
        .extracting(TopicMetadata::name)
        .containsExactly("orders", "payments", "timeouts");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pausedServerBarelyDelaysFirstLookup(int pausedNodeId) {
    cluster.nodes.get(pausedNodeId).pause();
    CompletableFuture<NodeStatus> status = admin.getNodeStatusAsync(4);

    assertThat(cluster.awaitCompletion(status)).isLessThanOrEqualTo(200);
    assertThat(status.join().broker().role()).isEqualTo(NodeRole.LEADER);
    cluster.runtime.advanceMs(4000);
    assertThat(cluster.nodes)
        .extracting(MemoryNode::getConnectionCount)
        .containsExactly(0, 0, 0, 0, 1, 0);
  }

  @Test
  void namesUnreachableServer() {
    cluster.nodes.forEach(MemoryNode::kill);

    assertThat(
            cluster.awaitFailure(admin.listTopicsAsync(), PomeloException.class, ErrorCode.TIMEOUT))
        .hasMessageFindingMatch("cannot connect to broker-[01]:7400: Connection refused");
    assertThat(
            cluster.awaitRefusal(
                cluster.client.newProducer().sendAsync(FakeCluster.createMessage("", "")),
                ErrorCode.TIMEOUT))
        .hasMessageContaining("Connection refused");
  }

  @Test
  void refreshesMetadataFromDiscoveredNodes() {
    cluster.awaitResult(admin.listTopicsAsync());
    cluster.nodes.subList(0, 3).forEach(MemoryNode::kill);
    cluster.controllerMetadata = cluster.controllerMetadata.deleteTopic("orders");
    cluster.brokerMetadata = cluster.controllerMetadata;
    cluster.runtime.advanceMs(11_000);

    cluster.awaitRefusal(
        cluster
            .client
            .newProducer()
            .sendAsync(FakeCluster.createMessage(FakeCluster.findKey(1, 0), "")),
        ErrorCode.TOPIC_NOT_FOUND);
  }

  @Test
  void listsAllPagesOfAllGroupsOldestFirst() {
    cluster.scripts.put(
        FrameType.LIST_TRANSACTIONS,
        (request, body, handler) -> {
          long position = ListTransactionsRequest.decode(body).afterPosition() + 100;
          request.sendResponse(
              new TransactionList(
                  position > 200
                      ? List.of()
                      : List.of(
                          new TransactionDescription(
                              position, "checkout", "orders", "key", 1, position, 0, 0))));
        });

    assertThat(cluster.awaitResult(admin.listTransactionsAsync()))
        .isSortedAccordingTo(Comparator.comparingLong(OpenTransaction::preparedAtMs))
        .extracting(OpenTransaction::transactionId)
        .containsExactlyInAnyOrder(
            "1f2e3d4c-0-100", "1f2e3d4c-1-100", "1f2e3d4c-0-200", "1f2e3d4c-1-200");
  }

  @ParameterizedTest
  @CsvSource({
    "order-17,INVALID_ARGUMENT",
    "1f2e3d4c-0-99999999999999999999,INVALID_ARGUMENT",
    "00000000-0-4096,CLUSTER_MISMATCH",
    "1f2e3d4c-9-4096,GROUP_NOT_FOUND",
    "1F2E3D4C-1-4096,TRANSACTION_NOT_FOUND"
  })
  void refusesInvalidTransactionId(String transactionId, ErrorCode expectedCode) {
    assertThat(
            cluster
                .awaitFailure(
                    admin.commitTransactionAsync(transactionId),
                    PomeloException.class,
                    expectedCode)
                .getMessage())
        .containsIgnoringCase(transactionId);
  }
}
