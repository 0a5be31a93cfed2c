package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The response to FOLLOW_CREDENTIALS: the credentials as of {@code metadataVersion}.
 *
 * @param table null if it has the request's {@code tableVersion}
 */
public record CredentialUpdate(long metadataVersion, @Nullable CredentialTable table)
    implements Encodable {
  public static CredentialUpdate decode(ByteBuf source) {
    return new CredentialUpdate(
        source.readLong(), source.readBoolean() ? CredentialTable.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeOptional(target.writeLong(metadataVersion), table);
  }
}
