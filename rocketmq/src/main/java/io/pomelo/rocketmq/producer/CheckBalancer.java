package io.pomelo.rocketmq.producer;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the member of a producer group that gets a check. An unanswered check holds one of the
 * group's slots until it times out, so a uniform choice would give all slots to a silent member.
 */
final class CheckBalancer {
  /** A member that has dropped its checks may be the only one that knows a decision. */
  static final Duration COUNT_RETENTION = Duration.ofMinutes(1);

  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(1);

  private record Member(String group, RemotingConnection connection) {}

  /** The checks since a member's last answer. */
  private record UnansweredChecks(int count, long lastSentNanos) {}

  private final ClientRuntime runtime;
  private final PeriodicTask expiryTask;
  private final Map<Member, UnansweredChecks> checksByMember = new HashMap<>();

  CheckBalancer(ClientRuntime runtime) {
    this.runtime = runtime;
    expiryTask = new PeriodicTask(runtime, EXPIRY_INTERVAL, this::removeExpiredCounts);
  }

  /** Counts a check for a random one of the {@code members} with the fewest unanswered checks. */
  RemotingConnection selectMember(String group, List<RemotingConnection> members) {
    int minCount =
        members.stream().mapToInt(member -> countChecks(group, member)).min().orElseThrow();
    List<RemotingConnection> candidates =
        members.stream().filter(member -> countChecks(group, member) == minCount).toList();
    RemotingConnection selected = candidates.get(runtime.getRandom().nextInt(candidates.size()));
    checksByMember.put(
        new Member(group, selected),
        new UnansweredChecks(minCount + 1, runtime.getClock().getMonotonicNanos()));
    expiryTask.ensureScheduled();
    return selected;
  }

  /** One answer clears the count, so that a member that fails fast does not displace a slow one. */
  void recordAnswer(String group, RemotingConnection connection) {
    checksByMember.remove(new Member(group, connection));
  }

  private int countChecks(String group, RemotingConnection connection) {
    UnansweredChecks checks = checksByMember.get(new Member(group, connection));
    return checks == null ? 0 : checks.count();
  }

  private boolean removeExpiredCounts() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    checksByMember
        .values()
        .removeIf(checks -> nowNanos - checks.lastSentNanos() >= COUNT_RETENTION.toNanos());
    return !checksByMember.isEmpty();
  }
}
