package io.pomelo.cli.cluster;

import static io.pomelo.cli.CommandResult.runClusterCommand;
import static io.pomelo.cli.CommandResult.runOnServers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.CancelResult;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.admin.RegionFailover;
import io.pomelo.server.admin.RegionRejoin;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalRegions;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A rejoin gives the cluster exactly what it lacks, with the acknowledged outcome. */
class RejoinOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int KEY_COUNT = 12;

  @TempDir Path directory;

  private LocalCluster first;
  private LocalCluster second;
  private LocalRegions regions;

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  @AfterEach
  void stopRegions() throws IOException {
    LocalCluster.stopCluster(getClusterDirectory());
  }

  @Test
  void rejoinKeepsCancellationsDeletionsAndConsumedMessages() throws Exception {
    startPrimary(1);
    String transactionId;
    String deletedId;
    String timerHandle;
    try (PomeloClient client = openClient(first)) {
      client.newAdminClient().createTopic("refunds", 1);
      TransactionProducer producer = createProducer(client);
      producer.send(createMessage("order", "created").build());
      runOnServers(first.getServers(), "consume orders --group reports --count 1").parseJson();
      addAndStopStandby();
      producer.send(createMessage("order", "paid").build());
      runOnServers(first.getServers(), "consume orders --group reports --count 1").parseJson();
      deletedId = producer.send(Message.builder("refunds").key("order").build()).getMessageId();
      timerHandle = producer.send(createTimer("pending")).getTimerHandle().orElseThrow();
      Transaction transaction = producer.prepare(createTimer("cancelled"));
      producer.cancelTimer(transaction.getSendResults().getFirst().getTimerHandle().orElseThrow());
      transactionId = transaction.getId();
    }
    failOver();
    try (PomeloClient client = openClient(second)) {
      AdminClient admin = client.newAdminClient();
      admin.deleteTopic("refunds");
      admin.createTopic("refunds", 1);
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> admin.getConsumerGroups().deleteSubscription("reports", "orders"));
      first.restartNodes(first.listNodeIds());
      // This run is interrupted before it ends the fence.
      try (RegionRejoin rejoin =
          RegionRejoin.prepareRejoin(regions.createAdmin(), client, Set.of())) {
        List<String> lines = new ArrayList<>();
        rejoin.deliverUnshippedData(
            Set.of(transactionId),
            Set.of(),
            (oldHandle, newHandle) -> lines.add(oldHandle + "\t" + newHandle));
        Files.write(directory.resolve("handles"), lines);
        assertThat(lines).singleElement().asString().startsWith(timerHandle);
      }

      JsonNode result = runRejoin("--commit " + transactionId);

      assertThat(result.get("omissions").findValuesAsString("id")).containsExactly(deletedId);
      assertThat(listMessages(admin, "refunds")).isEmpty();
      assertThat(listMessages(admin, "orders"))
          .map(message -> new String(message.body(), StandardCharsets.UTF_8))
          .containsOnly("created", "paid", "pending")
          .containsOnlyOnce("created", "pending");
      assertThat(admin.getConsumerGroups().listSubscriptions())
          .map(SubscriptionTotals::consumerGroup)
          .doesNotContain("reports");
    }
  }

  @Test
  void rejoinRepeatsOutcomesOfMovedRecordsUnderTheirOriginalIds() throws Exception {
    startPrimary(2);
    List<String> transactionIds = new ArrayList<>();
    List<String> handles = new ArrayList<>();
    try (PomeloClient client = openClient(first)) {
      TransactionProducer producer = createProducer(client);
      for (int index = 0; index < KEY_COUNT; index++) {
        handles.add(producer.send(createTimer("key-" + index)).getTimerHandle().orElseThrow());
        transactionIds.add(producer.prepare(createMessage("key-" + index, "paid").build()).getId());
      }
    }
    assertThat(transactionIds).anyMatch(id -> id.contains("-1-"));
    runClusterCommand(getClusterDirectory(), "remove-group", 1, "--force").parseJson();
    first = LocalCluster.open(getClusterDirectory());
    addAndStopStandby();
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      transactionIds.forEach(client.newAdminClient()::commitTransaction);
      handles.forEach(producer::cancelTimer);
    }
    failOver();
    try (PomeloClient client = openClient(second)) {
      AdminClient admin = client.newAdminClient();
      String conflictId =
          transactionIds.stream().filter(id -> id.contains("-1-")).findFirst().orElseThrow();
      admin.rollbackTransaction(conflictId);
      first.restartNodes(first.listNodeIds());

      JsonNode result = runRejoin("");

      assertThat(result.get("conflicts").findValuesAsString("id")).containsExactly(conflictId);
      assertThat(result.get("message_count").asInt()).isZero();
      assertThat(admin.listTransactions()).isEmpty();
      assertThat(admin.getMessages().findScheduledTimers(MessageQuery.ALL).readPage(100)).isEmpty();
    }
  }

  /** A move waits only for the standby of its target. */
  @Test
  void rejoinSendsNoRecordThatOnlyTheTargetOfAMoveHasShipped() throws Exception {
    startPrimary(1);
    first.addGroups(1);
    first = LocalCluster.open(getClusterDirectory());
    // A backlog is copied before the handover, and history at some time after it.
    try (PomeloClient client = openClient(first)) {
      client.newConsumer("reports").topics("orders").start(_ -> {}).close();
    }
    addStandby();
    second.killNodes(second.listGroupNodeIds(0));
    List<String> handles = new ArrayList<>();
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      for (int index = 0; index < 3 * KEY_COUNT; index++) {
        handles.add(producer.send(createTimer("key-" + index)).getTimerHandle().orElseThrow());
        producer.send(createMessage("key-" + index, "paid").build());
      }
      runOnServers(first.getServers(), "cluster rebalance").parseJson();
      assertThat(client.newAdminClient().describeTopic("orders").listGroupIds()).hasSize(2);
      awaitShippedLog(1);
      second.killNodes(second.listGroupNodeIds(1));
      handles.subList(0, KEY_COUNT).forEach(producer::cancelTimer);
    }
    failOver();
    first.restartNodes(first.listNodeIds());

    JsonNode result = runRejoin("");

    assertThat(result.get("message_count").asInt()).isBetween(1, 3 * KEY_COUNT - 1);
    try (PomeloClient client = openClient(second)) {
      AdminClient admin = client.newAdminClient();
      assertThat(listMessages(admin, "orders"))
          .filteredOn(message -> message.offset() != null)
          .map(MessageDetails::key)
          .hasSize(3 * KEY_COUNT)
          .doesNotHaveDuplicates();
      assertThat(listTimers(admin))
          .map(MessageDetails::key)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(KEY_COUNT, 3 * KEY_COUNT).mapToObj(index -> "key-" + index).toList());
    }
  }

  /** A cancellation holds until the timer fires, which is a few milliseconds after its due time. */
  @Test
  void rejoinListsExactlyTheCancelledTimersThatHaveFiredInTheNewPrimary() throws Exception {
    startPrimary(1);
    addStandby();
    List<String> cancelledHandles = new ArrayList<>();
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      Instant firstDueTime = Instant.now().plusSeconds(25);
      List<CompletableFuture<SendResult>> sends = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        Instant dueTime = firstDueTime.plusMillis(10L * index);
        sends.add(producer.sendAsync(createMessage("key-" + index, "").deliverAt(dueTime).build()));
      }
      List<String> handles =
          sends.stream().map(send -> send.join().getTimerHandle().orElseThrow()).toList();
      awaitShippedLog(0);
      second.killNodes(second.listNodeIds());
      List<CompletableFuture<CancelResult>> results = new ArrayList<>();
      // This one precedes its due time.
      results.add(producer.cancelTimerAsync(handles.getFirst()));
      for (int index = 1; index < handles.size(); index++) {
        Thread.sleep(
            Duration.between(Instant.now(), firstDueTime.plusMillis(10L * index + index % 8)));
        results.add(producer.cancelTimerAsync(handles.get(index)));
      }
      IntStream.range(0, handles.size())
          .filter(index -> results.get(index).join() == CancelResult.CANCELLED)
          .forEach(index -> cancelledHandles.add(handles.get(index)));
    }
    failOver();
    try (PomeloClient client = openClient(second)) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> listTimers(client.newAdminClient()).isEmpty());
    }
    first.restartNodes(first.listNodeIds());

    assertThat(runRejoin("").get("conflicts").findValuesAsString("id"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(cancelledHandles);
  }

  /** An interrupted rejoin in the other direction leaves such a file. */
  @Test
  void rejoinSendsNoCopyOfATimerThatTheClusterHas() throws Exception {
    startPrimary(1);
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      String original = producer.send(createTimer("order")).getTimerHandle().orElseThrow();
      addAndStopStandby();
      String copy = producer.send(createTimer("order")).getTimerHandle().orElseThrow();
      producer.send(createTimer("other"));
      Files.writeString(directory.resolve("handles"), original + "\t" + copy + "\n");
    }
    failOver();
    first.restartNodes(first.listNodeIds());

    runRejoin("");

    try (PomeloClient client = openClient(second)) {
      assertThat(listTimers(client.newAdminClient()))
          .map(MessageDetails::key)
          .containsExactlyInAnyOrder("order", "other");
    }
  }

  @Test
  void topicStaysDeletedIfTheUnshippedLogIsIncomplete() throws Exception {
    JsonNode result = rejoinIncompleteLogAfter(admin -> admin.deleteTopic("orders"));

    assertThat(result.get("created_topics")).as("created topics").isEmpty();
    assertThat(result.get("omissions").findValuesAsString("topic")).containsExactly("orders");
  }

  @Test
  @ExpectedFailure(bug = "rejoin-revives-deleted-topic", message = "subscriptions after the rejoin")
  void subscriptionStaysDeletedIfTheUnshippedLogIsIncomplete() throws Exception {
    rejoinIncompleteLogAfter(
        admin -> admin.getConsumerGroups().deleteSubscription("reports", "orders"));

    try (PomeloClient client = openClient(second)) {
      assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions())
          .as("subscriptions after the rejoin")
          .isEmpty();
    }
  }

  @Test
  @ExpectedFailure(bug = "rejoin-loses-freed-cancellations", message = "timers after the rejoin")
  void timerStaysCancelledIfTheUnshippedLogIsIncomplete() throws Exception {
    rejoinIncompleteLogAfter(_ -> {});

    try (PomeloClient client = openClient(second)) {
      assertThat(listTimers(client.newAdminClient())).as("timers after the rejoin").isEmpty();
    }
  }

  private JsonNode rejoinIncompleteLogAfter(Consumer<AdminClient> change) throws Exception {
    startPrimary(1);
    runOnServers(first.getServers(), "topic create images --retention 1s").parseJson();
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      client.newConsumer("reports").topics("orders").start(_ -> {}).close();
      String handle = producer.send(createTimer("cancelled")).getTimerHandle().orElseThrow();
      addAndStopStandby();
      producer.cancelTimer(handle);
      byte[] body = new byte[1 << 20];
      new Random(1).nextBytes(body);
      // That is the whole disk budget, so the start of the log must be freed.
      for (int index = 0; index < 256; index++) {
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .ignoreExceptions()
            .untilAsserted(() -> producer.send(Message.builder("images").body(body).build()));
      }
      producer.send(createMessage("order", "paid").build());
    }
    failOver();
    try (PomeloClient client = openClient(second)) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> change.accept(client.newAdminClient()));
    }
    first.restartNodes(first.listNodeIds());
    JsonNode result = runRejoin("");
    assertThat(result.get("unchecked_group_ids")).hasSize(1);
    return result;
  }

  @Test
  void rejoinDeliversTheIntactGroupIfAnotherIsAbandoned() throws Exception {
    startPrimary(2);
    addAndStopStandby();
    List<String> intactKeys = new ArrayList<>();
    try (PomeloClient client = openClient(first);
        Producer producer = client.newProducer()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        if (producer
            .send(createMessage("key-" + index, "paid").build())
            .getMessageId()
            .contains("-0-")) {
          intactKeys.add("key-" + index);
        }
      }
    }
    failOver();
    first.restartNodes(first.listGroupNodeIds(0));
    try (PomeloClient client = openClient(second);
        RegionRejoin rejoin =
            RegionRejoin.prepareRejoin(regions.createAdmin(), client, Set.of(1))) {
      RegionRejoin.Result result = rejoin.deliverUnshippedData(Set.of(), Set.of(), (_, _) -> {});
      rejoin.endFence();

      assertThat(result.abandonedGroupIds()).containsExactly(1);
      assertThat(listMessages(client.newAdminClient(), "orders"))
          .map(MessageDetails::key)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(intactKeys);
    }
  }

  private void startPrimary(int groupCount) throws Exception {
    first =
        LocalCluster.builder(getClusterDirectory())
            .groupCount(groupCount)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .start();
    runOnServers(first.getServers(), "topic create orders").parseJson();
  }

  private void addAndStopStandby() throws Exception {
    addStandby();
    second.killNodes(second.listNodeIds());
  }

  private void awaitShippedLog(int groupId) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runOnServers(first.getServers(), "cluster standby status")
                    .parseJson()
                    .findParents("lag_bytes")
                    .stream()
                    .anyMatch(
                        group ->
                            group.get("group").asString().equals(String.valueOf(groupId))
                                && group.get("lag_bytes").asString().equals("0")));
  }

  private void addStandby() throws Exception {
    regions = new LocalRegions(getClusterDirectory(), /* detached= */ false);
    regions.addStandby(
        FreePorts.findBasePort(6 * ClusterLayout.PORTS_PER_NODE)
            - first.getConfigs().getFirst().clientAddress().port());
    regions.createAdmin().awaitCopies(TIMEOUT);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runOnServers(first.getServers(), "cluster standby status")
                    .parseJson()
                    .findValuesAsString("lag_bytes")
                    .stream()
                    .allMatch("0"::equals));
    second = regions.openSecondRegion();
  }

  private void failOver() throws Exception {
    first.killNodes(first.listNodeIds());
    second.restartNodes(second.listNodeIds());
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> RegionFailover.prepareFailover(regions.createAdmin().fetchView()),
            Objects::nonNull)
        .failOver(TIMEOUT);
  }

  private JsonNode runRejoin(String options) {
    return runOnServers(
            second.getServers(),
            "cluster standby rejoin --force --timer-handles %s %s"
                .formatted(directory.resolve("handles"), options)
                .strip())
        .parseJson();
  }

  private static List<MessageDetails> listMessages(AdminClient admin, String topic) {
    return admin
        .getMessages()
        .findMessages(MessageQuery.ALL.withTopic(topic))
        .readPage(100)
        .stream()
        .map(message -> admin.getMessages().getMessage(message.messageId()))
        .toList();
  }

  private static List<MessageDetails> listTimers(AdminClient admin) {
    return admin.getMessages().findScheduledTimers(MessageQuery.ALL).readPage(100);
  }

  private static TransactionProducer createProducer(PomeloClient client) {
    return client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
  }

  private static Message.Builder createMessage(String key, String body) {
    return Message.builder("orders").key(key).body(body);
  }

  private static Message createTimer(String name) {
    return createMessage(name, name).delay(Duration.ofHours(1)).build();
  }

  private static PomeloClient openClient(LocalCluster cluster) {
    return PomeloClient.builder().servers(cluster.getServers().split(",")).build();
  }
}
