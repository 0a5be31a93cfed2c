package io.pomelo.controller.metadata;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.TopicMetadata;

/** Refuses a dead-letter move before it starts, if its steps could not be trusted or taken. */
final class DeadLetterRules {
  private DeadLetterRules() {}

  static void checkRequest(MoveDeadLettersRequest request, ClusterMetadata metadata) {
    checkArgument(
        RestoreGeneration.getGeneration(request.metadataVersion())
            == RestoreGeneration.getGeneration(metadata.getVersion()),
        "the cluster was restored after the messages were read; repeat the command");
    checkArgument(
        !request.isAddition() || request.transfers().size() == 1,
        "an addition must have one message");
    String deadLetterTopic = TopicNames.getDeadLetterTopic(request.consumerGroup());
    for (MoveDeadLettersRequest.Transfer transfer : request.transfers()) {
      MoveDeadLettersRequest.Copy copy = transfer.copy();
      // The sender's permissions were checked for the topics' names and for its consumer group
      // only.
      checkArgument(
          request.isAddition()
              ? copy != null
                  && copy.topicName().equals(deadLetterTopic)
                  && transfer.original() == null
              : transfer.source().topicName().equals(deadLetterTopic),
          "each dead letter must be in topic '" + deadLetterTopic + "'");
      for (MoveDeadLettersRequest.Location location : transfer.listLocations()) {
        TopicMetadata topic = location.findTopic(metadata);
        if (topic == null) {
          throw new PomeloException(
              ErrorCode.TOPIC_NOT_FOUND, "topic '" + location.topicName() + "' was deleted");
        }
        UnconvertedQueues.checkNone(topic, "a dead-letter move");
      }
      if (copy != null) {
        var _ = metadata.getTopic(copy.topicName());
        var _ = copy.toContent(new byte[0]);
      }
    }
  }

  private static void checkArgument(boolean condition, String reason) {
    if (!condition) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, reason);
    }
  }
}
