package io.pomelo.broker.consumer.membership;

import io.pomelo.broker.consumer.state.AssignmentListener;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.AssignmentChanged;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's leases. A new leader continues each from the last renewal that its voters report, so
 * an election does not prolong the lease of a crashed consumer. If that renewal is unknown, it
 * starts a full lease, which ends after any that an earlier leader could have confirmed.
 *
 * <p>No leader renews the lease of a suspended member until a later command resumes it. The
 * suspension states how much of the lease was left at its proposal, which precedes the time at
 * which any replica applies it. Every replica thus knows when that lease ends, however many
 * elections follow.
 */
public final class LeaseTable implements AssignmentListener {
  /** The leader waits this much longer than the client, for clocks that run at different rates. */
  public static final int EXPIRY_MARGIN_MS = 200;

  public static final long EXPIRY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Member.LEASE_MS + EXPIRY_MARGIN_MS);
  private static final long NODE_EXPIRY_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Member.NODE_LEASE_MS + EXPIRY_MARGIN_MS);
  private static final long PAUSE_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A usual election this close to the end of a lease would make its member's timers late. */
  private static final long HANDOVER_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  public static final long SILENCE_THRESHOLD_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2L * HeartbeatRequest.INTERVAL_MS);

  private record Lease(long deadlineNanos, @Nullable ClientConnection connection) {}

  private record Suspension(Member member, long deadlineNanos) {
    boolean isEnding(long nowNanos) {
      return Math.abs(nowNanos - deadlineNanos) < HANDOVER_NANOS;
    }
  }

  private final Clock clock;

  private final ReplicatedLog log;

  /**
   * By membership id. Each map is in order of deadline, because its leases have the same length.
   */
  private final LinkedHashMap<Long, Lease> clientLeases = new LinkedHashMap<>();

  private final LinkedHashMap<Long, Lease> nodeLeases = new LinkedHashMap<>();

  /** The lease deadlines of the members whose suspension this replica has applied. */
  private final Map<Long, Suspension> suspensions = new LinkedHashMap<>();

  private long lastCheckNanos;

  /** Until this time, the members that have gained an expired member's queues may not know it. */
  private long handoverEndNanos;

  public LeaseTable(Clock clock, ReplicatedLog log) {
    this.log = log;
    this.clock = clock;
    lastCheckNanos = clock.getMonotonicNanos();
    handoverEndNanos = lastCheckNanos;
  }

  /** Starts or restarts a lease; assignment changes are then announced on {@code connection}. */
  public void startLease(Member member, @Nullable ClientConnection connection) {
    // The format version may have risen since the last renewal.
    clientLeases.remove(member.getMembershipId());
    selectLeases(member)
        .putLast(member.getMembershipId(), new Lease(computeDeadlineNanos(member), connection));
  }

  /** Returns the address from which the member last renewed its lease, or an empty string. */
  public String getAddress(long membershipId) {
    ClientConnection connection = findConnection(membershipId);
    return connection == null ? "" : connection.getRemoteAddress();
  }

  /** Starts the leases of a new leader. */
  public void inheritLeases(Collection<Member> members) {
    lastCheckNanos = clock.getMonotonicNanos();
    members.stream()
        .map(member -> Map.entry(member, computeInheritedNanos(member)))
        .sorted(Map.Entry.comparingByValue())
        .forEach(
            remaining ->
                selectLeases(remaining.getKey())
                    .put(
                        remaining.getKey().getMembershipId(),
                        new Lease(lastCheckNanos + remaining.getValue(), null)));
  }

  /** Returns how much of the member's lease remains when this replica begins to lead. */
  private long computeInheritedNanos(Member member) {
    Suspension suspension = suspensions.get(member.getMembershipId());
    if (suspension != null) {
      return suspension.deadlineNanos() - lastCheckNanos;
    }
    long ageNanos = log.findRenewalAgeNanos(member.getMembershipId()).orElse(0);
    // A live member needs time to find this leader.
    return getExpiryNanos(member) - Math.min(ageNanos, getExpiryNanos(member) / 2);
  }

  /**
   * Returns whether a suspended member's queues are about to pass to another, or have just passed.
   */
  public boolean isLeaseEnding() {
    long nowNanos = clock.getMonotonicNanos();
    if (handoverEndNanos - nowNanos > 0) {
      return true;
    }
    for (Suspension suspension : suspensions.values()) {
      if (suspension.isEnding(nowNanos) && suspension.member().getGroup().getMemberCount() > 1) {
        return true;
      }
    }
    return false;
  }

  /** Applies a suspension, on every replica. At most a full lease remains. */
  public void suspendMember(Member member, long remainingNanos) {
    member.setSuspended(true);
    long deadlineNanos =
        clock.getMonotonicNanos() + Math.min(remainingNanos, getExpiryNanos(member));
    suspensions.putIfAbsent(member.getMembershipId(), new Suspension(member, deadlineNanos));
  }

  /** Applies a resumption, on every replica. */
  public void resumeMember(Member member) {
    member.setSuspended(false);
    log.recordAppliedRenewal(member.getMembershipId());
    suspensions.remove(member.getMembershipId());
  }

  /** Returns the time until an existing lease expires; it is negative if that is overdue. */
  public long getRemainingNanos(long membershipId) {
    return Objects.requireNonNull(findLease(membershipId)).deadlineNanos()
        - clock.getMonotonicNanos();
  }

  /** Lists the leases that began at least two heartbeat intervals ago. */
  public List<Long> listSilentMembershipIds() {
    return Stream.concat(
            streamSilentIds(clientLeases, EXPIRY_NANOS),
            streamSilentIds(nodeLeases, NODE_EXPIRY_NANOS))
        .toList();
  }

  private Stream<Long> streamSilentIds(
      SequencedMap<Long, Lease> leasesByMembershipId, long expiryNanos) {
    long maxDeadlineNanos = clock.getMonotonicNanos() - SILENCE_THRESHOLD_NANOS + expiryNanos;
    return leasesByMembershipId.entrySet().stream()
        .takeWhile(entry -> maxDeadlineNanos - entry.getValue().deadlineNanos() >= 0)
        .map(Map.Entry::getKey);
  }

  /** Lists the leases that were last renewed on {@code connection}. */
  public List<Long> listMembershipIds(ClientConnection connection) {
    return Stream.concat(clientLeases.entrySet().stream(), nodeLeases.entrySet().stream())
        .filter(entry -> Objects.equals(entry.getValue().connection(), connection))
        .map(Map.Entry::getKey)
        .toList();
  }

  public void clearLeases() {
    clientLeases.clear();
    nodeLeases.clear();
  }

  /** Removes the leases that have expired, and passes their membership ids to {@code onExpired}. */
  public void expireLeases(LongConsumer onExpired) {
    long nowNanos = clock.getMonotonicNanos();
    long elapsedNanos = nowNanos - lastCheckNanos;
    lastCheckNanos = nowNanos;
    expireLeases(clientLeases, EXPIRY_NANOS, elapsedNanos, onExpired);
    expireLeases(nodeLeases, NODE_EXPIRY_NANOS, elapsedNanos, onExpired);
  }

  private void expireLeases(
      SequencedMap<Long, Lease> leasesByMembershipId,
      long expiryNanos,
      long elapsedNanos,
      LongConsumer onExpired) {
    long nowNanos = lastCheckNanos;
    if (elapsedNanos > PAUSE_THRESHOLD_NANOS) {
      extendLeases(leasesByMembershipId, elapsedNanos, expiryNanos / 2);
    }
    while (!leasesByMembershipId.isEmpty()
        && nowNanos - leasesByMembershipId.firstEntry().getValue().deadlineNanos() >= 0) {
      onExpired.accept(leasesByMembershipId.pollFirstEntry().getKey());
    }
  }

  /**
   * This process was paused, so heartbeats may be unread rather than missing. As after an election,
   * a lease gains up to {@code pauseNanos}, until {@code maxRemainingNanos} remain.
   */
  private void extendLeases(
      SequencedMap<Long, Lease> leasesByMembershipId, long pauseNanos, long maxRemainingNanos) {
    leasesByMembershipId.replaceAll(
        (membershipId, lease) -> {
          Suspension suspension = suspensions.get(membershipId);
          // A later deadline belongs to a resumption that awaits its commit.
          if (suspension != null && suspension.deadlineNanos() - lease.deadlineNanos() >= 0) {
            return lease;
          }
          long remainingNanos = lease.deadlineNanos() - lastCheckNanos;
          return new Lease(
              lease.deadlineNanos() + Math.clamp(maxRemainingNanos - remainingNanos, 0, pauseNanos),
              lease.connection());
        });
    leasesByMembershipId.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue()))
        .sorted(
            Comparator.comparingLong(entry -> entry.getValue().deadlineNanos() - lastCheckNanos))
        .toList()
        .forEach(entry -> leasesByMembershipId.putLast(entry.getKey(), entry.getValue()));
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
    clientLeases.remove(membershipId);
    nodeLeases.remove(membershipId);
    Suspension suspension = suspensions.remove(membershipId);
    long nowNanos = clock.getMonotonicNanos();
    if (suspension != null
        && suspension.isEnding(nowNanos)
        && suspension.member().getGroup().getMemberCount() > 0) {
      handoverEndNanos = nowNanos + HANDOVER_NANOS;
    }
  }

  private @Nullable ClientConnection findConnection(long membershipId) {
    Lease lease = findLease(membershipId);
    return lease == null ? null : lease.connection();
  }

  private @Nullable Lease findLease(long membershipId) {
    return clientLeases.getOrDefault(membershipId, nodeLeases.get(membershipId));
  }

  /** A leader of format version 1 may have confirmed a full lease to any member. */
  private boolean hasNodeLease(Member member) {
    return member.isRunByNode() && log.getFormatVersion() >= FormatVersion.V2;
  }

  private SequencedMap<Long, Lease> selectLeases(Member member) {
    return hasNodeLease(member) ? nodeLeases : clientLeases;
  }

  private long computeDeadlineNanos(Member member) {
    return clock.getMonotonicNanos() + getExpiryNanos(member);
  }

  private long getExpiryNanos(Member member) {
    return hasNodeLease(member) ? NODE_EXPIRY_NANOS : EXPIRY_NANOS;
  }
}
