package io.pomelo.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.admin.GroupAdoption.UndecidedTransaction;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupAdoptionTest {
  private static final List<Integer> ADDED_NODE_IDS = List.of(3, 4, 5);

  private final InProcessCluster cluster = new InProcessCluster();
  private final Map<String, List<String>> bodiesByKey = new ConcurrentHashMap<>();

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Timeout(300)
  void groupThatWasDownDuringThePromotionDeliversWhatItOwes() throws Exception {
    cluster.startCluster(1);
    cluster.createTopic("orders");
    InProcessCluster.awaitAssertion(() -> cluster.getNode(2).fetchMetadata().getTopic("orders"));
    cluster.awaitHealth();
    cluster.stopNode(2);
    cluster.addGroup();
    List<String> keys;
    Map<String, String> attributes = Map.of("namespace", "shop", "fifo", "true");
    String lateKey;
    String committedId;
    String rolledBackId;
    String pendingHandle;
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().startRebalance();
      keys = awaitKeysOfAddedGroup(client, "orders");
      cluster.createTopic("refunds");
      client.newAdminClient().changeTopicAttributes("refunds", attributes);
      client.newAdminClient().changeTopicAttributes("refunds", Map.of("substitute-0-at-1", "1"));
      InProcessCluster.awaitAssertion(
          () -> {
            for (int nodeId : ADDED_NODE_IDS) {
              assertThat(
                      cluster.getNode(nodeId).fetchMetadata().getAttributes().getValues("refunds"))
                  .containsKey("substitute-0-at-1");
            }
          });
      lateKey = awaitKeysOfAddedGroup(client, "refunds").getLast();
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      producer.send(createMessage(keys.get(0), "consumed").build());
      try (Consumer _ = startConsumer(client, "orders")) {
        awaitBodies(Map.of(keys.get(0), List.of("consumed")));
      }
      bodiesByKey.clear();

      producer.send(createMessage(keys.get(0), "created").build());
      committedId = producer.prepare(createMessage(keys.get(0), "paid").build()).getId();
      producer.send(createMessage(keys.get(0), "shipped").build());
      rolledBackId = producer.prepare(createMessage(keys.get(1), "declined").build()).getId();
      producer.send(createMessage(keys.get(1), "retried").build());
      producer.send(createMessage(keys.get(2), "fired").delay(Duration.ofMillis(1)).build());
      pendingHandle = sendTimer(producer, keys.get(3));
      producer.cancelTimer(sendTimer(producer, keys.get(3)));
      producer.send(Message.builder("refunds").key(lateKey).body("refunded").build());
      assertThatThrownBy(() -> prepareAdoption(client, 1))
          .hasMessageContaining("the group is part of the cluster");
    }
    promoteWithoutAddedGroup();

    try (PomeloClient client = openRestoredClient();
        GroupAdoption adoption =
            Awaitility.await()
                .atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> prepareAdoption(client, 1), _ -> true)) {
      Map<String, String> handles = new HashMap<>();
      assertThatThrownBy(() -> prepareAdoption(client, 2))
          .hasMessageContaining("the node belongs to group 1");
      assertThat(adoption.listTransactions())
          .containsExactly(
              new UndecidedTransaction(committedId, "orders", keys.get(0)),
              new UndecidedTransaction(rolledBackId, "orders", keys.get(1)));
      assertThatThrownBy(() -> adoption.adoptGroup(Set.of(committedId), Set.of(), handles::put))
          .hasMessageContaining(rolledBackId + " needs exactly one of");
      assertThatThrownBy(
              () ->
                  adoption.adoptGroup(
                      Set.of(committedId, "mistyped"), Set.of(rolledBackId), handles::put))
          .hasMessageContaining("no open transaction mistyped");

      assertThat(adoption.adoptGroup(Set.of(committedId), Set.of(rolledBackId), handles::put))
          .isEqualTo(new GroupAdoption.Result(6, 1, List.of("refunds"), List.of()));
      assertThat(client.newAdminClient().describeCluster().getAttributes().getValues("refunds"))
          .as("the attributes of the created topic")
          .isEqualTo(attributes);

      try (Consumer _ = startConsumer(client, "orders", "refunds")) {
        awaitBodies(
            Map.of(
                keys.get(0),
                List.of("created", "paid", "shipped"),
                keys.get(1),
                List.of("retried"),
                keys.get(2),
                List.of("fired"),
                lateKey,
                List.of("refunded")));
      }
      assertThat(handles).containsOnlyKeys(pendingHandle);
      assertThat(client.newProducer().cancelTimer(handles.get(pendingHandle)))
          .isEqualTo(CancelResult.CANCELLED);
    }
  }

  @Test
  @Timeout(300)
  void adoptionSendsEachTimerOnceAndKeepsReadDeadLetters() throws Exception {
    cluster.startCluster(1);
    cluster.createTopic("orders");
    List<String> survivingHandles;
    List<String> survivingIds;
    try (PomeloClient client = cluster.openClient();
        TransactionProducer producer =
            client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN)) {
      survivingIds =
          IntStream.range(0, 20)
              .mapToObj(
                  index -> producer.prepare(createMessage("key-" + index, "paid").build()).getId())
              .toList();
      survivingHandles =
          IntStream.range(0, 20).mapToObj(index -> sendTimer(producer, "key-" + index)).toList();
      cluster.createTopic("marker");
    }
    // The creation of a later topic shows that the survivor has applied the timers.
    InProcessCluster.awaitAssertion(() -> cluster.getNode(2).fetchMetadata().getTopic("marker"));
    cluster.awaitHealth();
    cluster.stopNode(2);
    cluster.addGroup();
    String transactionId;
    String lostHandle;
    int movedIndex;
    try (PomeloClient client = cluster.openClient()) {
      client.newAdminClient().getGrowth().startRebalance();
      List<String> keys = awaitKeysOfAddedGroup(client, "orders");
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      movedIndex = Integer.parseInt(keys.get(0).substring("key-".length()));
      producer.cancelTimer(survivingHandles.get(movedIndex));
      client.newAdminClient().commitTransaction(survivingIds.get(movedIndex));
      lostHandle = sendTimer(producer, keys.get(0));
      Transaction transaction =
          producer.prepare(createMessage(keys.get(1), "expired").delay(Duration.ofDays(1)).build());
      transactionId = transaction.getId();
      producer.cancelTimer(transaction.getSendResults().getFirst().getTimerHandle().orElseThrow());
      cluster.createTopic("%DLQ%billing");
      String letterKey = awaitKeysOfAddedGroup(client, "%DLQ%billing").getFirst();
      producer.send(Message.builder("%DLQ%billing").key(letterKey).body("failed").build());
      try (Consumer _ = startConsumer(client, "%DLQ%billing")) {
        awaitBodies(Map.of(letterKey, List.of("failed")));
      }
    }
    promoteWithoutAddedGroup();

    try (PomeloClient client = openRestoredClient();
        GroupAdoption adoption =
            Awaitility.await()
                .atMost(InProcessCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> prepareAdoption(client, 1), _ -> true)) {
      Map<String, String> handles = new HashMap<>();
      GroupAdoption.Result result =
          adoption.adoptGroup(Set.of(transactionId), Set.of(), handles::put);

      assertThat(result.messageCount()).as("adopted dead letters").isEqualTo(1);
      assertThat(handles).containsOnlyKeys(lostHandle);
      assertThat(client.newAdminClient().getMessages().findTimers(MessageQuery.ALL).readPage(100))
          .map(MessageDetails::timerHandle)
          .containsAll(survivingHandles)
          .hasSize(survivingHandles.size() + 1);
      assertThat(
              client
                  .newAdminClient()
                  .getMessages()
                  .findScheduledTimers(MessageQuery.ALL)
                  .readPage(100))
          .map(MessageDetails::timerHandle)
          .doesNotContain(survivingHandles.get(movedIndex));
      assertThat(
              client
                  .newAdminClient()
                  .getMessages()
                  .getMessage(survivingIds.get(movedIndex))
                  .state())
          .isEqualTo(MessageState.VISIBLE);
    }
  }

  private void promoteWithoutAddedGroup() throws IOException {
    ConcurrentTasks.runForEach(ADDED_NODE_IDS, cluster::stopNode);
    cluster.eraseNodes(0, 1);
    cluster.startNode(2);
    InProcessCluster.awaitAssertion(
        () ->
            SurvivorPromotion.preparePromotion(
                    cluster.fetchView(2), List.of(0, ClusterView.CONTROLLER), List.of())
                .promoteSurvivors(InProcessCluster.TIMEOUT));
    InProcessCluster.awaitAssertion(
        () ->
            assertThat(
                    RestoreGeneration.getGeneration(
                        cluster.getNode(2).fetchMetadata().getVersion()))
                .isPositive());
    cluster.awaitHealth();
    ConcurrentTasks.runForEach(ADDED_NODE_IDS, cluster::startNode);
  }

  private PomeloClient openRestoredClient() {
    return PomeloClient.builder().servers(cluster.listAddresses().get(2).toString()).build();
  }

  private GroupAdoption prepareAdoption(PomeloClient client, int groupId) throws IOException {
    List<HostPort> addresses = ADDED_NODE_IDS.stream().map(cluster.listAddresses()::get).toList();
    return GroupAdoption.prepareAdoption(
        NodeConnector.UNSECURED, addresses, groupId, client, Duration.ZERO);
  }

  private static List<String> awaitKeysOfAddedGroup(PomeloClient client, String topicName) {
    return Awaitility.await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(
            () -> {
              TopicMetadata topic = client.newAdminClient().describeTopic(topicName);
              return IntStream.range(0, 100)
                  .mapToObj(index -> "key-" + index)
                  .filter(
                      key -> topic.routeKey(KeyHash.hashKey(key.getBytes(UTF_8))).groupId() == 1)
                  .toList();
            },
            keys -> keys.size() > 4);
  }

  private static Message.Builder createMessage(String key, String body) {
    return Message.builder("orders").key(key).body(body);
  }

  private static String sendTimer(Producer producer, String key) {
    return producer
        .send(createMessage(key, "expired").delay(Duration.ofDays(1)).build())
        .getTimerHandle()
        .orElseThrow();
  }

  private Consumer startConsumer(PomeloClient client, String... topics) {
    return client
        .newConsumer("stock")
        .topics(topics)
        .ordered()
        .start(
            message ->
                bodiesByKey
                    .computeIfAbsent(message.getKey(), _ -> new CopyOnWriteArrayList<>())
                    .add(message.getBodyAsString()));
  }

  private void awaitBodies(Map<String, List<String>> expected) {
    InProcessCluster.awaitAssertion(() -> assertThat(bodiesByKey).isEqualTo(expected));
  }
}
