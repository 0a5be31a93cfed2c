package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.ProgressStepRequest;
import io.pomelo.protocol.operation.StepId;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProgressStepTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);

  @BeforeEach
  void createSubscription() {
    TestMember.joinGroup(fixture, "stock", 1, orders).leaveGroup();
  }

  @Test
  void refusalStaysFinalAfterARestart() {
    StepId stepId = new StepId(0, 1, 1);
    Outcome refusal = runReset(stepId, 1);
    assertThat(refusal.errorCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(runReset(stepId, 0)).isEqualTo(refusal);
  }

  @Test
  void laterStepSupersedesOnlyThoseOfItsSlot() {
    assertThat(runReset(new StepId(0, 2, 1), 0)).isEqualTo(Outcome.SUCCESS);

    assertThat(runReset(new StepId(0, 1, 9), 0).errorCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(runReset(new StepId(1, 1, 9), 0)).isEqualTo(Outcome.SUCCESS);
  }

  private Outcome runReset(StepId stepId, long offset) {
    ChangeProgressRequest change =
        new ChangeProgressRequest(
            new SubscriptionId("stock", orders.topicId()),
            false,
            Action.RESET,
            List.of(new QueueOffset(0, offset)));
    return fixture
        .executeRequest(
            new RecordingConnection(),
            FrameType.RUN_PROGRESS_STEP,
            new ProgressStepRequest(stepId, change))
        .decodeBody(Outcome::decode);
  }
}
