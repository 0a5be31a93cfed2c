package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.Outcome;

/** A change of a subscription's progress in one broker group, as an operation logs it. */
record ProgressStep(int groupId, ChangeProgressRequest change) implements Encodable {
  static ProgressStep decode(ByteBuf source) {
    return new ProgressStep(Wire.readVarInt(source), ChangeProgressRequest.decodeNested(source));
  }

  /** Returns whether a step failed only because its queues were split or moved. */
  static boolean isLayoutOutdated(Outcome outcome) {
    return outcome.errorCode() == ErrorCode.QUEUE_SEALED
        || outcome.errorCode() == ErrorCode.GROUP_NOT_FOUND;
  }

  static QueueMetadata findQueue(TopicMetadata topic, long routingHash) {
    return topic.listOpenQueues(new HashRange(routingHash, routingHash + 1)).getFirst();
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    change.encodeNested(target);
  }
}
