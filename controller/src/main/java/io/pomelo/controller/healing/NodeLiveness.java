package io.pomelo.controller.healing;

import io.pomelo.protocol.node.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The nodes' latest answers to the probes of one term of leadership. */
final class NodeLiveness {
  private static final long MAX_REPORT_AGE_MS = 2500;

  private record Answer(NodeReport report, long timeMs) {}

  private final LongSupplier timeMs;
  private final Map<Integer, Answer> answersByNodeId = new HashMap<>();
  private final Map<Integer, Long> firstProbeTimesByNodeId = new HashMap<>();
  private final Map<Integer, Answer> leaderAnswersByGroupId = new HashMap<>();

  NodeLiveness(LongSupplier timeMs) {
    this.timeMs = timeMs;
  }

  void recordProbe(int nodeId) {
    firstProbeTimesByNodeId.putIfAbsent(nodeId, timeMs.getAsLong());
  }

  void recordReport(NodeReport report) {
    Answer answer = new Answer(report, timeMs.getAsLong());
    answersByNodeId.put(report.profile().nodeId(), answer);
    if (report.isLeader()) {
      leaderAnswersByGroupId.put(report.groupId(), answer);
    }
  }

  /** Returns for how long the node has not answered, or has completed no write. */
  long getAbsenceMs(int nodeId) {
    return Math.max(getSilenceMs(nodeId), getDiskStallMs(nodeId));
  }

  /** Returns 0 without a recent report. */
  long getDiskStallMs(int nodeId) {
    return findReport(nodeId).map(NodeReport::diskStallMs).orElse(0L);
  }

  /** Counts from the term's first probe if the node has not answered. */
  private long getSilenceMs(int nodeId) {
    long nowMs = timeMs.getAsLong();
    Answer answer = answersByNodeId.get(nodeId);
    return nowMs
        - (answer == null ? firstProbeTimesByNodeId.getOrDefault(nodeId, nowMs) : answer.timeMs());
  }

  /** Returns the node's report while that is recent. */
  Optional<NodeReport> findReport(int nodeId) {
    return selectRecentReport(answersByNodeId.get(nodeId));
  }

  /** Returns the report of the group's leader while that is recent, and the node still leads. */
  Optional<NodeReport> findLeaderReport(int groupId) {
    return selectRecentReport(leaderAnswersByGroupId.get(groupId))
        .filter(report -> findReport(report.profile().nodeId()).equals(Optional.of(report)));
  }

  /** Returns the voters that a leader of the group has last reported, however long ago. */
  Optional<List<Integer>> findVoterIds(int groupId) {
    return Optional.ofNullable(leaderAnswersByGroupId.get(groupId))
        .map(answer -> answer.report().voterIds());
  }

  private Optional<NodeReport> selectRecentReport(@Nullable Answer answer) {
    return Optional.ofNullable(answer)
        .filter(candidate -> timeMs.getAsLong() - candidate.timeMs() < MAX_REPORT_AGE_MS)
        .map(Answer::report);
  }
}
