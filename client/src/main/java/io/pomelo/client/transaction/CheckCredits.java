package io.pomelo.client.transaction;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntSupplier;

/**
 * The checks that one broker group's leader may push for a producer group. Credits end silently
 * with the connection or the leadership, so the grant is repeated.
 */
final class CheckCredits implements Callback<Encodable> {
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final ClusterClient cluster;
  private final LeaderChannel leader;
  private final String producerGroup;
  private final int limit;
  private final IntSupplier minCredits;

  /** The transactions whose check is queued or running. */
  private final Set<MessageId> activeIds = new HashSet<>();

  private long lastGrantNanos;
  private boolean grantInFlight;
  private boolean grantOutdated = true;
  private boolean revoked;

  /** {@code minCredits} are granted even if {@code limit} checks are active. */
  CheckCredits(
      ClusterClient cluster, int groupId, String producerGroup, int limit, IntSupplier minCredits) {
    this.minCredits = minCredits;
    this.cluster = cluster;
    this.producerGroup = producerGroup;
    this.limit = limit;
    leader = cluster.getGroupLeader(groupId);
  }

  /** Spends a credit, or returns false if the transaction's previous check is still active. */
  boolean tryAcquireCredit(MessageId transactionId) {
    return activeIds.add(transactionId);
  }

  void releaseCredit(MessageId transactionId) {
    activeIds.remove(transactionId);
    grantOutdated = true;
  }

  void sendGrantIfDue() {
    long nowNanos = cluster.getRuntime().getClock().getMonotonicNanos();
    if (revoked
        || grantInFlight
        || (!grantOutdated && nowNanos - lastGrantNanos < RENEWAL_INTERVAL.toNanos())) {
      return;
    }
    grantInFlight = true;
    grantOutdated = false;
    lastGrantNanos = nowNanos;
    // Checks that cross a grant on the wire can overdraw the limit.
    int creditCount = Math.max(minCredits.getAsInt(), limit - activeIds.size());
    leader.sendRequest(
        Call.withEmptyResponse(
            FrameType.GRANT_CHECK_CREDITS,
            new GrantCheckCreditsRequest(producerGroup, creditCount)),
        cluster.getRequestTimeout(),
        this);
  }

  void revokeCredits() {
    revoked = true;
    cluster
        .getConnections()
        .sendOneWay(
            leader.getLeaderId(),
            FrameType.GRANT_CHECK_CREDITS,
            new GrantCheckCreditsRequest(producerGroup, 0));
  }

  @Override
  public void onResponse(Encodable response) {
    grantInFlight = false;
    sendGrantIfDue();
  }

  @Override
  public void onFailure(RequestException failure) {
    grantInFlight = false;
    grantOutdated = true;
  }
}
