package io.pomelo.broker.consumer.group;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.consumer.AssignmentChanged;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's leases. They are not replicated: a new leader starts a full lease for every member,
 * which ends after any lease that an earlier leader could have confirmed.
 *
 * <p>The exception is a suspended member, whose lease no leader renews until a later command
 * resumes it. Its last renewal precedes the time at which any replica applied the suspension, so a
 * new leader counts from that time, and elections do not prolong the lease of a crashed consumer.
 */
final class LeaseTable implements AssignmentListener {
  /** Covers a heartbeat interval and a 2 s failover, with time left for a second election. */
  static final int LEASE_MS = 4000;

  /** The leader waits this much longer than the client, for clocks that run at different rates. */
  static final int EXPIRY_MARGIN_MS = 200;

  static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(LEASE_MS + EXPIRY_MARGIN_MS);
  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Lease(long deadlineNanos, @Nullable ClientConnection connection) {}

  private final Clock clock;

  /** In order of deadline, because all leases have the same length. */
  private final LinkedHashMap<Long, Lease> leasesByMembershipId = new LinkedHashMap<>();

  /** The lease deadlines of the members whose suspension this replica has applied, in order. */
  private final Map<Long, Long> suspendedDeadlinesNanos = new LinkedHashMap<>();

  private long lastCheckNanos;

  LeaseTable(Clock clock) {
    this.clock = clock;
    lastCheckNanos = clock.getMonotonicNanos();
  }

  /** Starts or restarts a lease; assignment changes are then announced on {@code connection}. */
  void startLease(long membershipId, @Nullable ClientConnection connection) {
    leasesByMembershipId.putLast(
        membershipId, new Lease(clock.getMonotonicNanos() + EXPIRY_NANOS, connection));
  }

  /** Returns the address from which the member last renewed its lease, or an empty string. */
  String getAddress(long membershipId) {
    ClientConnection connection = findConnection(membershipId);
    return connection == null ? "" : connection.getRemoteAddress();
  }

  /** Starts the leases of a new leader. */
  void inheritLeases(Collection<Member> members) {
    lastCheckNanos = clock.getMonotonicNanos();
    suspendedDeadlinesNanos.forEach(
        (membershipId, deadlineNanos) ->
            leasesByMembershipId.put(membershipId, new Lease(deadlineNanos, null)));
    for (Member member : members) {
      if (!suspendedDeadlinesNanos.containsKey(member.getMembershipId())) {
        startLease(member.getMembershipId(), null);
      }
    }
  }

  /** Applies a suspension or a resumption, on every replica. */
  void setSuspended(Member member, boolean isSuspended) {
    member.setSuspended(isSuspended);
    if (isSuspended) {
      suspendedDeadlinesNanos.putIfAbsent(
          member.getMembershipId(), clock.getMonotonicNanos() + EXPIRY_NANOS);
    } else {
      suspendedDeadlinesNanos.remove(member.getMembershipId());
    }
  }

  /**
   * Lists the leases that were last renewed on {@code connection}; with null, those not yet
   * renewed.
   */
  List<Long> listMembershipIds(@Nullable ClientConnection connection) {
    return leasesByMembershipId.entrySet().stream()
        .filter(entry -> Objects.equals(entry.getValue().connection(), connection))
        .map(Map.Entry::getKey)
        .toList();
  }

  void clearLeases() {
    leasesByMembershipId.clear();
  }

  /** Removes the leases that have expired, and passes their membership ids to {@code onExpired}. */
  void expireLeases(LongConsumer onExpired) {
    long nowNanos = clock.getMonotonicNanos();
    long elapsedNanos = nowNanos - lastCheckNanos;
    lastCheckNanos = nowNanos;
    if (elapsedNanos > PAUSE_THRESHOLD_NANOS) {
      // This process was paused, so the members' heartbeats are unread rather than missing.
      leasesByMembershipId.replaceAll(
          (_, lease) -> new Lease(nowNanos + EXPIRY_NANOS, lease.connection()));
    }
    while (!leasesByMembershipId.isEmpty()
        && nowNanos - leasesByMembershipId.firstEntry().getValue().deadlineNanos() >= 0) {
      onExpired.accept(leasesByMembershipId.pollFirstEntry().getKey());
    }
  }

  @Override
  public void onAssignmentChanged(long membershipId) {
    ClientConnection connection = findConnection(membershipId);
    if (connection != null && connection.isWritable()) {
      connection.send(
          Frames.encodeFrame(
              connection.getAllocator(),
              FrameType.ASSIGNMENT_CHANGED,
              Frames.NO_REQUEST_ID,
              new AssignmentChanged(membershipId)));
    }
  }

  @Override
  public void onMembershipEnded(long membershipId) {
    leasesByMembershipId.remove(membershipId);
    suspendedDeadlinesNanos.remove(membershipId);
  }

  private @Nullable ClientConnection findConnection(long membershipId) {
    Lease lease = leasesByMembershipId.get(membershipId);
    return lease == null ? null : lease.connection();
  }
}
