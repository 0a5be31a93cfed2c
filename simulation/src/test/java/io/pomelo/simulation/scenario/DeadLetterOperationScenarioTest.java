package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.ProduceBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Dead-letter moves of a topic in three broker groups, each of which also has a node of the
 * controller.
 */
class DeadLetterOperationScenarioTest {
  private static final String NAME = "wide";

  /**
   * The workload's producers send PRODUCE too, so an append is interrupted at the read before it.
   */
  private static final Set<FrameType> STEP_TYPES =
      Set.of(FrameType.RUN_PROGRESS_STEP, FrameType.FIND_MESSAGES);

  private final Scenario scenario = new Scenario(3);
  private final ScriptedTopic topic = new ScriptedTopic(scenario, NAME, 3);
  private final AdminClient admin = topic.sender.client.newAdminClient();

  @BeforeEach
  void createSubscription() {
    scenario.awaitResult(
        scenario
            .awaitResult(topic.sender.client.newConsumer(NAME).topics(NAME).startAsync(_ -> {}))
            .closeAsync());
  }

  @ParameterizedTest
  @EnumSource
  void additionStoresOneDeadLetterAfterAFaultAtEachStep(OperationFault fault) {
    int requestNumber = 0;
    boolean wasInterrupted = true;
    while (wasInterrupted) {
      String messageId = sendMessage("key-" + ++requestNumber);
      wasInterrupted =
          fault.interruptOperation(
              scenario,
              STEP_TYPES,
              requestNumber,
              caller -> caller.getDeadLetters().addDeadLetterAsync(NAME, messageId));

      assertThat(listDeadLetters())
          .hasSize(requestNumber)
          .last()
          .returns(messageId, DeadLetter::originalMessageId);
      assertThat(readLag()).isZero();
    }
    assertThat(requestNumber).isGreaterThan(3);
    checkPromises();
  }

  @ParameterizedTest
  @EnumSource
  void republicationSendsOneCopyAfterAFaultAtEachStep(OperationFault fault) {
    assertThat(interruptResolutions(fault, Resolution.REPUBLISH)).isGreaterThan(4);
  }

  @ParameterizedTest
  @EnumSource
  void redeliveryFinishesAfterAFaultAtEachStep(OperationFault fault) {
    assertThat(interruptResolutions(fault, Resolution.REDELIVER)).isGreaterThan(3);
  }

  /** The response to the first append is lost with the controller's leader. */
  @Test
  void repeatedAppendStoresNoSecondCopy() {
    List<String> ids = addDeadLetters(1);
    CompletableFuture<Boolean> failover = new CompletableFuture<>();
    List<Long> sessionIds = new ArrayList<>();
    scenario.observeRequests(
        FrameType.PRODUCE,
        body -> {
          if (body.toString(UTF_8).contains("moved body")) {
            sessionIds.add(ProduceBatch.getSessionId(body));
            scenario.kernel.scheduleEvent(0, () -> killControllerLeaderOnce(failover));
          }
        });

    scenario.awaitResult(
        admin.getDeadLetters().resolveDeadLettersAsync(NAME, ids, Resolution.REPUBLISH));

    assertThat(sessionIds).hasSizeGreaterThan(1);
    assertThat(readLag()).isEqualTo(1);
  }

  @Test
  void concurrentAdditionsOfOneMessageStoreOneDeadLetter() {
    String messageId = sendMessage("key");

    List<CompletableFuture<String>> additions =
        Stream.generate(() -> admin.getDeadLetters().addDeadLetterAsync(NAME, messageId))
            .limit(3)
            .toList();

    scenario.runUntil(
        "the additions end", () -> additions.stream().allMatch(CompletableFuture::isDone));
    assertThat(additions)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSize(2)
        .allSatisfy(
            addition ->
                assertThat(addition.exceptionNow())
                    .hasMessageContaining("has already acknowledged"));
    assertThat(listDeadLetters()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "key"})
  void additionFollowsASplitBetweenItsCopyAndItsAcknowledgement(String key) {
    String messageId = sendMessage(key);
    CompletableFuture<TopicMetadata> split = new CompletableFuture<>();
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    scenario.observeRequests(
        FrameType.MOVE_DEAD_LETTERS,
        _ -> {
          if (start.complete(true)) {
            scenario.kernel.scheduleEvent(
                0,
                () -> {
                  var _ =
                      admin.getGrowth().raiseQueueCountAsync(NAME, 12).thenApply(split::complete);
                });
          }
        });

    scenario.awaitResult(admin.getDeadLetters().addDeadLetterAsync(NAME, messageId));

    scenario.awaitResult(split);
    assertThat(listDeadLetters()).hasSize(1);
    assertThat(scenario.awaitResult(admin.getMessages().getMessageAsync(messageId)).deliveries())
        .singleElement()
        .returns(true, GroupDelivery::acknowledged);
  }

