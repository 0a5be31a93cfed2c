package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.GroupDelivery;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Copy;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Location;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Transfer;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.ProgressStepRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.RecordContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test answers the controller's requests in place of its only broker group. */
class OperationTest {
  private static final long SESSION_ID = 7;

  private record SentRequest(FrameType type, ByteBuf body, NodeRequestSender.Callback callback) {}

  private final ControllerFixture fixture = ControllerFixture.createWithShards(1);
  private final List<SentRequest> sentRequests = new ArrayList<>();

  @BeforeEach
  void createTopics() {
    fixture.createTopic("orders", 1);
    fixture.createTopic(TopicNames.getDeadLetterTopic("stock"), 1);
  }

  @Test
  void leaderRepeatsTheLoggedStepAfterACheckpoint() {
    long operationId = startReset("stock");
    ProgressStepRequest step =
        ProgressStepRequest.decode(awaitRequest(FrameType.RUN_PROGRESS_STEP).body());

    fixture.restartFromCheckpoint();

    SentRequest repetition = awaitRequest(FrameType.RUN_PROGRESS_STEP);
    assertThat(ProgressStepRequest.decode(repetition.body())).isEqualTo(step);
    repetition.callback().onResponse(ControllerFixture.encodeValue(Outcome.SUCCESS));
    assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
    fixture.restartFromCheckpoint();
    assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
  }

  @Test
  void operationOfAnEarlierRestoreGenerationFails() {
    long operationId = startReset("stock");

    fixture.applyOldStep(CatalogStep.Action.BEGIN_GENERATION, 0, 1);
    fixture.restartFromCheckpoint();

    assertThat(awaitOutcome(operationId).message()).contains("the controller was restored");
    assertThat(sentRequests).isEmpty();
  }

  @Test
  void oneConsumerGroupCannotTakeAllSlots() {
    IntStream.range(0, 16).forEach(_ -> startReset("stock"));

    assertThatThrownBy(() -> startReset("stock"))
        .hasMessageContaining("16 of them of consumer group stock");
    assertThat(startReset("shipping")).isPositive();
  }

  @Test
  void fullDiskEndsAnAdditionWhoseCopyWasNotStored() {
    long operationId = startAdditionOnFullDisk(/* lastAppliedSequence= */ 0);

    assertThat(awaitOutcome(operationId))
        .isEqualTo(new Outcome(ErrorCode.DISK_FULL, "the disk is full"));
  }

  @Test
  void additionContinuesIfAnEarlierAttemptHasStoredItsCopy() {
    long operationId = startAdditionOnFullDisk(/* lastAppliedSequence= */ 1);

    answerRequest(FrameType.PRODUCE, new ProduceResponse(4096, List.of()));
    answerRequest(FrameType.RUN_PROGRESS_STEP, Outcome.SUCCESS);

    assertThat(awaitOutcome(operationId)).isEqualTo(new Outcome(ErrorCode.NONE, "0-4096"));
  }

  /** A freeze that ends without a handover changes no layout. */
  @Test
  void additionRepeatsAnAppendThatAFreezeHasRefused() {
    long operationId = startAddition();
    answerRequest(
        FrameType.PRODUCE,
        new ProduceResponse(
            0, List.of(new ProduceResponse.Rejection(0, ErrorCode.QUEUE_SEALED, "frozen"))));

    prepareAppend();
    answerRequest(FrameType.PRODUCE, new ProduceResponse(4096, List.of()));
    answerRequest(FrameType.RUN_PROGRESS_STEP, Outcome.SUCCESS);

    assertThat(awaitOutcome(operationId)).isEqualTo(new Outcome(ErrorCode.NONE, "0-4096"));
  }

  @Test
  void resetRepeatsARefusedStepUnderANewIdWithoutALayoutChange() {
    long operationId = startReset("stock");
    SentRequest refused = awaitRequest(FrameType.RUN_PROGRESS_STEP);
    refused
        .callback()
        .onResponse(ControllerFixture.encodeValue(new Outcome(ErrorCode.QUEUE_SEALED, "frozen")));

    SentRequest repetition = awaitRequest(FrameType.RUN_PROGRESS_STEP);
    repetition.callback().onResponse(ControllerFixture.encodeValue(Outcome.SUCCESS));

    assertThat(ProgressStepRequest.decode(repetition.body()).stepId())
        .isNotEqualTo(ProgressStepRequest.decode(refused.body()).stepId());
    assertThat(awaitOutcome(operationId)).isEqualTo(Outcome.SUCCESS);
  }

