package io.pomelo.client.consumer.source;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.MetadataCache;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.protocol.consumer.EndKeyLeasesRequest;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last step of a consumer's close. A move that it has not seen has turned its assignments into
 * key leases in the target, where its last progress is missing and its queues would stay idle. A
 * failure is ignored, because those leases also expire.
 */
final class MovedAssignments {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record MovedReport(int queueId, Report report) {}

  private final ConsumerContext context;
  private final MetadataCache metadataCache;
  private final List<OwnedQueue> assignments;
  private int pendingCount;

  /** The consumer has left all groups, so their leaders know each move of its assignments. */
  MovedAssignments(ConsumerContext context) {
    this.context = context;
    metadataCache = context.cluster().getMetadataCache();
    assignments =
        context.options().isReader() || !metadataCache.getMetadata().getShards().isEnabled()
            ? List.of()
            : context.stoppingAssignments().listFinishedAssignments();
  }

  void startRelease() {
    List<Integer> leaderIds =
        assignments.stream()
            .map(queue -> queue.getAssignmentId().groupId())
            .distinct()
            .map(groupId -> context.cluster().getGroupLeader(groupId).getLeaderId())
            .filter(leaderId -> leaderId >= 0)
            .toList();
    pendingCount = leaderIds.size() + 1;
    leaderIds.forEach(leaderId -> metadataCache.refreshFrom(leaderId, this::countRefresh));
    countRefresh();
  }

  boolean isComplete() {
    return pendingCount == 0;
  }

  private void countRefresh() {
    if (--pendingCount == 0) {
      groupReportsByOwner()
          .forEach(
              (groupId, reports) -> {
                for (int start = 0;
                    start < reports.size();
                    start += UpdateKeyLeasesRequest.MAX_REPORTS) {
                  sendReports(
                      groupId,
                      reports.subList(
                          start,
                          Math.min(reports.size(), start + UpdateKeyLeasesRequest.MAX_REPORTS)));
                }
              });
    }
  }

  private Map<Integer, List<MovedReport>> groupReportsByOwner() {
    Map<Integer, List<MovedReport>> reportsByGroupId = new TreeMap<>();
    for (OwnedQueue queue : assignments) {
      TopicMetadata topic = metadataCache.getMetadata().findTopic(queue.getTopicName());
      if (topic == null
          || topic.topicId() != queue.getTopicId()
          || !topic.sealedRanges().isEmpty()
          || !context
              .stoppingAssignments()
              .listRunningFifos(queue.getTopicId(), queue.getHashRange())
              .isEmpty()) {
        continue;
      }
      for (QueueMetadata owner : topic.listOpenQueues(queue.getHashRange())) {
        if (owner.groupId() != queue.getAssignmentId().groupId()) {
          reportsByGroupId
              .computeIfAbsent(owner.groupId(), groupId -> new ArrayList<>())
              .add(
                  new MovedReport(
                      owner.queueId(),
                      new Report(
                          queue.getTopicId(),
                          queue.getAssignmentId(),
                          LeasedKeys.NONE,
                          queue.computeProgress())));
        }
      }
    }
    return reportsByGroupId;
  }

  private void sendReports(int groupId, List<MovedReport> reports) {
    pendingCount++;
    context
        .cluster()
        .getGroupLeader(groupId)
        .sendWithRetries(
            Call.withEmptyResponse(
                FrameType.END_KEY_LEASES,
                new EndKeyLeasesRequest(
                    context.options().consumerGroup(),
                    context.memberId(),
                    reports.stream().map(MovedReport::queueId).toList(),
                    reports.stream().map(MovedReport::report).toList())),
            TIMEOUT,
            Callback.of(response -> pendingCount--, failure -> pendingCount--));
  }
}