  @Test
  void republicationContinuesThroughTheRemovalOfAGroup() {
    List<String> ids = addDeadLetters(150);
    scenario.awaitResult(admin.getGrowth().setGroupStatusAsync(1, GroupStatus.DRAINING));
    CompletableFuture<Void> resolution =
        admin.getDeadLetters().resolveDeadLettersAsync(NAME, ids, Resolution.REPUBLISH);

    scenario.awaitResult(resolution);
    scenario.runUntil(
        "group 1 is removed", () -> scenario.cluster.listRemovedGroupIds().contains(1));

    assertThat(listDeadLetters()).isEmpty();
    assertThat(readLag()).isEqualTo(ids.size());
  }

  @Test
  void copyThatItsTopicRefusesLeavesTheDeadLetterListed() {
    List<String> ids = addDeadLetters(1);
    scenario.awaitResult(admin.alterTopicAsync(NAME, TopicSettings.NONE.withBacklogQuotaBytes(1)));
    sendMessage(topic.listKeys().getFirst());
    scenario.runForMs(5000);

    assertThatThrownBy(
            () ->
                scenario.awaitResult(
                    admin
                        .getDeadLetters()
                        .resolveDeadLettersAsync(NAME, ids, Resolution.REPUBLISH)))
        .hasMessageContaining("quota")
        .hasMessageEndingWith("the dead letter is still listed");

    assertThat(listDeadLetters()).hasSize(1);
    assertThat(readLag()).isEqualTo(1);
  }

  /** The end of a run waits until all queues are consumed. */
  private void checkPromises() {
    scenario.awaitResult(admin.deleteTopicAsync(NAME));
    scenario.awaitResult(admin.deleteTopicAsync(TopicNames.getDeadLetterTopic(NAME)));
    scenario.checkPromises();
  }

  private void killControllerLeaderOnce(CompletableFuture<Boolean> failover) {
    if (failover.complete(true)) {
      scenario.cluster.getControllerGroup().findLeader().orElseThrow().killProcess();
    }
  }

  /**
   * Resolves two dead letters for each request that can be interrupted, and returns their number.
   */
  private int interruptResolutions(OperationFault fault, Resolution resolution) {
    for (int requestNumber = 1; ; requestNumber++) {
      List<String> ids = addDeadLetters(2);
      boolean wasInterrupted =
          fault.interruptOperation(
              scenario,
              STEP_TYPES,
              requestNumber,
              caller -> caller.getDeadLetters().resolveDeadLettersAsync(NAME, ids, resolution));

      assertThat(listDeadLetters()).isEmpty();
      assertThat(readLag())
          .as("lag after a fault at request %d", requestNumber)
          .isEqualTo(2L * requestNumber);
      if (!wasInterrupted) {
        checkPromises();
        return requestNumber;
      }
    }
  }

  private List<String> addDeadLetters(int count) {
    List<String> keys = topic.listKeys();
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                scenario.awaitResult(
                    admin
                        .getDeadLetters()
                        .addDeadLetterAsync(NAME, sendMessage(keys.get(index % keys.size())))))
        .toList();
  }

  private String sendMessage(String key) {
    return topic
        .sendMessages(List.of(topic.buildMessage("moved body").key(key).build()))
        .getFirst()
        .getMessageId();
  }

  private List<DeadLetter> listDeadLetters() {
    return scenario.awaitResult(
        admin.getDeadLetters().listDeadLettersAsync(NAME, MessageQuery.ALL, 1000));
  }

  private long readLag() {
    return scenario
        .awaitResult(admin.getConsumerGroups().listSubscriptionsAsync(NAME))
        .getFirst()
        .lag();
  }
}
