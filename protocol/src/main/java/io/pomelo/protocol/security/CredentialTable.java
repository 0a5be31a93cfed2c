package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  public Map<String, StoredCredential> indexByName() {
    Map<String, StoredCredential> credentialsByName = new TreeMap<>();
    credentials.forEach(credential -> credentialsByName.put(credential.name(), credential));
    return credentialsByName;
  }

  /** Returns this table without the credentials, secrets and permissions that other lacks. */
  public CredentialTable restrictTo(CredentialTable other) {
    Map<String, StoredCredential> limitsByName = other.indexByName();
    return new CredentialTable(
        version,
        credentials.stream()
            .<StoredCredential>mapMulti(
                (credential, results) -> {
                  StoredCredential limit = limitsByName.get(credential.name());
                  if (limit != null) {
                    results.accept(credential.restrictTo(limit));
                  }
                })
            .toList());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeList(target, credentials);
  }
}
