package io.pomelo.client.consumer.membership;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.LeaderChannel;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.queue.BlockedKeys;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.ReportFailuresResponse;
import io.pomelo.protocol.inspection.TopicFailures;
import java.time.Duration;
import java.util.List;

/**
 * Tells the leader which keys are blocked, and skips the messages that an operator has
 * dead-lettered.
 */
final class FailureReporter {
  private static final Duration INTERVAL = Duration.ofMillis(ReportFailuresRequest.INTERVAL_MS);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final LeaderChannel leader;
  private final BlockedKeys blockedKeys;
  private final LeasedCallReporter leasedCalls;
  private final long membershipId;
  private final Deadline nextReport;
  private boolean isReporting;
  private boolean leaderHasFailures;

  FailureReporter(
      ConsumerContext context,
      LeaderChannel leader,
      BlockedKeys blockedKeys,
      LeasedCallReporter leasedCalls,
      long membershipId) {
    this.leasedCalls = leasedCalls;
    this.leader = leader;
    this.blockedKeys = blockedKeys;
    this.membershipId = membershipId;
    nextReport = new Deadline(context.getClock());
  }

  void poll() {
    if (isReporting || !nextReport.hasPassed()) {
      return;
    }
    nextReport.setAfter(INTERVAL);
    List<TopicFailures> topics = blockedKeys.createReport(leasedCalls.listMessages());
    leaderHasFailures |= !topics.isEmpty();
    if (leaderHasFailures) {
      isReporting = true;
      leader.sendRequest(
          new Call<>(
              FrameType.REPORT_FAILURES,
              new ReportFailuresRequest(membershipId, topics),
              ReportFailuresResponse::decode),
          TIMEOUT,
          Callback.of(
              response -> {
                isReporting = false;
                leaderHasFailures = !topics.isEmpty();
                response.acknowledgedPositions().forEach(blockedKeys::skipMessage);
                response.acknowledgedPositions().forEach(leasedCalls::abandonCall);
              },
              failure -> isReporting = false));
    }
  }
}
