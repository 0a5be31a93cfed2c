package io.pomelo.server.admin;

import io.pomelo.client.CredentialAdmin;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.security.StoredCredential;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the fenced region's changes of credentials to the primary, which may have changed them
 * too. A right that either region has withdrawn stays withdrawn, and a repetition changes nothing.
 *
 * @param listener receives a line for each change and each conflict
 */
record CredentialMerge(CredentialAdmin admin, Consumer<String> listener) {
  /** {@code base} is the last table that both regions had. */
  void mergeTables(CredentialTable base, CredentialTable fenced, CredentialTable primary) {
    Map<String, StoredCredential> baseByName = base.indexByName();
    Map<String, StoredCredential> fencedByName = fenced.indexByName();
    Map<String, StoredCredential> primaryByName = primary.indexByName();
    for (StoredCredential original : base.credentials()) {
      StoredCredential current = primaryByName.get(original.name());
      StoredCredential changed = fencedByName.get(original.name());
      if (current != null && changed == null) {
        repeatDeletion(original, current);
      } else if (current != null && changed != null) {
        repeatChanges(original, changed, current);
      }
    }
    for (StoredCredential created : fenced.credentials()) {
      if (!baseByName.containsKey(created.name())) {
        repeatCreation(created, primaryByName.get(created.name()));
      }
    }
  }

  private void repeatDeletion(StoredCredential original, StoredCredential current) {
    if (Collections.disjoint(original.secrets(), current.secrets())) {
      reportConflict(current, "was deleted there, and has only newer secrets here, so it is kept");
    } else {
      admin.deleteCredential(current.name());
      reportChange(current, "deletion");
    }
  }

  private void repeatCreation(StoredCredential created, @Nullable StoredCredential current) {
    if (current == null) {
      Secret oldest = created.secrets().getLast();
      admin.createCredential(created.name(), oldest, created.permissions(), created.quotas());
      reportChange(created, "creation");
      replaceSecrets(created, List.of(oldest));
    } else if (current.secrets().equals(List.of(created.secrets().getLast()))) {
      replaceSecrets(created, current.secrets());
    } else if (Collections.disjoint(created.secrets(), current.secrets())) {
      reportConflict(created, "was created in both regions, and keeps the new primary's values");
    }
  }

  private void repeatChanges(
      StoredCredential original, StoredCredential changed, StoredCredential current) {
    List<Permission> revoked =
        subtractList(original.permissions(), changed.permissions()).stream()
            .filter(current.permissions()::contains)
            .toList();
    if (!revoked.isEmpty()) {
      admin.revokePermissions(current.name(), revoked);
      reportChange(current, "revocation of " + revoked);
    }
    if (!changed.secrets().equals(original.secrets())) {
      repeatRotation(original, changed, current);
    }
    List<Permission> granted =
        subtractList(
            subtractList(changed.permissions(), original.permissions()), current.permissions());
    if (!granted.isEmpty()) {
      if (containsOnlyKnownSecrets(current, original, changed)) {
        admin.grantPermissions(current.name(), granted);
        reportChange(current, "grant of " + granted);
      } else {
        reportConflict(current, "has a newer secret here, so it is not granted " + granted);
      }
    }
    if (current.quotas().equals(original.quotas()) && !changed.quotas().equals(original.quotas())) {
      admin.setQuotas(current.name(), changed.quotas());
      reportChange(current, "change of quotas");
    }
  }

  private void repeatRotation(
      StoredCredential original, StoredCredential changed, StoredCredential current) {
    if (containsOnlyKnownSecrets(current, original, changed)) {
      replaceSecrets(changed, current.secrets());
      return;
    }
    if (subtractList(original.secrets(), changed.secrets()).contains(current.secrets().getLast())) {
      admin.retirePreviousSecret(current.name());
      reportChange(current, "retirement of a secret");
    }
    if (!original.secrets().contains(changed.secrets().getFirst())) {
      reportConflict(current, "was rotated in both regions, and keeps the new primary's secret");
    }
  }

  private static boolean containsOnlyKnownSecrets(
      StoredCredential current, StoredCredential original, StoredCredential changed) {
    return Stream.concat(original.secrets().stream(), changed.secrets().stream())
        .toList()
        .containsAll(current.secrets());
  }

  /** Rotates and retires until the credential has the secrets of {@code target}. */
  private void replaceSecrets(StoredCredential target, List<Secret> currentSecrets) {
    // The primary may have retired the previous secret since an interrupted rejoin.
    if (currentSecrets.equals(target.secrets())
        || currentSecrets.equals(List.of(target.secrets().getFirst()))) {
      return;
    }
    if (currentSecrets.size() > 1) {
      admin.retirePreviousSecret(target.name());
    }
    Secret oldest = target.secrets().getLast();
    if (!oldest.equals(currentSecrets.getFirst())) {
      admin.rotateSecret(target.name(), oldest);
      admin.retirePreviousSecret(target.name());
    }
    if (target.secrets().size() > 1) {
      admin.rotateSecret(target.name(), target.secrets().getFirst());
    }
    reportChange(target, "change of secrets");
  }

  private static <T> List<T> subtractList(List<T> elements, List<T> excluded) {
    return elements.stream().filter(element -> !excluded.contains(element)).toList();
  }

  private void reportChange(StoredCredential credential, String change) {
    listener.accept(
        "Credential '%s': repeated the old primary's %s.".formatted(credential.name(), change));
  }

  private void reportConflict(StoredCredential credential, String predicate) {
    listener.accept(
        "warning: the old primary's credential '%s' %s".formatted(credential.name(), predicate));
  }
}
