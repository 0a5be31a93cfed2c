package io.pomelo.storage.directory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of the identity file.
 *
 * @param assignment null until the node has joined a cluster
 */
record DirectoryIdentity(UUID directoryId, @Nullable NodeAssignment assignment)
    implements Encodable {
  static DirectoryIdentity decode(ByteBuf source) {
    return new DirectoryIdentity(
        Wire.readUuid(source),
        source.readBoolean() ? new NodeAssignment(Wire.readUuid(source), source.readInt()) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, directoryId);

    target.writeBoolean(assignment != null);
    if (assignment != null) {
      Wire.writeUuid(target, assignment.clusterId());
      target.writeInt(assignment.nodeId());
    }
  }
}
