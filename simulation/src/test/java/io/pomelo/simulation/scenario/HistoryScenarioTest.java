package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The history of one queue, on real logs, while the queue is split and its group is removed. */
class HistoryScenarioTest {
  private static final String NAME = "history";
  private static final int ROUND_COUNT = 6;
  private static final int KEY_COUNT = 20;
  private static final int MESSAGE_COUNT = ROUND_COUNT * KEY_COUNT;

  /** Makes the history longer than a checkpoint's interval, and than one page of its copy. */
  private static final String PADDING = " ".repeat(10_000);

  private final List<SendResult> results = new ArrayList<>();
  private final List<Long> roundTimesMs = new ArrayList<>();
  private Scenario scenario;
  private AdminClient admin;

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void historyKeepsItsIdsTimesAndOrder(int firstVersion) throws IOException {
    scenario = Scenario.startAtFormatVersion(firstVersion, 2);
    ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 1);
    admin = new ScriptedClient(scenario).client.newAdminClient();
    int sourceGroupId = topic.metadata.queueRanges().getFirst().groupId();
    List<Machine> targets = scenario.cluster.getBrokerGroups().get(1 - sourceGroupId).getMachines();
    sendRounds(topic);
    RecordingConsumer consumer = topic.startConsumer();
    consumer.awaitBodies(MESSAGE_COUNT);
    scenario.awaitResult(consumer.consumer.closeAsync());
    upgradeNodes();

    scenario.awaitResult(admin.getGrowth().raiseQueueCountAsync(NAME, 3));
    assertHistory();
    verifyDisks();

    Machine absent = targets.getLast();
    Runnable restart = Scenario.stopNode(absent);
    scenario.awaitResult(
        admin.getGrowth().setGroupStatusAsync(sourceGroupId, GroupStatus.DRAINING));
    for (int count = 0; hasQueueIn(sourceGroupId); count++) {
      assertMessageIsFound(count % MESSAGE_COUNT);
    }
    assertHistory();
    verifyDisks();

    // The erased node gets the imported history in a snapshot.
    absent.getDisk().eraseFiles();
    restart.run();
    scenario.runUntil(
        "the source is removed", () -> !scenario.cluster.listRemovedGroupIds().isEmpty());
    scenario.cluster.shutDownGroup(sourceGroupId);
    scenario.awaitRecovery();
    assertHistory();
    assertReplayFromRound(topic, 2);
    verifyDisks();
    scenario.checkPromises();
  }

  private void sendRounds(ScriptedTopic topic) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      scenario.runForMs(1500);
      roundTimesMs.add(topic.sender.process.getClock().getWallTimeMs());
      scenario.runForMs(300);
      List<Message> messages = new ArrayList<>();
      for (int key = 0; key < KEY_COUNT; key++) {
        Message.Builder builder =
            topic.buildMessage(results.size() + key + PADDING).key("key-" + key);
        messages.add((round == 1 ? builder.delay(Duration.ofMillis(100)) : builder).build());
      }
      results.addAll(topic.sendMessages(messages));
    }
  }

  private void upgradeNodes() {
    for (Machine machine : scenario.cluster.getMachines()) {
      if (Scenario.getReplica(machine).getFormatVersion() < FormatVersion.V4) {
        machine.setMaxFormatVersion(FormatVersion.CURRENT);
        machine.killProcess();
        scenario.runForMs(3000);
      }
    }
    scenario.runUntil(
        "the cluster has shards",
        () ->
            scenario.cluster.allBrokersMatch(
                broker -> broker.getMetadata().getShards().isEnabled()));
  }

  private boolean hasQueueIn(int groupId) {
    return scenario.awaitResult(admin.describeTopicAsync(NAME)).listGroupIds().contains(groupId);
  }

  private void assertHistory() {
    List<MessageDetails> messages =
        IntStream.range(0, MESSAGE_COUNT).mapToObj(this::assertMessageIsFound).toList();
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<MessageDetails> later = messages.subList(round * KEY_COUNT, MESSAGE_COUNT);
      for (int queue = 0; queue < 3; queue++) {
        int queueIndex = queue;
        assertThat(
                scenario.awaitResult(
                    admin
                        .getMessages()
                        .findOffsetByTimeAsync(NAME, queue, roundTimesMs.get(round))))
            .isEqualTo(
                later.stream()
                    .filter(message -> message.queue() == queueIndex)
                    .mapToLong(MessageDetails::offset)
                    .min()
                    .orElseThrow());
      }
    }
  }

  private MessageDetails assertMessageIsFound(int number) {
    String messageId = results.get(number).getMessageId();
    MessageDetails message = scenario.awaitResult(admin.getMessages().getMessageAsync(messageId));
    assertThat(message.messageId()).isEqualTo(messageId);
    assertThat(new String(message.body(), StandardCharsets.UTF_8).strip()).isEqualTo("" + number);
    assertThat(message.offset()).isEqualTo(number);
    return message;
  }

  private void assertReplayFromRound(ScriptedTopic topic, int round) {
    ResetTarget target = new ResetTarget.Time(roundTimesMs.get(round));
    scenario.awaitResult(
        admin
            .getConsumerGroups()
            .planResetAsync(NAME, NAME, target)
            .thenCompose(admin.getConsumerGroups()::applyResetAsync));
    int expectedCount = MESSAGE_COUNT - round * KEY_COUNT;
    assertThat(scenario.awaitResult(admin.getConsumerGroups().listSubscriptionsAsync(NAME)))
        .singleElement()
        .satisfies(totals -> assertThat(totals.lag()).isEqualTo(expectedCount));

    List<Integer> numbers =
        topic.startConsumer().awaitBodies(expectedCount).stream()
            .map(body -> Integer.parseInt(body.strip()))
            .toList();

    assertThat(numbers)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(round * KEY_COUNT, MESSAGE_COUNT).boxed().toList());
    for (int key = 0; key < KEY_COUNT; key++) {
      int remainder = key;
      assertThat(numbers.stream().filter(number -> number % KEY_COUNT == remainder)).isSorted();
    }
  }

  /** Waits for a checkpoint of the present state, because that is what the verifier checks. */
  private void verifyDisks() throws IOException {
    scenario.runForMs(3000);
    for (Machine machine : scenario.cluster.listMachinesInService()) {
      MemoryFileSystem files = new MemoryFileSystem();
      machine.getDisk().createImage().files().restoreFiles(files, /* isInPlace= */ false);
      VerificationReport report =
          StorageVerifier.verifyDirectory(
              files, Disk.DATA_DIRECTORY, new MemoryFileSystem(), Path.of("/scratch"));
      assertThat(report.findings()).as("findings on %s", machine).isEmpty();
    }
  }
}
