package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells operators which history this replica has expired for space while it was the leader. */
final class EarlyExpiryReport {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyExpiryReport.class);

  /** A topic is named for this long after its last loss, and each one is logged this often. */
  private static final long REPORT_DURATION_MS = 300_000;

  private static final int MAX_NAMED_TOPICS = 5;

  private record Loss(long lastMs, long loggedMs) {}

  private final Clock clock;
  private final QueueTable queues;
  private final Map<String, Loss> lossesByTopic = new TreeMap<>();
  private long totalBytes;

  EarlyExpiryReport(Clock clock, QueueTable queues) {
    this.clock = clock;
    this.queues = queues;
  }

  void recordExpiry(Long2LongHashMap bytesByTopicId) {
    long nowMs = clock.getMonotonicMs();
    removeOldLosses();
    List<String> loggedTopics = new ArrayList<>();
    bytesByTopicId.forEachLong(
        (topicId, byteCount) -> {
          totalBytes += byteCount;
          TopicMetadata topic = queues.findTopicById((int) topicId);
          if (topic != null) {
            Loss previous = lossesByTopic.get(topic.name());
            long loggedMs = nowMs;
            if (previous != null && nowMs - previous.loggedMs() < REPORT_DURATION_MS) {
              loggedMs = previous.loggedMs();
            } else {
              loggedTopics.add(topic.name());
            }
            lossesByTopic.put(topic.name(), new Loss(nowMs, loggedMs));
          }
        });
    if (!loggedTopics.isEmpty()) {
      LOGGER.warn("{}", describeLosses(loggedTopics));
    }
  }

  void collectHealthIssues(List<HealthIssue> issues) {
    removeOldLosses();
    if (!lossesByTopic.isEmpty()) {
      issues.add(
          new HealthIssue(
              HealthCause.HISTORY_EXPIRED_EARLY, describeLosses(lossesByTopic.keySet())));
    }
  }

  void collectMetrics(List<MetricSample> samples) {
    samples.add(MetricSample.ofCount(Metric.EARLY_EXPIRED_BYTES_TOTAL, totalBytes));
  }

  private void removeOldLosses() {
    long nowMs = clock.getMonotonicMs();
    lossesByTopic.values().removeIf(loss -> nowMs - loss.lastMs() >= REPORT_DURATION_MS);
  }

  private static String describeLosses(Collection<String> topics) {
    int unnamedCount = topics.size() - MAX_NAMED_TOPICS;
    return "Acknowledged messages of '"
        + String.join("', '", topics.stream().limit(MAX_NAMED_TOPICS).toList())
        + (unnamedCount > 0 ? "' and " + unnamedCount + " other topics" : "'")
        + " expire early for lack of disk space; raise disk-budget, lower the retention, or keep"
        + " them with 'pomelo topic alter --min-retention'";
  }
}
