package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * FOLLOW_CREDENTIALS, from a node whose own log does not keep its credentials current. The response
 * is a {@link CredentialUpdate}.
 *
 * @param clientAddress that of the sender, which may have no id in the cluster
 * @param metadataVersion of the last response that the sender has adopted, or 0
 * @param tableVersion of the table that it has from such responses
 */
public record FollowCredentialsRequest(
    UUID clusterId, String clientAddress, long metadataVersion, long tableVersion)
    implements Encodable {
  public static FollowCredentialsRequest decode(ByteBuf source) {
    return new FollowCredentialsRequest(
        Wire.readUuid(source), Wire.readString(source), source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    Wire.writeString(target, clientAddress);
    target.writeLong(metadataVersion).writeLong(tableVersion);
  }
}
