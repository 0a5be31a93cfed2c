package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * REPLACE_NODE: moves the replicas of a lost node to an empty one that runs with the same node id
 * and group id, at the addresses of {@code node}.
 */
public record ReplaceNodeRequest(UUID operationId, NodeMetadata node) implements OperationRequest {
  /** The publication of the addresses, and the new node's promotion. */
  public static final int STEP_COUNT = 2;

  public static ReplaceNodeRequest decode(ByteBuf source) {
    return new ReplaceNodeRequest(Wire.readUuid(source), NodeMetadata.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    node.encode(target);
  }

  @Override
  public Kind getKind() {
    return Kind.NODE_REPLACEMENT;
  }

  /** Until a replacement has ended, another node of its group may hold the only intact copy. */
  @Override
  public String describeSubject() {
    return "broker group " + node.groupId();
  }

  @Override
  public int countItems() {
    return STEP_COUNT;
  }
}
