package io.pomelo.storage.directory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileIdentity;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of the identity file.
 *
 * @param anchorIdentity the identity of a file that is never rewritten, so only copying changes it
 * @param assignment null until the node has joined a cluster
 */
record DirectoryIdentity(
    UUID directoryId, FileIdentity anchorIdentity, @Nullable NodeAssignment assignment)
    implements Encodable {
  static DirectoryIdentity decode(ByteBuf source) {
    return new DirectoryIdentity(
        Wire.readUuid(source),
        new FileIdentity(source.readLong(), source.readLong()),
        source.readBoolean() ? new NodeAssignment(Wire.readUuid(source), source.readInt()) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, directoryId);
    target.writeLong(anchorIdentity.inode()).writeLong(anchorIdentity.creationTimeNanos());
    target.writeBoolean(assignment != null);
    if (assignment != null) {
      Wire.writeUuid(target, assignment.clusterId());
      target.writeInt(assignment.nodeId());
    }
  }
}
