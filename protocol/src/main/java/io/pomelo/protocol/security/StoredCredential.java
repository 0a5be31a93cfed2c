package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A credential as nodes store it. They keep the secrets themselves instead of hashes, because
 * verifying a RocketMQ signature needs the secret.
 *
 * @param secrets the current one, and during a rotation also its predecessor
 */
public record StoredCredential(
    String name, List<Secret> secrets, List<Permission> permissions, Quotas quotas)
    implements Encodable {
  /** The credential that each node's own files define, so that it works before the bootstrap. */
  public static final String ADMIN_NAME = "admin";

  public static StoredCredential decode(ByteBuf source) {
    return new StoredCredential(
        Wire.readString(source),
        Wire.readList(source, Secret::decode),
        Permission.decodeList(source),
        Quotas.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, name);
    Wire.writeList(target, secrets);
    Wire.writeList(target, permissions);
    quotas.encode(target);
  }

  StoredCredential restrictTo(StoredCredential limit) {
    return new StoredCredential(
        name,
        secrets.stream().filter(limit.secrets::contains).toList(),
        permissions.stream().filter(limit.permissions::contains).toList(),
        quotas);
  }

  public CredentialDescription toDescription() {
    return new CredentialDescription(name, permissions, quotas, secrets.size() > 1);
  }
}
