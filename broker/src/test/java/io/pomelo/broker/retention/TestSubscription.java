package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerEndpoint;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueCommit;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;

/** One consumer group's subscription, which exists from its first acknowledgement. */
public record TestSubscription(BrokerEndpoint broker, TopicMetadata topic, String consumerGroup) {
  JoinGroupRequest newJoinRequest() {
    return new JoinGroupRequest(
        consumerGroup,
        1,
        0,
        StartPosition.EARLIEST,
        List.of(new TopicSubscription(topic.topicId(), List.of())));
  }

  /** Moves the subscription to {@code offset} in the queue with id 0. */
  void resetToOffset(long offset) {
    ChangeProgressRequest request =
        new ChangeProgressRequest(
            new SubscriptionId(consumerGroup, topic.topicId()),
            false,
            ChangeProgressRequest.Action.RESET,
            List.of(new ChangeProgressRequest.QueueOffset(0, offset)));
    assertThat(
            broker
                .executeRequest(new RecordingConnection(), FrameType.CHANGE_PROGRESS, request)
                .errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  /** Acknowledges the messages below {@code offset} in the topic's first queue. */
  public void acknowledgeUpTo(long offset) {
    RecordingConnection connection = new RecordingConnection();
    AssignmentUpdate assignment =
        broker
            .executeRequest(connection, FrameType.JOIN_GROUP, newJoinRequest())
            .decodeBody(AssignmentUpdate::decode);
    QueueAssignment queueAssignment = assignment.assignedQueues().getFirst();
    QueueCommit commit =
        new QueueCommit(
            queueAssignment.queueId(),
            queueAssignment.epoch(),
            new QueueProgress(offset, List.of()),
            false);
    assertThat(
            broker
                .executeRequest(
                    connection,
                    FrameType.COMMIT_PROGRESS,
                    new CommitProgressRequest(assignment.membershipId(), List.of(commit)))
                .errorCode())
        .isEqualTo(ErrorCode.NONE);
  }
}
