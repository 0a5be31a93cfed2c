package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A cluster's credentials, by name: the part of the metadata that only nodes receive.
 *
 * @param version the metadata version of the last change
 */
public record CredentialTable(long version, List<StoredCredential> credentials)
    implements Encodable {
  public static final CredentialTable EMPTY = new CredentialTable(0, List.of());

  public static CredentialTable decode(ByteBuf source) {
    return new CredentialTable(
        Wire.readVarLong(source), Wire.readList(source, StoredCredential::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeList(target, credentials);
  }
}
