package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.OperationIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.kernel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An abandoned attempt of an operator's request arrives after the command has succeeded. */
class StaleChangeScenarioTest {
  @Test
  void staleAcknowledgementLosesNoRedeliveredLetter() {
    SplitTopic split = new SplitTopic(1);
    split.createSubscription();
    Runnable retransmission = captureRequest(split, FrameType.RUN_PROGRESS_STEP);
    String deadLetterId =
        split.addDeadLetter(split.scenario.awaitResult(split.topic.startSend("1")).getMessageId());
    split.scenario.awaitResult(
        split
            .admin
            .getDeadLetters()
            .resolveDeadLettersAsync(NAME, List.of(deadLetterId), Resolution.REDELIVER));

    retransmission.run();

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "RESET_SUBSCRIPTION, false",
    "RESET_SUBSCRIPTION, true",
    "RUN_PROGRESS_STEP, false",
    "RUN_PROGRESS_STEP, true"
  })
  void staleResetDoesNotUndoALaterOne(FrameType type, boolean replacesLeader) {
    SplitTopic split = new SplitTopic(1);
    split.createSubscription();
    split.sendBodies("1");
    Runnable retransmission =
        type == FrameType.RESET_SUBSCRIPTION
            ? captureAsAnotherCommand(split, type)
            : captureRequest(split, type);
    split.applyReset(split.planReset(ResetTarget.toLatest()));
    split.applyReset(split.planReset(ResetTarget.toEarliest()));
    if (replacesLeader) {
      split.scenario.replaceLeader();
    }

    retransmission.run();

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  @Test
  void staleResetOfAMovedQueueDoesNotUndoALaterOne() {
    SplitTopic split = new SplitTopic(2);
    split.createSubscription();
    split.prepareTransaction("open");
    split.splitOrMove(/* isMove= */ true);
    split.topic.sendBodies("other", List.of("1"));
    Runnable retransmission = captureRequest(split, FrameType.RUN_PROGRESS_STEP);
    split.applyReset(split.planReset(ResetTarget.toLatest()));
    split.applyReset(split.planReset(ResetTarget.toEarliest()));

    retransmission.run();

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  @Test
  void repeatedStepReplaysNothing() {
    SplitTopic split = new SplitTopic(1);
    split.startConsumer(ConsumerBuilder::ordered);
    split.sendBodies("1");
    assertThat(split.collectBodies()).containsExactly("1");
    Runnable retransmission = captureRequest(split, FrameType.RUN_PROGRESS_STEP);
    split.applyReset(split.planReset(ResetTarget.toEarliest()));
    assertThat(split.collectBodies()).containsExactly("1");

    retransmission.run();

    assertThat(split.collectBodies()).containsExactly("1");
  }

  @Test
  void resetIsRefusedDuringARollingUpgrade() {
    SplitTopic split = new SplitTopic(Scenario.startAtFormatVersion(3));
    split.createSubscription();
    split.sendBodies("1");

    assertThatThrownBy(() -> split.applyReset(split.planReset(ResetTarget.toLatest())))
        .hasMessageContaining("needs format version 4");

    split.startConsumer(ConsumerBuilder::ordered);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  @Test
  void staleDeletionKeepsANewSubscription() {
    SplitTopic split = new SplitTopic(1);
    split.createSubscription();
    Runnable retransmission = captureRequest(split, FrameType.DELETE_SUBSCRIPTION);
    split.scenario.awaitResult(split.admin.getConsumerGroups().deleteSubscriptionAsync(NAME, NAME));
    split.createSubscription();
    split.sendBodies("1");

    retransmission.run();

    split.startConsumer(ConsumerBuilder::startAtLatest);
    assertThat(split.collectBodies()).containsExactly("1");
  }

  @Test
  void staleRefusedDeletionKeepsANewTopic() {
    SplitTopic split = new SplitTopic(1);
    Runnable retransmission = captureRequest(split, FrameType.DELETE_TOPIC);
    assertThatThrownBy(() -> split.scenario.awaitResult(split.admin.deleteTopicAsync("created")))
        .hasMessageContaining("topic 'created' does not exist");
    ScriptedTopic created = new ScriptedTopic(split.scenario, "created", 1);
    created.sendBodies(List.of("1"));

    retransmission.run();

    assertThat(created.startConsumer().awaitBodies(1)).containsExactly("1");
  }

  @Test
  void staleDeletionOfARepeatedCommandKeepsANewTopic() {
    SplitTopic split = new SplitTopic(1);
    Runnable retransmission = captureAsAnotherCommand(split, FrameType.DELETE_TOPIC);
    split.scenario.awaitResult(split.admin.deleteTopicAsync(NAME));
    ScriptedTopic created = new ScriptedTopic(split.scenario, NAME, 1);
    created.sendBodies(List.of("1"));

    retransmission.run();

    assertThat(created.startConsumer().awaitBodies(1)).containsExactly("1");
  }

  @Test
  void staleAlterationKeepsTheSettingsOfANewTopic() {
    SplitTopic split = new SplitTopic(1);
    Runnable retransmission = captureAsAnotherCommand(split, FrameType.ALTER_TOPIC);
    setRetention(split, Duration.ofMinutes(1));
    split.scenario.awaitResult(split.admin.deleteTopicAsync(NAME));
    TopicMetadata created =
        split.scenario.awaitResult(split.admin.createTopicAsync(NAME, 1, TopicSettings.NONE));

    retransmission.run();

    assertThat(describeTopic(split).config()).isEqualTo(created.config());
  }

  /** The later command changes nothing itself, because the abandoned one had no effect yet. */
  @Test
  void staleAlterationDoesNotUndoALaterOne() {
    SplitTopic split = new SplitTopic(1);
    setRetention(split, Duration.ofDays(30));
    long baseVersion = split.scenario.awaitResult(split.admin.describeClusterAsync()).getVersion();
    setRetention(split, Duration.ofDays(30));
    split.scenario.cluster.getMachines().forEach(Machine::killProcess);
    split.scenario.awaitRecovery();

    sendToAllNodes(
        split,
        FrameType.ALTER_TOPIC,
        new AlterTopicRequest(
            OperationIds.createId(baseVersion, 1), NAME, 60_000L, null, null, null, null, null));

    assertThat(describeTopic(split).config().retentionMs())
        .isEqualTo(Duration.ofDays(30).toMillis());
  }

  @Test
  void staleCreationDoesNotBringADeletedTopicBack() {
    SplitTopic split = new SplitTopic(1);
    Runnable retransmission = captureRequest(split, FrameType.CREATE_TOPIC);
    assertThatThrownBy(
            () ->
                split.scenario.awaitResult(
                    split.admin.createTopicAsync(NAME, 1, TopicSettings.NONE)))
        .hasMessageContaining("already exists");
    split.scenario.awaitResult(split.admin.deleteTopicAsync(NAME));

    retransmission.run();

    assertThatThrownBy(() -> describeTopic(split)).hasMessageContaining("does not exist");
  }

  @Test
  void concurrentChangesOfOneTopicAllSucceed() {
    SplitTopic split = new SplitTopic(1);

    IntStream.range(0, 10)
        .mapToObj(
            index -> split.admin.changeTopicAttributesAsync(NAME, Map.of("name-" + index, "x")))
        .toList()
        .forEach(split.scenario::awaitResult);

    ClusterMetadata metadata = split.scenario.awaitResult(split.admin.describeClusterAsync());
    assertThat(metadata.getAttributes().getValues(NAME)).hasSize(10);
  }

  private static void setRetention(SplitTopic split, Duration retention) {
    split.scenario.awaitResult(
        split.admin.alterTopicAsync(NAME, TopicSettings.NONE.withRetention(retention)));
  }

  private static TopicMetadata describeTopic(SplitTopic split) {
    return split.scenario.awaitResult(split.admin.describeTopicAsync(NAME));
  }

  /** A command differs from its repetition only in the random end of its operation id. */
  private static Runnable captureAsAnotherCommand(SplitTopic split, FrameType type) {
    return captureRequest(split, type, /* index= */ 0, body -> body[2 * Long.BYTES - 1]++);
  }

  private static Runnable captureRequest(SplitTopic split, FrameType type) {
    return captureRequest(split, type, /* index= */ 0, _ -> {});
  }

  /** The result sends one of the next requests of {@code type} again, to all nodes. */
  private static Runnable captureRequest(
      SplitTopic split, FrameType type, int index, Consumer<byte[]> editor) {
    List<byte[]> captured = new ArrayList<>();
    split.scenario.observeRequests(type, body -> captured.add(ByteBufUtil.getBytes(body)));
    return () -> {
      editor.accept(captured.get(index));
      sendToAllNodes(split, type, target -> target.writeBytes(captured.get(index)));
    };
  }

  private static void sendToAllNodes(SplitTopic split, FrameType type, Encodable body) {
    for (Machine machine : split.scenario.cluster.getMachines()) {
      SingleRequest.sendRequest(
          split.topic.sender.machine.getHost(),
          new EventLoop(split.topic.sender.process.getProcess(), () -> {}),
          machine,
          type,
          body,
          _ -> {},
          (_, _) -> {});
    }
    split.scenario.runForMs(1000);
  }
}
