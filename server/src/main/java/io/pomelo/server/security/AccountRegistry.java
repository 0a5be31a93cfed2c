package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.security.StoredCredential;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's current credentials and their connections, which it closes on revocation. Thread-safe.
 */
final class AccountRegistry {
  /**
   * A group that has regained its leader gets the controller's changes within this time, even if it
   * first asks a silent node.
   */
  private static final long SYNCHRONIZATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final StoredCredential ADMIN =
      new StoredCredential(
          StoredCredential.ADMIN_NAME, List.of(), List.of(Permission.ADMIN), Quotas.NONE);

  private final Clock clock;
  private final int groupId;
  private volatile int defaultConnectionLimit;
  private final Map<String, Account> accounts = new ConcurrentHashMap<>();
  private final Map<String, Set<ChannelLogin>> loginsByName = new HashMap<>();
  private volatile ClusterMetadata metadata = ClusterMetadata.EMPTY;
  private volatile boolean isMetadataCurrent;

  /** When the replica caught up; null while it has not. Owned by the replica thread. */
  private @Nullable Long catchUpNanos;

  AccountRegistry(int groupId, int maxConnections, Clock clock) {
    this.clock = clock;
    this.groupId = groupId;
    setMaxConnections(maxConnections);
  }

  void setMaxConnections(int maxConnections) {
    // One leaking application must not take all of the node's connections.
    defaultConnectionLimit = maxConnections / 2;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  void publishMetadata(ClusterMetadata applied) {
    if (applied.getVersion() > metadata.getVersion()) {
      metadata = applied;
    }
  }

  /** Called on every poll of a member's replica thread. */
  void updateMetadata(ClusterMetadata applied, boolean isCurrent) {
    publishMetadata(applied);
    if (!isCurrent) {
      isMetadataCurrent = false;
      catchUpNanos = null;
    } else if (!isMetadataCurrent) {
      long nowNanos = clock.getMonotonicNanos();
      catchUpNanos = Objects.requireNonNullElse(catchUpNanos, nowNanos);
      // A single group has the controller's nodes, so no credential has changed during its outage.
      isMetadataCurrent =
          (applied.getGroups().size() == 1 && !applied.listGroupNodes(groupId).isEmpty())
              || nowNanos - catchUpNanos >= SYNCHRONIZATION_NANOS;
    }
  }

  /** Called on the replica thread. */
  void setCredentialsComplete(boolean isComplete) {
    isMetadataCurrent = isComplete;
    catchUpNanos = null;
  }

  synchronized void setAdminSecretHash(String secretHash) {
    replaceAccount(new Account(ADMIN, Set.of(secretHash), groupId, clock));
  }

  List<Secret> listSecrets(String name) {
    Account account = accounts.get(name);
    return account == null ? List.of() : account.getCredential().secrets();
  }

  /** Returns the account, or throws {@link #newRefusal}. */
  Account getVerifiedAccount(String name, String secretHash) {
    Account account = accounts.get(name);
    if (account == null || !account.hasSecretHash(secretHash)) {
      throw newRefusal(name);
    }
    return account;
  }

  /**
   * The error is the same for an unknown name and a wrong secret. It omits the name, which could be
   * a misplaced secret. A node that may have missed the credential's creation asks for a retry.
   */
  PomeloException newRefusal(String name) {
    String reason = "the credential's name or secret is wrong";
    return isMetadataCurrent || name.equals(StoredCredential.ADMIN_NAME)
        ? new PomeloException(ErrorCode.UNAUTHENTICATED, reason)
        : new PomeloException(
            ErrorCode.REPLICA_UNAVAILABLE,
            reason + ", or the node has yet to receive it from a leader");
  }

  synchronized void addLogin(ChannelLogin login, String name, String secretHash) {
    Account account = getVerifiedAccount(name, secretHash);
    long limit = getConnectionLimit(account);
    Set<ChannelLogin> logins = loginsByName.computeIfAbsent(name, _ -> new LinkedHashSet<>());
    if (logins.size() >= limit) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "credential '%s' has reached its limit of %d connections to this node"
              .formatted(name, limit));
    }
    logins.add(login);
    login.setAccount(account);
  }

  private long getConnectionLimit(Account account) {
    long quota = account.getCredential().quotas().connectionCount();
    return quota == Quotas.NO_LIMIT ? defaultConnectionLimit : quota;
  }

  synchronized void removeLogin(ChannelLogin login, String name) {
    Set<ChannelLogin> logins = loginsByName.get(name);
    if (logins != null) {
      logins.remove(login);
    }
  }

  synchronized PreviousLogins listPreviousLogins(String name) {
    List<String> previousHashes =
        listSecrets(name).stream().skip(1).map(Secret::computeHash).toList();
    List<ChannelLogin> logins =
        loginsByName.getOrDefault(name, Set.of()).stream()
            .filter(login -> previousHashes.contains(login.getSecretHash()))
            .toList();
    return new PreviousLogins(
        logins.size(),
        logins.stream()
            .limit(PreviousLogins.MAX_ADDRESSES)
            .map(ChannelLogin::formatRemoteAddress)
            .toList());
  }

  synchronized void replaceCredentials(CredentialTable table) {
    Set<String> deletedNames = new HashSet<>(accounts.keySet());
    deletedNames.remove(StoredCredential.ADMIN_NAME);
    for (StoredCredential credential : table.credentials()) {
      deletedNames.remove(credential.name());
      Account current = accounts.get(credential.name());
      if (current == null || !current.getCredential().equals(credential)) {
        Set<String> secretHashes =
            credential.secrets().stream().map(Secret::computeHash).collect(Collectors.toSet());
        replaceAccount(new Account(credential, secretHashes, groupId, clock));
      }
    }
    for (String name : deletedNames) {
      accounts.remove(name);
      loginsByName.getOrDefault(name, Set.of()).forEach(ChannelLogin::revokeAccess);
      loginsByName.remove(name);
    }
  }

  /**
   * Streams, check credits and waiting pulls were authorized when they began. Closing a connection
   * ends them all, and the client must request them again.
   */
  private void replaceAccount(Account account) {
    String name = account.getCredential().name();
    Account previous = accounts.put(name, account);
    boolean keepsPermissions = previous == null || account.includesPermissionsOf(previous);
    long freeCount = getConnectionLimit(account);
    for (ChannelLogin login : loginsByName.getOrDefault(name, Set.of())) {
      if (keepsPermissions && account.hasSecretHash(login.getSecretHash()) && freeCount > 0) {
        freeCount--;
        login.setAccount(account);
      } else {
        login.revokeAccess();
      }
    }
  }
}
