package io.pomelo.server.security;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.security.CredentialConfirmation;
import io.pomelo.protocol.security.FollowCredentialsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Answers CONFIRM_CREDENTIALS for this node, and for the removed nodes that hold a lease from it,
 * whose addresses a command cannot know. Used on the replica thread.
 */
public final class CredentialConfirmations {
  /** Below the time after which a client closes a silent connection. */
  private static final long MAX_DELAY_MS = 1_000;

  private record Lease(long metadataVersion, long endTimeMs) {}

  private record DelayedRequest(Request request, long metadataVersion, long deadlineMs) {}

  private final Clock clock;
  private final Predicate<String> isAddressListed;
  private final Supplier<List<String>> remoteAddresses;
  private final Map<String, Lease> leasesByAddress = new TreeMap<>();
  private final List<DelayedRequest> requests = new ArrayList<>();

  /** A command asks the nodes for which {@code isAddressListed} holds by itself. */
  public CredentialConfirmations(
      Clock clock, Predicate<String> isAddressListed, Supplier<List<String>> remoteAddresses) {
    this.clock = clock;
    this.isAddressListed = isAddressListed;
    this.remoteAddresses = remoteAddresses;
  }

  public void recordFollower(FollowCredentialsRequest follower) {
    removeExpiredLeases();
    if (!isAddressListed.test(follower.clientAddress())) {
      leasesByAddress.put(
          follower.clientAddress(),
          new Lease(
              follower.metadataVersion(), clock.getMonotonicMs() + CredentialFollower.LEASE_MS));
    }
  }

  /** A later {@link #poll} responds. */
  public void addRequest(Request request, long metadataVersion) {
    requests.add(
        new DelayedRequest(request, metadataVersion, clock.getMonotonicMs() + MAX_DELAY_MS));
  }

  /** Answers the requests that are confirmed or due. */
  public void poll(long enforcedVersion) {
    if (!requests.isEmpty()) {
      removeExpiredLeases();
      requests.removeIf(delayed -> tryRespond(delayed, enforcedVersion));
    }
  }

  private boolean tryRespond(DelayedRequest delayed, long enforcedVersion) {
    boolean isEnforced = enforcedVersion >= delayed.metadataVersion();
    List<String> laggingAddresses =
        leasesByAddress.entrySet().stream()
            .filter(entry -> entry.getValue().metadataVersion() < delayed.metadataVersion())
            .map(Map.Entry::getKey)
            .filter(isAddressListed.negate())
            .toList();
    if ((!isEnforced || !laggingAddresses.isEmpty())
        && clock.getMonotonicMs() < delayed.deadlineMs()) {
      return false;
    }
    delayed
        .request()
        .sendResponse(
            new CredentialConfirmation(isEnforced, laggingAddresses, remoteAddresses.get()));
    return true;
  }

  private void removeExpiredLeases() {
    leasesByAddress.values().removeIf(lease -> lease.endTimeMs() <= clock.getMonotonicMs());
  }
}
