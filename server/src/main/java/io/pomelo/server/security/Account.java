package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.StoredCredential;
import java.util.Set;

/**
 * One version of a credential, with the state that its connections to this node share. Thread-safe.
 */
final class Account {
  private final StoredCredential credential;
  private final Set<String> secretHashes;
  private final Principal principal;
  private final ProduceFilter produceFilter;
  private final Quota messages;
  private final Quota bytes;
  private final Quota requests;
  private final BatchLimit batchLimit;

  Account(StoredCredential credential, Set<String> secretHashes, int groupId, Clock clock) {
    this.credential = credential;
    this.secretHashes = secretHashes;
    principal = new Principal(credential.name(), credential.permissions());
    produceFilter = new ProduceFilter(principal, groupId);
    messages = new Quota(clock, credential.quotas().messagesPerSecond());
    bytes = new Quota(clock, credential.quotas().bytesPerSecond());
    requests = new Quota(clock, credential.quotas().requestsPerSecond());
    batchLimit = new BatchLimit(messages.getBurstCount(), bytes.getBurstCount());
  }

  StoredCredential getCredential() {
    return credential;
  }

  Principal getPrincipal() {
    return principal;
  }

  ProduceFilter getProduceFilter() {
    return produceFilter;
  }

  /** The time to compare hashes reveals nothing about a secret. */
  boolean hasSecretHash(String secretHash) {
    return secretHashes.contains(secretHash);
  }

  boolean includesPermissionsOf(Account other) {
    return other.credential.permissions().stream()
        .allMatch(
            permission -> principal.isPermitted(permission.privilege(), permission.pattern()));
  }

  BatchLimit getBatchLimit() {
    return batchLimit;
  }

  void chargeSend(int messageCount, int byteCount) {
    checkQuota(messages, messageCount, credential.quotas().messagesPerSecond(), "messages");
    checkQuota(bytes, byteCount, credential.quotas().bytesPerSecond(), "bytes");
    messages.takeTokens(messageCount);
    bytes.takeTokens(byteCount);
  }

  void chargeRequest() {
    checkQuota(requests, 1, credential.quotas().requestsPerSecond(), "requests");
    requests.takeTokens(1);
  }

  private void checkQuota(Quota quota, long count, long ratePerSecond, String unit) {
    if (!quota.allowsCharge(count)) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "credential '%s' exceeds its quota of %d %s per second"
              .formatted(credential.name(), ratePerSecond, unit));
    }
  }
}
