package io.pomelo.broker.consumer.membership;

import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.inspection.BlockingMessage;
import io.pomelo.protocol.inspection.HandlerFailure;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.TopicFailures;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The members' latest reports of blocked keys. Only the leader has them. */
public final class FailureReports {
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(Member.LEASE_MS);

  /**
   * Bounds memory: beyond this many topics and messages, the oldest reports lose their messages.
   * Their counts, on which alerts depend, are dropped only if no message is left.
   */
  private static final int MAX_ENTRIES = 16_384;

  private record Report(
      long receivedNanos,
      Map<Integer, TopicFailures> topicsById,
      Map<Long, BlockingMessage> messagesByPosition) {
    int countEntries() {
      return topicsById.size() + messagesByPosition.size();
    }
  }

  private static final Report EMPTY_REPORT = new Report(0, Map.of(), Map.of());

  private final Clock clock;

  /** Oldest first. */
  private final LinkedHashMap<Long, Report> reportsByMembershipId = new LinkedHashMap<>();

  /** The memberships whose reports have messages, oldest first. */
  private final SequencedSet<Long> membershipIdsWithMessages = new LinkedHashSet<>();

  private int entryCount;

  public FailureReports(Clock clock) {
    this.clock = clock;
  }

  public void replaceReport(ReportFailuresRequest request) {
    Report report = new Report(clock.getMonotonicNanos(), new HashMap<>(), new HashMap<>());
    for (TopicFailures topic : request.topics()) {
      report.topicsById.put(topic.topicId(), topic);
      topic
          .messages()
          .forEach(message -> report.messagesByPosition.put(message.position(), message));
    }
    entryCount +=
        report.countEntries()
            - reportsByMembershipId
                .getOrDefault(request.membershipId(), EMPTY_REPORT)
                .countEntries();
    reportsByMembershipId.putLast(request.membershipId(), report);
    membershipIdsWithMessages.remove(request.membershipId());
    while (entryCount > MAX_ENTRIES && !membershipIdsWithMessages.isEmpty()) {
      dropMessages(
          Objects.requireNonNull(
              reportsByMembershipId.get(membershipIdsWithMessages.removeFirst())));
    }
    if (entryCount > MAX_ENTRIES) {
      dropMessages(report);
    } else if (!report.messagesByPosition.isEmpty()) {
      membershipIdsWithMessages.add(request.membershipId());
    }
    while (reportsByMembershipId.size() > 1
        && (entryCount > MAX_ENTRIES || isStale(reportsByMembershipId.firstEntry().getValue()))) {
      Map.Entry<Long, Report> oldest = reportsByMembershipId.pollFirstEntry();
      membershipIdsWithMessages.remove(oldest.getKey());
      entryCount -= oldest.getValue().countEntries();
    }
  }

  private void dropMessages(Report report) {
    entryCount -= report.messagesByPosition.size();
    report.messagesByPosition.clear();
    report.topicsById.replaceAll(
        (topicId, topic) -> new TopicFailures(topicId, topic.blockedKeyCount(), List.of()));
  }

  public TopicFailures getFailures(Member member, int topicId) {
    return getReport(member)
        .topicsById
        .getOrDefault(topicId, new TopicFailures(topicId, 0, List.of()));
  }

  public @Nullable HandlerFailure findFailure(Member member, long position) {
    BlockingMessage message = getReport(member).messagesByPosition.get(position);
    return message == null ? null : message.failure();
  }

  private Report getReport(Member member) {
    Report report = reportsByMembershipId.get(member.getMembershipId());
    return report == null || isStale(report) ? EMPTY_REPORT : report;
  }

  private boolean isStale(Report report) {
    return clock.getMonotonicNanos() - report.receivedNanos > MAX_AGE_NANOS;
  }
}
