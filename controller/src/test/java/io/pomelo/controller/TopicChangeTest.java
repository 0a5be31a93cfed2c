package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a topic waits for the broker groups that must apply it. */
class TopicChangeTest {
  private static final String NAME = "orders";

  private final ControllerFixture fixture = ControllerFixture.createWithShards(2);
  private final RecordingConnection connection = new RecordingConnection();

  @BeforeEach
  void createTopic() {
    fixture.createTopic(NAME, 2);
  }

  @Test
  void unappliedDeletionSurvivesACheckpoint() {
    sendDeletion();
    fixture.restartFromCheckpoint();
    reportNewestVersion(0);

    assertThatThrownBy(() -> fixture.createTopic(NAME, 2))
        .hasMessageContainingAll("was not created", "groups [1] have not applied");
    assertThat(fixture.getMetadata().findTopic(NAME)).isNull();

    reportNewestVersion(1);
    fixture.createTopic(NAME, 2);
  }

  @Test
  void appliedDeletionNeedsNoReportAfterACheckpoint() {
    sendDeletion();
    fixture.runRound();
    fixture.runRound();
    fixture.restartFromCheckpoint();

    assertThat(takeErrorCode(sendRequest(FrameType.CREATE_TOPIC, newCreation())))
        .isEqualTo(ErrorCode.NONE);
  }

  @Test
  void creationThatOvertakesTheApplyOfADeletionWaitsForIt() {
    fixture.controller.dispatchRequest(
        connection.newRequest(FrameType.DELETE_TOPIC),
        ControllerFixture.encodeValue(new DeleteTopicRequest(fixture.newOperationId(), NAME)));
    Request creation = sendRequest(FrameType.CREATE_TOPIC, newCreation());
    reportNewestVersion(0);
    assertThat(connection.takeResponse(creation)).isEmpty();

    reportNewestVersion(1);

    assertThat(takeErrorCode(creation)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void heldRequestFailsWhenLeadershipIsLost() {
    Request deletion = sendDeletion();

    fixture.log.setLeader(fixture.controller, false);

    assertThat(takeErrorCode(deletion)).isEqualTo(ErrorCode.LEADERSHIP_LOST);
  }

  @Test
  void changeOfAttributesWaitsForNoGroup() {
    Request alteration =
        sendRequest(
            FrameType.ALTER_TOPIC,
            AlterTopicRequest.ofAttributes(fixture.newOperationId(), NAME, Map.of("name", "x")));

    assertThat(takeErrorCode(alteration)).isEqualTo(ErrorCode.NONE);
  }

  private CreateTopicRequest newCreation() {
    return new CreateTopicRequest(fixture.newOperationId(), NAME, 2, TopicConfig.DEFAULT);
  }

  private Request sendDeletion() {
    return sendRequest(
        FrameType.DELETE_TOPIC, new DeleteTopicRequest(fixture.newOperationId(), NAME));
  }

  private Request sendRequest(FrameType type, Encodable body) {
    Request request = connection.newRequest(type);
    fixture.controller.dispatchRequest(request, ControllerFixture.encodeValue(body));
    fixture.log.applyCommands(fixture.controller);
    return request;
  }

  private void reportNewestVersion(int groupId) {
    var _ = fixture.synchronizeGroup(groupId, fixture.getMetadata().getVersion());
  }

  private ErrorCode takeErrorCode(Request request) {
    return connection.takeResponse(request).orElseThrow().errorCode();
  }
}
