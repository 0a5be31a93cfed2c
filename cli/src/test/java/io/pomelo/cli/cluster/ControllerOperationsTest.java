package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runOnServers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ResetPlan;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Operations that lose their caller and the controller's leader. Nodes 0, 3 and 6 host the
 * controller.
 */
@Timeout(300)
class ControllerOperationsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MESSAGE_COUNT = 500;

  private static LocalCluster cluster;

  @AutoClose private final PomeloClient client = openClient();
  private final AdminClient admin = client.newAdminClient();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory)
            .groupCount(3)
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .threadCount(1)
            .start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void resetWaitsForAGroupAndFinishesUnderAnotherLeader() throws Exception {
    createSubscription("orders");
    sendMessages(index -> Message.builder("orders").key("key-" + index).body("created").build());
    ResetPlan plan =
        admin.getConsumerGroups().planReset("orders", "orders", ResetTarget.toLatest());
    cluster.killNodes(List.of(7, 8));

    // The connection of this request closes with its response.
    findControllerLeader()
        .sendRequest(FrameType.RESET_SUBSCRIPTION, plan.toRequest(UUID.randomUUID()), TIMEOUT);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode operation =
                  runOnServers(cluster.getServers(), "cluster progress")
                      .parseJson()
                      .at("/operations/0");
              assertThat(operation.path("completed_count").asInt()).isEqualTo(4);
              assertThat(operation.path("kind").asString()).isEqualTo("reset");
              assertThat(operation.path("subject").asString()).isEqualTo("consumer group orders");
              assertThat(operation.path("waits_for").asString()).startsWith("broker group 2");
            });
    restartControllerLeader();
    awaitIdleController();
    assertThat(readLag("orders")).isZero();
  }

  @Test
  void republicationSendsEachDeadLetterOnceWithoutItsCaller() throws Exception {
    createSubscription("payments");
    String deadLetterTopic = TopicNames.getDeadLetterTopic("payments");
    admin.createTopic(deadLetterTopic, 6, TopicSettings.NONE);
    Map<String, String> origin =
        new MessageOrigin("payments", "", 1, 0, 1, "declined").addToProperties(Map.of());
    List<String> ids =
        sendMessages(
            index ->
                Message.builder(deadLetterTopic)
                    .key("key-" + index)
                    .properties(origin)
                    .body(new byte[index == 0 ? Limits.MAX_BODY_BYTES : index])
                    .build());

    try (PomeloClient caller = openClient()) {
      CompletableFuture<Void> call =
          caller
              .newAdminClient()
              .getDeadLetters()
              .resolveDeadLettersAsync("payments", ids, Resolution.REPUBLISH);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  call.isDone()
                      || admin.listOperations().stream()
                          .anyMatch(operation -> operation.completedCount() > 0));
    }
    restartControllerLeader();

    awaitIdleController();
    assertThat(admin.getDeadLetters().listDeadLetters("payments", MessageQuery.ALL, 10)).isEmpty();
    assertThat(readLag("payments")).isEqualTo(MESSAGE_COUNT);
    assertThat(
            admin
                .getMessages()
                .findMessages(MessageQuery.ALL.withTopic("payments").withKey("key-0"))
                .readPage(10))
        .singleElement()
        .returns(Limits.MAX_BODY_BYTES, MessageDetails::bodySize);
  }

  private void createSubscription(String name) {
    admin.createTopic(name, 6, TopicSettings.NONE);
    client.newConsumer(name).topics(name).start(_ -> {}).close();
  }

  private List<String> sendMessages(IntFunction<Message> messageFactory) {
    try (Producer producer = client.newProducer()) {
      List<CompletableFuture<SendResult>> sends =
          IntStream.range(0, MESSAGE_COUNT)
              .mapToObj(messageFactory)
              .map(producer::sendAsync)
              .toList();
      return sends.stream().map(send -> send.join().getMessageId()).toList();
    }
  }

  private long readLag(String name) {
    return admin.getConsumerGroups().listSubscriptions(name).getFirst().lag();
  }

  private void awaitIdleController() {
    await().atMost(TIMEOUT).until(() -> admin.listOperations().isEmpty());
  }

  /** Also starts the other stopped nodes. */
  private static void restartControllerLeader() throws Exception {
    cluster.killNode(findControllerLeader().fetchStatus(false).node().nodeId());
    cluster.startNodes();
    cluster.awaitReady();
  }

  private static NodeClient findControllerLeader() {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              ClusterView view =
                  ClusterView.fetchView(
                      NodeConnector.UNSECURED,
                      cluster.getConfigs().stream().map(NodeConfig::clientAddress).toList());
              return view.createClient(view.getLeader(ClusterView.CONTROLLER));
            },
            Objects::nonNull);
  }

  private static PomeloClient openClient() {
    return PomeloClient.builder().servers(cluster.getServers()).build();
  }
}
