package io.pomelo.controller.operation;

import io.pomelo.protocol.Clock;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.move.MoveReport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest report of each group, for one term of the controller's leadership. */
final class GroupReports {
  /** A group's leader renews its watch every second. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Entry(
      GroupReport report, Set<Integer> finishedQueueIds, long appliedVersion, long receivedNanos) {}

  private final Clock clock;
  private final Map<Integer, Entry> entriesByGroupId = new TreeMap<>();

  GroupReports(Clock clock) {
    this.clock = clock;
  }

  void addReport(GroupReport report, long appliedVersion) {
    entriesByGroupId.put(
        report.groupId(),
        new Entry(
            report,
            Set.copyOf(report.finishedQueueIds()),
            appliedVersion,
            clock.getMonotonicNanos()));
  }

  boolean hasApplied(int groupId, long version) {
    return matchesEntry(groupId, entry -> entry.appliedVersion() >= version);
  }

  /** Returns whether the group has applied {@code version}, and had a leader a moment ago. */
  boolean isAvailable(int groupId, long version) {
    return hasApplied(groupId, version)
        && matchesEntry(
            groupId, entry -> clock.getMonotonicNanos() - entry.receivedNanos() < MAX_AGE_NANOS);
  }

  /**
   * Returns whether the group of {@code range} has the subscriptions of the range's predecessors.
   */
  boolean hasInherited(QueueRange range) {
    return matchesEntry(
        range.groupId(), entry -> entry.report().inheritedVersion() >= range.openedVersion());
  }

  boolean isFinished(QueueRange range) {
    return matchesEntry(
        range.groupId(), entry -> entry.finishedQueueIds().contains(range.firstQueueId()));
  }

  boolean hasFinishedRanges() {
    return entriesByGroupId.values().stream()
        .anyMatch(entry -> !entry.finishedQueueIds().isEmpty());
  }

  boolean supportsShards(int groupId) {
    return matchesEntry(groupId, entry -> entry.report().formatVersion() >= FormatVersion.V4);
  }

  @Nullable MoveReport findMoveReport(int groupId, long moveId) {
    Entry entry = entriesByGroupId.get(groupId);
    return entry == null
        ? null
        : entry.report().moves().stream()
            .filter(move -> move.moveId() == moveId)
            .findFirst()
            .orElse(null);
  }

  int countGivenUpQueues(int groupId) {
    Entry entry = entriesByGroupId.get(groupId);
    return entry == null ? 0 : entry.report().givenUpQueueCount();
  }

  /** Returns whether the group may have to relay a check of another group among {@code groups}. */
  boolean relaysChecks(int groupId, List<GroupMetadata> groups) {
    return matchesEntry(groupId, entry -> entry.report().checkRelays().mayHaveOldProducer())
        && groups.stream()
            .anyMatch(
                owner ->
                    matchesEntry(
                        owner.groupId(),
                        entry -> entry.report().checkRelays().originGroupIds().contains(groupId)));
  }

  List<GrowthWait> listWaits(int groupId) {
    Entry entry = entriesByGroupId.get(groupId);
    return entry == null ? List.of() : entry.report().waits();
  }

  private boolean matchesEntry(int groupId, Predicate<Entry> condition) {
    Entry entry = entriesByGroupId.get(groupId);
    return entry != null && condition.test(entry);
  }
}
