package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.Broker;
import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.SignedCommit;
import io.pomelo.raft.Replica;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.workload.ClientMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreScenarioTest {
  enum Witness {
    HOST_FILE,
    OTHER_GROUP,
    PRODUCER
  }

  @ParameterizedTest
  @EnumSource
  void eachWitnessAloneKeepsRolledBackGroupFromLosingMessages(Witness witness) {
    Scenario scenario = createIdleScenario(witness == Witness.OTHER_GROUP ? 2 : 1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    String key = topic.listKeys().getFirst();
    ReplicaGroup group = scenario.cluster.getBrokerGroups().getFirst();
    List<Machine> machines = group.getMachines();

    Runnable startLagging = Scenario.stopNode(machines.get(2));
    Disk.Image snapshot = machines.get(1).getDisk().createImage();
    List<String> bodies = ScriptedTopic.listBodies(0, 20);
    topic.sendBodies(key, bodies);
    scenario.runForMs(5000);
    Runnable startComplete = Scenario.stopNode(machines.get(0));
    Runnable startRolledBack = Scenario.stopNode(machines.get(1));
    // The other group must remember across its own restart.
    scenario.cluster.getMachines().forEach(Machine::killProcess);
    machines.get(1).getDisk().restoreImage(snapshot, /* isInPlace= */ true);
    if (witness != Witness.HOST_FILE) {
      machines.forEach(machine -> machine.getDisk().eraseWitnesses());
    }
    List<String> expected = new ArrayList<>(bodies);
    if (witness == Witness.PRODUCER) {
      var _ = topic.sender.producer.sendAsync(topic.buildMessage("later").key(key).build());
      expected.add("later");
    } else {
      topic.sender.machine.crashProcess();
    }
    scenario.runForMs(1500);
    startRolledBack.run();
    startLagging.run();

    scenario.runForMs(10_000);
    assertThat(group.findLeader()).isEmpty();
    startComplete.run();
    scenario.awaitRecovery();
    assertThat(topic.startConsumer().awaitBodies(expected.size())).isEqualTo(expected);
  }

  /** No node of the first group remembers the lost term. */
  @ParameterizedTest
  @EnumSource(names = {"OTHER_GROUP", "PRODUCER"})
  void rolledBackControllerRepeatsNoTerm(Witness witness) {
    Scenario scenario = createIdleScenario(witness == Witness.OTHER_GROUP ? 2 : 1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    List<Machine> machines = scenario.cluster.getControllerGroup().getMachines();
    findControllerLeader(scenario)
        .orElseThrow()
        .transferLeadership(machines.get(2).getConfig().nodeId(), _ -> {});
    scenario.runForMs(2000);
    Runnable startLagging = Scenario.stopNode(machines.get(2));
    Disk.Image snapshot = machines.get(1).getDisk().createImage();
    scenario.runForMs(5000);
    long lostTerm = findControllerLeader(scenario).orElseThrow().getStatus().term();
    if (witness == Witness.PRODUCER) {
      topic.sendBodies(List.of("earlier"));
      scenario.runForMs(2500);
    }
    Map<Machine, Runnable> starts = new LinkedHashMap<>();
    scenario
        .cluster
        .getBrokerGroups()
        .getFirst()
        .getMachines()
        .forEach(machine -> starts.put(machine, Scenario.stopNode(machine)));
    machines.get(1).getDisk().restoreImage(snapshot, /* isInPlace= */ true);
    machines.forEach(machine -> machine.getDisk().eraseWitnesses());
    if (witness == Witness.PRODUCER) {
      var _ = topic.startSend("later");
    }
    Objects.requireNonNull(starts.remove(machines.get(1))).run();
    startLagging.run();
    Optional.ofNullable(starts.remove(machines.get(2))).ifPresent(Runnable::run);
    scenario.runForMs(10_000);

    assertThat(findControllerLeader(scenario)).as("leader after the rollback").isEmpty();
    starts.values().forEach(Runnable::run);
    scenario.awaitRecovery();
    assertThat(findControllerLeader(scenario).orElseThrow().getStatus().term())
        .isGreaterThan(lostTerm);
  }

  private static Optional<Replica<?>> findControllerLeader(Scenario scenario) {
    return scenario
        .cluster
        .getControllerGroup()
        .findLeader()
        .flatMap(Machine::findReplicas)
        .flatMap(replicas -> replicas.findControllerReplica());
  }

  /** A restored controller must also await the surviving group, which has the later versions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredGroupAcknowledgesNoSendToARemovedQueue(boolean restoresController) {
    checkSendToRestoredGroup(createIdleScenario(2), restoresController);
  }

  /** The cluster is upgraded between the backup and the split. */
  @Test
  void restoredGroupOfFormatVersion2AcknowledgesNoSendToARemovedQueue() {
    checkSendToRestoredGroup(
        stopWorkload(Scenario.startAtFormatVersion(FormatVersion.V2, 2)),
        /* restoresController= */ false);
  }

  /** The restored group skips the metadata versions in which the original queue was sealed. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 128"})
  void restoredGroupKeepsATransactionThatASplitHadRelocated(
      boolean movesKeyLater, int olderTransactionCount) {
    Scenario scenario = createIdleScenario(2);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    AdminClient admin = topic.sender.client.newAdminClient();
    scenario.awaitResult(
        admin.alterTopicAsync(
            "scripted", TopicSettings.NONE.withTransactionOrder(TransactionOrder.COMMIT)));
    var producer = topic.sender.newTransactionProducer(_ -> TransactionState.UNKNOWN);
    // 128 transactions of 128 messages reach the limit on relocations, but only in the backup.
    Message olderMessage = topic.buildMessage("older").key(topic.listKeys().get(1)).build();
    List<Transaction> olderTransactions = new ArrayList<>();
    for (int index = 0; index < olderTransactionCount; index++) {
      olderTransactions.add(
          scenario.awaitResult(producer.prepareAsync(Collections.nCopies(128, olderMessage))));
    }
    Transaction transaction =
        scenario.awaitResult(
            producer.prepareAsync(
                List.of(topic.buildMessage("open").key(topic.listKeys().get(1)).build())));
    scenario.runForMs(1000);
    List<Disk.Image> backup = createBackup(scenario);
    olderTransactions.forEach(older -> scenario.awaitResult(older.rollbackAsync()));
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("scripted", 4));
    scenario.runForMs(5000);
    assertThat(scenario.awaitResult(admin.describeTopicAsync("scripted")).sealedRanges()).isEmpty();
    if (movesKeyLater) {
      scenario.awaitResult(
          admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING_BY_RETENTION));
      scenario.runForMs(5000);
    }

    restoreSecondGroup(scenario, backup);
    scenario.runForMs(10_000);
    scenario.awaitResult(transaction.commitAsync());

    assertThat(topic.startConsumer().awaitBodies(1)).containsExactly("open");
  }

  /** Group 0 has the controller's majority, so its restore loses the creation there too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoreKeepsASubscriptionFromAfterTheBackup(int groupId) {
    Scenario scenario = createIdleScenario(2);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    topic.listKeys().forEach(key -> topic.sendBodies(key, List.of("old")));
    scenario.runForMs(1000);
    List<Disk.Image> backup = createBackup(scenario);
    scenario.awaitResult(
        topic
            .sender
            .client
            .newConsumer("scripted")
            .topics("scripted")
            .startAtLatest()
            .startAsync(_ -> {})
            .thenCompose(Consumer::closeAsync));

    List<Runnable> starts =
        scenario.cluster.getMachines().stream().map(Scenario::stopNode).toList();
    for (Machine machine : scenario.cluster.getBrokerGroups().get(groupId).getMachines()) {
      machine
          .getDisk()
          .restoreImage(backup.get(machine.getConfig().nodeId()), /* isInPlace= */ false);
    }
    scenario.cluster.forgetHistory();
    starts.forEach(Runnable::run);
    scenario.runForMs(20_000);
    topic.listKeys().forEach(key -> topic.sendBodies(key, List.of("new")));

    assertThat(topic.startConsumer().awaitBodies(2)).containsExactly("new", "new");
  }

  @Test
  void restoreOfTheSourceOfAMoveLeavesNoGap() {
    Scenario scenario = createIdleScenario(2);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    String key = topic.listKeys().get(1);
    topic.sendBodies(key, List.of("1"));
    scenario.awaitResult(
        topic
            .sender
            .client
            .newAdminClient()
            .getGrowth()
            .setGroupStatusAsync(1, GroupStatus.DRAINING_BY_RETENTION));
    scenario.runForMs(5000);
    topic.sendBodies(key, List.of("2"));
    List<Disk.Image> backup = createBackup(scenario);
    RecordingConsumer consumer = topic.startConsumer();
    assertThat(consumer.awaitBodies(2)).containsExactly("1", "2");
    scenario.runForMs(2000);

    restoreSecondGroup(scenario, backup);
    scenario.runForMs(20_000);
    topic.sendBodies(key, List.of("3"));
    scenario.runForMs(5000);

    assertThat(consumer.awaitBodies(3)).as("handled bodies").endsWith("2", "3");
  }

  /**
   * Like a leader of release 0.2.0, one that is cut off from the controller logs no confirmation.
   */
  @Test
  void followersOfFormatVersion2ConfirmTheirMetadataWithoutTheLeader() {
    Scenario scenario = stopWorkload(Scenario.startAtFormatVersion(FormatVersion.V2, 2));
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    scenario.runForMs(1000);
    List<Machine> others = scenario.cluster.getBrokerGroups().getFirst().getMachines();
    ReplicaGroup group = scenario.cluster.getBrokerGroups().get(1);
    Map<Machine, List<Runnable>> reconnections = new LinkedHashMap<>();
    group
        .getMachines()
        .forEach(
            machine ->
                reconnections.put(
                    machine,
                    others.stream()
                        .map(other -> machine.getHost().blockTarget(other.getHost()))
                        .toList()));
    restoreSecondGroup(scenario, createBackup(scenario));
    scenario.runForMs(10_000);
    Machine leader = group.findLeader().orElseThrow();
    reconnections.remove(leader);
    reconnections.values().forEach(links -> links.forEach(Runnable::run));
    scenario.runForMs(10_000);

    others.forEach(Scenario::stopNode);
    var _ = Scenario.stopNode(leader);

    topic.sendBodies(topic.listKeys().get(1), List.of("new"));
  }

  private static void restoreSecondGroup(Scenario scenario, List<Disk.Image> backup) {
    for (Machine machine : scenario.cluster.getBrokerGroups().get(1).getMachines()) {
      machine.killProcess();
      machine
          .getDisk()
          .restoreImage(backup.get(machine.getConfig().nodeId()), /* isInPlace= */ false);
    }
    scenario.cluster.forgetHistory();
  }

  private static void checkSendToRestoredGroup(Scenario scenario, boolean restoresController) {
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 2);
    int groupId = restoresController ? 0 : 1;
    String key = topic.listKeys().get(groupId);
    RecordingConsumer consumer = topic.startConsumer();
    scenario.runForMs(1000);
    List<Disk.Image> backup = createBackup(scenario);
    if (Scenario.getReplica(scenario.awaitLeader()).getFormatVersion() < FormatVersion.CURRENT) {
      for (Machine machine : scenario.cluster.getMachines()) {
        machine.setMaxFormatVersion(FormatVersion.CURRENT);
        machine.killProcess();
      }
      scenario.runForMs(10_000);
    }
    scenario.awaitResult(
        topic.sender.client.newAdminClient().getGrowth().raiseQueueCountAsync("scripted", 4));
    scenario.runUntil(
        "the queues are split",
        () ->
            scenario.cluster.allBrokersMatch(
                broker ->
                    broker.getMetadata().getTopic("scripted").layoutVersion()
                            > topic.metadata.layoutVersion()
                        && broker.getMetadata().getTopic("scripted").sealedRanges().isEmpty()));
    scenario.runForMs(2000);
    // Node 3 is the third member of the controller.
    List<Runnable> starts =
        scenario.cluster.getMachines().stream().map(Scenario::stopNode).toList();
    List<Integer> restoredIds = restoresController ? List.of(0, 1, 2) : List.of(3, 4, 5);
    restoredIds.forEach(
        nodeId ->
            scenario
                .cluster
                .getMachines()
                .get(nodeId)
                .getDisk()
                .restoreImage(backup.get(nodeId), /* isInPlace= */ false));
    scenario.cluster.forgetHistory();
    restoredIds.forEach(nodeId -> starts.get(nodeId).run());
    scenario.runForMs(5000);
    // The refusal must outlast the restored group's first leader.
    scenario.cluster.getBrokerGroups().get(groupId).findLeader().orElseThrow().killProcess();
    scenario.runForMs(3000);

    Producer producer = new ScriptedClient(scenario).producer;
    Message message = topic.buildMessage("new").key(key).build();
    CompletableFuture<SendResult> send = producer.sendAsync(message);
    scenario.runForMs(4000);
    IntStream.range(0, starts.size())
        .filter(nodeId -> !restoredIds.contains(nodeId))
        .forEach(nodeId -> starts.get(nodeId).run());

    scenario.runUntil("the send has ended", send::isDone);
    scenario.awaitResult(send);
    assertThat(consumer.awaitBodies(1)).containsExactly("new");
  }

  @Test
  void inventedCommitDoesNotDisturbTheGroup() {
    Scenario scenario = new Scenario();
    ScriptedClient client = new ScriptedClient(scenario);
    Machine leader = scenario.awaitLeader();
    long term = Scenario.getReplica(leader).getStatus().term();
    CompletableFuture<SignedCommit> response = new CompletableFuture<>();

    SingleRequest.sendRequest(
        client.machine.getHost(),
        new EventLoop(client.process.getProcess(), () -> {}),
        leader,
        FrameType.EXCHANGE_COMMIT,
        new SignedCommit(0, new CommitPoint(term + 1, 1L << 40), 0, 0),
        body -> response.complete(SignedCommit.decode(body)),
        (_, _) -> {});

    assertThat(scenario.awaitResult(response).point().term()).isEqualTo(term);
    assertThat(Scenario.getReplica(leader).isLeader()).isTrue();
  }

  @Test
  void clientsOfALostTopicDoNotReachTheTopicThatReusesItsIds() {
    Scenario scenario = createIdleScenario(1);
    List<Disk.Image> backup = createBackup(scenario);
    ScriptedTopic lost = new ScriptedTopic(scenario, "lost", 1);
    RecordingConsumer lostConsumer = lost.startConsumer();
    lost.sendBodies(List.of("lost"));
    lostConsumer.awaitBodies(1);
    List<Runnable> resumptions =
        List.of(lost.sender.machine.pauseProcess(), lostConsumer.host.machine.pauseProcess());

    restoreCluster(scenario, backup);
    ScriptedTopic created = new ScriptedTopic(scenario, "created", 1);
    assertThat(created.metadata.topicId()).isEqualTo(lost.metadata.topicId());
    assertThat(created.getFirstQueueId()).isEqualTo(lost.getFirstQueueId());
    created.sendBodies(List.of("created"));
    CompletableFuture<SendResult> send = lost.startSend("misdirected");
    resumptions.forEach(Runnable::run);

    assertThatThrownBy(() -> scenario.awaitResult(send))
        .cause()
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.TOPIC_NOT_FOUND);
    scenario.runUntil("the consumer has stopped", lostConsumer.consumer.getTermination()::isDone);
    assertThat(lostConsumer.getBodies()).containsExactly("lost");
    assertThat(created.startConsumer().awaitBodies(1)).containsExactly("created");
  }

  @Test
  void clientsOfAnEarlierRestoreDoNotReachTheTopicsOfALaterBackup() {
    Scenario scenario = createIdleScenario(1);
    List<Disk.Image> firstBackup = createBackup(scenario);
    ScriptedTopic payments = new ScriptedTopic(scenario, "saved-payments", 1);
    payments.sendBodies(List.of("payment"));
    List<Disk.Image> secondBackup = createBackup(scenario);
    restoreCluster(scenario, firstBackup);
    ScriptedTopic refunds = new ScriptedTopic(scenario, "refunds", 1);
    assertThat(refunds.getFirstQueueId()).isEqualTo(payments.getFirstQueueId());
    RecordingConsumer consumer = refunds.startConsumer();
    refunds.sendBodies(List.of("refund"));
    consumer.awaitBodies(1);
    Runnable resume = refunds.sender.machine.pauseProcess();

    restoreCluster(scenario, secondBackup);
    CompletableFuture<SendResult> send = refunds.startSend("misdirected");
    resume.run();

    assertThatThrownBy(() -> scenario.awaitResult(send)).hasMessageContaining("refunds");
    scenario.runUntil("the consumer has stopped", consumer.consumer.getTermination()::isDone);
    assertThat(consumer.getBodies()).containsExactly("refund");
    assertThat(payments.startConsumer().awaitBodies(1)).containsExactly("payment");
  }

  @Test
  void clientsReturnToTheLayoutOfTheBackup() {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    AdminClient admin = topic.sender.client.newAdminClient();
    RecordingConsumer consumer = topic.startConsumer();
    List<Disk.Image> backup = createBackup(scenario);
    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync("scripted", 2));
    Broker broker = Scenario.getReplica(scenario.awaitLeader()).getStateMachine();
    scenario.runUntil(
        "the sealed queue is removed",
        () -> broker.getMetadata().getTopic("scripted").sealedRanges().isEmpty());
    topic.sendBodies(List.of("lost"));
    scenario.runForMs(3000);
    Runnable resume = topic.sender.machine.pauseProcess();

    restoreCluster(scenario, backup);
    CompletableFuture<SendResult> send = topic.startSend("new");
    resume.run();

    scenario.awaitResult(send);
    assertThat(consumer.awaitBodies(2)).containsExactly("lost", "new");
  }

  @Test
  void memberWithANewLayoutDoesNotJoinTheTopicThatReusesALostId() {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic kept = new ScriptedTopic(scenario, "kept", 1);
    List<Disk.Image> backup = createBackup(scenario);
    ScriptedTopic lost = new ScriptedTopic(scenario, "lost", 1);
    List<String> bodies = new ArrayList<>();
    scenario.awaitResult(
        lost.sender
            .client
            .newConsumer("both")
            .topics("kept", "lost")
            .startAsync(message -> bodies.add(message.getBodyAsString())));
    Runnable resume = lost.sender.machine.pauseProcess();

    restoreCluster(scenario, backup);
    ScriptedTopic created = new ScriptedTopic(scenario, "created", 1);
    assertThat(created.metadata.topicId()).isEqualTo(lost.metadata.topicId());
    created.sendBodies(List.of("created"));
    scenario.awaitResult(
        created.sender.client.newAdminClient().getGrowth().raiseQueueCountAsync("kept", 2));
    kept.sendBodies(List.of("kept"));
    // The member's next refresh of its metadata becomes due.
    scenario.runForMs(10_000);
    resume.run();
    scenario.runForMs(10_000);

    assertThat(bodies).containsExactly("kept");
  }

  @Test
  void readerTerminatesInsteadOfSkippingTheMessagesBelowItsOffset() {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    topic.sendBodies(List.of("saved"));
    List<Disk.Image> backup = createBackup(scenario);
    topic.sendBodies(List.of("lost"));
    List<String> bodies = new ArrayList<>();
    Consumer reader =
        scenario.awaitResult(
            new ScriptedClient(scenario)
                .client
                .newReader()
                .topics("scripted")
                .startAsync(message -> bodies.add(message.getBodyAsString())));
    scenario.runUntil("the reader has both messages", () -> bodies.size() == 2);

    restoreCluster(scenario, backup);
    topic.sendBodies(List.of("new"));

    assertThatThrownBy(() -> scenario.awaitResult(reader.getTermination()))
        .hasMessageContaining("was restored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerIsItsOwnWitnessOfARollback(boolean repeatsTerm) {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    RecordingConsumer consumer = topic.startConsumer();
    scenario.runForMs(1000);
    List<Disk.Image> snapshot = createBackup(scenario);
    if (repeatsTerm) {
      restartInNextTerm(scenario);
    }
    long lostTerm = getTerm(scenario);
    topic.sendBodies(List.of("lost"));
    consumer.awaitBodies(1);
    topic.sender.machine.crashProcess();
    scenario.runForMs(2500);

    Runnable resume = consumer.host.machine.pauseProcess();
    rollBackMachines(scenario, snapshot);
    List<String> bodies = ScriptedTopic.listBodies(0, 20);
    ScriptedClient sender = new ScriptedClient(scenario);
    bodies.forEach(
        body -> scenario.awaitResult(sender.producer.sendAsync(topic.buildMessage(body).build())));
    assertThat(getTerm(scenario) == lostTerm).isEqualTo(repeatsTerm);
    resume.run();

    scenario.runUntil(
        "the last message arrives", () -> consumer.getBodies().contains("message-19"));
    assertThat(consumer.getBodies().stream().skip(1)).isEqualTo(bodies);
    assertThat(listHealthCauses(scenario)).contains(HealthCause.DATA_LOST);
  }

  @Test
  void readerTerminatesAfterARollbackThatTheControllerHasNotNoticed() {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    scenario.runForMs(1000);
    List<Disk.Image> snapshot = createBackup(scenario);
    topic.sendBodies(List.of("lost"));
    topic.sender.machine.crashProcess();
    Consumer reader =
        scenario.awaitResult(
            new ScriptedClient(scenario).client.newReader().topics("scripted").startAsync(_ -> {}));
    scenario.runForMs(3000);

    rollBackMachines(scenario, snapshot);

    assertThatThrownBy(() -> scenario.awaitResult(reader.getTermination()))
        .hasMessageContaining("was restored");
  }

  @Test
  void idsExceedWitnessedOnesAlthoughAllClocksAreRolledBackToo() {
    Scenario scenario = createIdleScenario(1);
    ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);
    scenario.runForMs(1000);
    List<Disk.Image> backup = createBackup(scenario);
    long backupTimeMs = scenario.kernel.getWallTimeMs();
    scenario.runForMs(5000);
    restartInNextTerm(scenario);
    topic.sendBodies(List.of("lost"));
    scenario.runForMs(2000);
    long lostId = getLastRecordId(scenario);

    long stepMs = backupTimeMs - scenario.kernel.getWallTimeMs();
    scenario.cluster.getMachines().forEach(machine -> machine.getClock().stepWallTime(stepMs));
    restoreCluster(scenario, backup);

    assertThat(getLastRecordId(scenario)).isGreaterThan(lostId);
  }

  private static long getLastRecordId(Scenario scenario) {
    Replica<Broker> leader = Scenario.getReplica(scenario.awaitLeader());
    return leader.getStateMachine().getRecordIds().toId(leader.getAppliedPosition());
  }

  private static long getTerm(Scenario scenario) {
    return Scenario.getReplica(scenario.awaitLeader()).getStatus().term();
  }

  private static void restartInNextTerm(Scenario scenario) {
    scenario.cluster.getMachines().forEach(Machine::killProcess);
    scenario.awaitRecovery();
  }

  private static List<HealthCause> listHealthCauses(Scenario scenario) {
    List<HealthIssue> issues = new ArrayList<>();
    scenario
        .cluster
        .getMachines()
        .forEach(machine -> Scenario.getReplica(machine).collectHealthIssues(issues));
    return issues.stream().map(HealthIssue::cause).toList();
  }

  /** Rolls back the data directories together with the hosts' witness files. */
  private static void rollBackMachines(Scenario scenario, List<Disk.Image> snapshot) {
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.killProcess();
      machine
          .getDisk()
          .restoreImage(snapshot.get(machine.getConfig().nodeId()), /* isInPlace= */ true);
      machine.getDisk().eraseWitnesses();
    }
    scenario.cluster.forgetHistory();
    scenario.awaitLeader();
  }

  static List<Disk.Image> createBackup(Scenario scenario) {
    return scenario.cluster.getMachines().stream()
        .map(machine -> machine.getDisk().createImage())
        .toList();
  }

  private static void restoreCluster(Scenario scenario, List<Disk.Image> backup) {
    for (Machine machine : scenario.cluster.getMachines()) {
      machine.killProcess();
      machine
          .getDisk()
          .restoreImage(backup.get(machine.getConfig().nodeId()), /* isInPlace= */ false);
    }
    scenario.cluster.forgetHistory();
    scenario.awaitRecovery();
    scenario.runForMs(1500);
  }

  static Scenario createIdleScenario(int groupCount) {
    return stopWorkload(new Scenario(groupCount));
  }

  /** The workload's clients would be witnesses too, and its checker allows no loss. */
  static Scenario stopWorkload(Scenario scenario) {
    scenario.beginMajorityOutage();
    scenario.workload.getClients().forEach(ClientMachine::crashProcess);
    scenario.runForMs(6000);
    return scenario;
  }
}
