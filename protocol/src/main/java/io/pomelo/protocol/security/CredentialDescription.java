package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** A credential without its secrets. The response to LIST_CREDENTIALS is a list of these. */
public record CredentialDescription(
    String name, List<Permission> permissions, Quotas quotas, boolean hasPreviousSecret)
    implements Encodable {
  public static CredentialDescription decode(ByteBuf source) {
    return new CredentialDescription(
        Wire.readString(source),
        Permission.decodeList(source),
        Quotas.decode(source),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, name);
    Wire.writeList(target, permissions);
    quotas.encode(target);
    target.writeBoolean(hasPreviousSecret);
  }
}