  /** The permission to resolve one group's dead letters must not acknowledge anything else. */
  @Test
  void resolutionOutsideTheDeadLetterTopicIsRefused() {
    assertThatThrownBy(() -> startMove(/* isAddition= */ false, null))
        .hasMessageContaining("each dead letter must be in topic");
  }

  private long startReset(String consumerGroup) {
    TopicMetadata topic = fixture.getMetadata().getTopic("orders");
    return fixture.changeMetadata(
        FrameType.RESET_SUBSCRIPTION,
        new ResetSubscriptionRequest(
            fixture.newOperationId(),
            consumerGroup,
            topic.name(),
            topic.topicId(),
            topic.layoutVersion(),
            List.of(new ResetSubscriptionRequest.Target(HashRange.ALL, 0))));
  }

  private long startMove(boolean isAddition, @Nullable Copy copy) {
    Location source =
        new Location("orders", fixture.getMetadata().getTopic("orders").topicId(), 1, 0);
    return fixture.changeMetadata(
        FrameType.MOVE_DEAD_LETTERS,
        new MoveDeadLettersRequest(
            fixture.newOperationId(),
            "stock",
            isAddition,
            fixture.getMetadata().getVersion(),
            List.of(new Transfer(source, null, copy))));
  }

  /** Returns before the controller sends the copy. */
  private long startAddition() {
    fixture.runRound();
    long operationId =
        startMove(
            /* isAddition= */ true,
            new Copy(TopicNames.getDeadLetterTopic("stock"), 1, "", "", Map.of()));
    answerRead();
    prepareAppend();
    return operationId;
  }

  private void prepareAppend() {
    answerRequest(FrameType.OPEN_SESSION, new OpenSessionResponse(SESSION_ID, 0, 0));
    answerRead();
  }

  private void answerRead() {
    ByteBuf record = Unpooled.buffer();
    new RecordContent("", "", Map.of(), new byte[1]).writeRecord(record, 0, 0, 0, 0);
    Page<FoundMessage> page =
        new Page<>(
            List.of(
                new FoundMessage(
                    MessageState.VISIBLE,
                    0,
                    0,
                    FoundMessage.NONE,
                    List.of(new GroupDelivery("stock", false, null)),
                    ByteBufUtil.getBytes(record))),
            null);
    answerRequest(FrameType.FIND_MESSAGES, page);
  }

  /** Returns once the controller has fenced its producer session. */
  private long startAdditionOnFullDisk(long lastAppliedSequence) {
    long operationId = startAddition();
    awaitRequest(FrameType.PRODUCE)
        .callback()
        .onFailure(
            ErrorCode.DISK_FULL, new ErrorResponse(ErrorResponse.NO_LEADER, "the disk is full"));
    SentRequest fence = awaitRequest(FrameType.OPEN_SESSION);
    assertThat(OpenSessionRequest.decode(fence.body()))
        .isEqualTo(new OpenSessionRequest(SESSION_ID, 1, ""));
    fence
        .callback()
        .onResponse(
            ControllerFixture.encodeValue(
                new OpenSessionResponse(SESSION_ID, 1, lastAppliedSequence)));
    return operationId;
  }

  private void answerRequest(FrameType type, Encodable response) {
    awaitRequest(type).callback().onResponse(ControllerFixture.encodeValue(response));
  }

  private SentRequest awaitRequest(FrameType type) {
    sentRequests.clear();
    pollUntil(() -> !sentRequests.isEmpty());
    assertThat(sentRequests.getFirst().type()).isEqualTo(type);
    return sentRequests.getFirst();
  }

  private Outcome awaitOutcome(long operationId) {
    pollUntil(() -> findOutcome(operationId) != null);
    return Objects.requireNonNull(findOutcome(operationId));
  }

  private @Nullable Outcome findOutcome(long operationId) {
    return fixture
        .sendRequest(
            FrameType.DESCRIBE_OPERATIONS,
            new DescribeOperationsRequest(operationId, ""),
            body -> Wire.readList(body, OperationStatus::decode))
        .getFirst()
        .outcome();
  }

  private void pollUntil(BooleanSupplier condition) {
    for (int pollCount = 0; !condition.getAsBoolean(); pollCount++) {
      assertThat(pollCount).as("polls until the condition holds").isLessThan(100);
      fixture.clock.advanceMs(100);
      fixture.controller.sendRequests(
          (_, type, body, callback) -> {
            if (type != FrameType.CLOSE_SESSION) {
              sentRequests.add(
                  new SentRequest(type, ControllerFixture.encodeValue(body), callback));
            }
          });
      fixture.log.applyCommands(fixture.controller);
    }
  }
}
