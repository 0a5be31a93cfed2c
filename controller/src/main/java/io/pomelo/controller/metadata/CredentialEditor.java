package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.security.StoredCredential;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies changes to the credential table. */
final class CredentialEditor {
  /** Every change copies the whole table into each group's log. */
  private static final int MAX_TABLE_BYTES = 256 << 10;

  private static final int MIN_SECRET_LENGTH = 32;
  private static final int MAX_SECRET_LENGTH = 128;

  private CredentialEditor() {}

  /** Returns the next version of {@code metadata}, or throws {@link PomeloException}. */
  static ClusterMetadata applyChange(ClusterMetadata metadata, ChangeCredentialRequest change) {
    if (change.name().equals(StoredCredential.ADMIN_NAME)) {
      throw newRefusal(
          change,
          "is defined by the nodes' files; change it with 'pomelo cluster secure --rotate-admin'");
    }
    Map<String, StoredCredential> credentials = new TreeMap<>();
    metadata
        .getCredentials()
        .credentials()
        .forEach(credential -> credentials.put(credential.name(), credential));
    StoredCredential current = credentials.remove(change.name());
    StoredCredential changed =
        current == null ? createCredential(change) : changeCredential(current, change);
    if (changed != null) {
      Limits.checkLimit(
          "permission count", changed.permissions().size(), Permission.MAX_COUNT, "permissions");
      credentials.put(changed.name(), changed);
    }
    ByteBuf encoded = Unpooled.buffer();
    Wire.writeList(encoded, credentials.values());
    Limits.checkLimit("credential table size", encoded.readableBytes(), MAX_TABLE_BYTES, "bytes");
    return metadata.changeCredentials(List.copyOf(credentials.values()));
  }

  private static StoredCredential createCredential(ChangeCredentialRequest change) {
    if (change.action() != ChangeCredentialRequest.Action.CREATE) {
      throw newRefusal(change, "does not exist");
    }
    return new StoredCredential(
        change.name(),
        List.of(getValidatedSecret(change)),
        change.permissions().stream().distinct().toList(),
        Quotas.NONE.applyChange(change.quotas()));
  }

  /** Returns null if the change deletes the credential. */
  private static @Nullable StoredCredential changeCredential(
      StoredCredential current, ChangeCredentialRequest change) {
    List<Secret> secrets = current.secrets();
    Set<Permission> permissions = new LinkedHashSet<>(current.permissions());
    Quotas quotas = current.quotas();
    switch (change.action()) {
      case CREATE -> throw newRefusal(change, "already exists");
      case GRANT -> permissions.addAll(change.permissions());
      case REVOKE -> {
        for (Permission permission : change.permissions()) {
          // Succeeding would hide that a wider pattern still permits the same access.
          if (!current.permissions().contains(permission)) {
            throw newRefusal(
                change, "has no permission " + permission + "; it has " + current.permissions());
          }
          permissions.remove(permission);
        }
      }
      case SET_QUOTAS -> quotas = quotas.applyChange(change.quotas());
      case ADD_SECRET -> {
        if (secrets.size() > 1) {
          throw newRefusal(
              change, "still has a previous secret; run 'pomelo credential retire' first");
        }
        secrets = List.of(getValidatedSecret(change), secrets.getFirst());
      }
      case REMOVE_PREVIOUS_SECRET -> secrets = List.of(secrets.getFirst());
      case DELETE -> {
        return null;
      }
    }
    return new StoredCredential(current.name(), secrets, List.copyOf(permissions), quotas);
  }

  private static Secret getValidatedSecret(ChangeCredentialRequest change) {
    int length = change.secret().value().length();
    if (length < MIN_SECRET_LENGTH || length > MAX_SECRET_LENGTH) {
      throw newRefusal(
          change,
          "needs a secret of %d to %d characters, not %d"
              .formatted(MIN_SECRET_LENGTH, MAX_SECRET_LENGTH, length));
    }
    return change.secret();
  }

  private static PomeloException newRefusal(ChangeCredentialRequest change, String predicate) {
    return new PomeloException(
        ErrorCode.INVALID_ARGUMENT, "credential '" + change.name() + "' " + predicate);
  }
}
