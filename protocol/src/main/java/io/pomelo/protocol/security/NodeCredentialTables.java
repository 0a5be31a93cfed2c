package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The response to READ_CREDENTIALS, whose request is empty.
 *
 * @param applied the newer table of the node's two replicas
 * @param atFailover the table with which the node's region took over, while the other is fenced;
 *     null if the node has not seen it
 */
public record NodeCredentialTables(CredentialTable applied, @Nullable CredentialTable atFailover)
    implements Encodable {
  public static NodeCredentialTables decode(ByteBuf source) {
    return new NodeCredentialTables(
        CredentialTable.decode(source),
        source.readBoolean() ? CredentialTable.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    applied.encode(target);
    Wire.writeOptional(target, atFailover);
  }
}
