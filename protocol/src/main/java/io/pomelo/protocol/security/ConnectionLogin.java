package io.pomelo.protocol.security;

import java.util.function.Predicate;

/** Binds one connection to a credential and applies its quotas. Used on the connection's thread. */
public interface ConnectionLogin {
  /**
   * Authenticates a request as the credential {@code name}, if {@code verifier} accepts one of its
   * secrets. The connection closes when that secret or a permission is revoked.
   *
   * @throws io.pomelo.protocol.PomeloException if the request is refused
   */
  Principal verifySignature(String name, Predicate<Secret> verifier);

  boolean isAuthenticated();

  /** Counts a send against the quotas, or throws OVERLOADED. */
  void chargeSend(int messageCount, int byteCount);

  /** Counts a request that is not a send against the quotas, or throws OVERLOADED. */
  void chargeRequest();
}
