package io.pomelo.client;

import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Manages the credentials of a secured cluster. It needs the admin permission and the controller.
 *
 * <p>A change returns once every reachable node enforces it. Removing a permission or a secret
 * closes the connections that depend on it.
 */
public interface CredentialAdmin {
  /**
   * The result of a committed change.
   *
   * @param unconfirmedNodeIds the members and spares that were down or behind; they follow when
   *     they catch up
   * @param unconfirmedAddresses the same for standby, fenced and removed nodes, which have no id in
   *     the primary region
   */
  record ChangeResult(List<Integer> unconfirmedNodeIds, List<String> unconfirmedAddresses) {
    public ChangeResult(List<Integer> unconfirmedNodeIds) {
      this(unconfirmedNodeIds, List.of());
    }
  }

  /** Creates a credential. Take {@code secret} from {@link Secret#generateRandom}. */
  ChangeResult createCredential(
      String name, Secret secret, List<Permission> permissions, Quotas quotas);

  /** Returns the credentials by name, without {@code admin}, which the nodes' files define. */
  List<CredentialDescription> listCredentials();

  ChangeResult grantPermissions(String name, List<Permission> permissions);

  /** Removes {@code permissions}, each of which must equal one that was granted. */
  ChangeResult revokePermissions(String name, List<Permission> permissions);

  /** Sets each value of {@code quotas} that is not {@link Quotas#UNCHANGED}. */
  ChangeResult setQuotas(String name, Quotas quotas);

  /** Sets a new secret. The previous one stays valid until {@link #retirePreviousSecret}. */
  ChangeResult rotateSecret(String name, Secret secret);

  /**
   * Returns the connections that {@link #retirePreviousSecret} would close, by node id. The value
   * is empty if the node has not answered.
   */
  Map<Integer, Optional<PreviousLogins>> listPreviousLogins(String name);

  /** As {@link #listPreviousLogins}, for the standby region's nodes, by client address. */
  Map<String, Optional<PreviousLogins>> listStandbyPreviousLogins(String name);

  ChangeResult retirePreviousSecret(String name);

  ChangeResult deleteCredential(String name);
}
