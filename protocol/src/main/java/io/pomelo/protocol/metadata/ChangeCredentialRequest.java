package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import java.util.List;
import java.util.UUID;

/** CHANGE_CREDENTIAL. Each {@link Action} ignores the fields that it does not name. */
public record ChangeCredentialRequest(
    UUID operationId,
    Action action,
    String name,
    Secret secret,
    List<Permission> permissions,
    Quotas quotas)
    implements MetadataChangeRequest {
  /** The order of the constants is part of the wire format. */
  public enum Action {
    /** Adds a credential with {@code secret}, {@code permissions} and {@code quotas}. */
    CREATE,
    /** Adds {@code permissions}. */
    GRANT,
    /** Removes {@code permissions}, all of which the credential must have. */
    REVOKE,
    /** Changes {@code quotas}. */
    SET_QUOTAS,
    /** Adds {@code secret}, and keeps the current one valid as the previous secret. */
    ADD_SECRET,
    REMOVE_PREVIOUS_SECRET,
    DELETE
  }

  public ChangeCredentialRequest {
    Limits.checkName("credential", name);
  }

  public static ChangeCredentialRequest decode(ByteBuf source) {
    return new ChangeCredentialRequest(
        Wire.readUuid(source),
        Wire.readEnum(source, List.of(Action.values())),
        Wire.readString(source),
        Secret.decode(source),
        Wire.readList(source, Permission.MAX_COUNT, Permission::decode),
        Quotas.decode(source));
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target.writeByte(action.ordinal()), name);
    secret.encode(target);
    Wire.writeList(target, permissions);
    quotas.encode(target);
  }
}
