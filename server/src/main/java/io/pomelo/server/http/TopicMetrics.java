package io.pomelo.server.http;

import io.pomelo.protocol.inspection.TopicStatistics;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.server.http.NodeInspector.TopicRate;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The metrics of the broker group's largest topics. Several scrapes may use it at once. */
final class TopicMetrics {
  static final int MAX_TOPICS = 50;

  /** A measurement reads the disk or the object store, so later scrapes reuse it. */
  private static final long MAX_MEASUREMENT_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  /** A failure is kept too, so that one unreadable topic does not use every scrape's time. */
  private record Measurement(Optional<TopicStatistics> statistics, long timeNanos) {
    long getAgeNanos() {
      return System.nanoTime() - timeNanos;
    }
  }

  private final NodeInspector inspector;
  private final Map<Integer, Measurement> measurementsByTopicId = new ConcurrentHashMap<>();

  TopicMetrics(NodeInspector inspector) {
    this.inspector = inspector;
  }

  /** Starts no measurement after {@code deadlineNanos}. The next scrape continues with the rest. */
  void collectMetrics(List<MetricSample> samples, long deadlineNanos) throws IOException {
    measurementsByTopicId
        .values()
        .removeIf(measurement -> measurement.getAgeNanos() >= MAX_MEASUREMENT_AGE_NANOS);
    List<TopicRate> topics = inspector.listTopicRates();
    for (TopicRate topic : topics.subList(0, Math.min(MAX_TOPICS, topics.size()))) {
      samples.add(
          new MetricSample(
              Metric.TOPIC_MESSAGES_PER_SECOND, topic.name(), topic.messagesPerSecond()));
      findMeasurement(topic.topicId(), deadlineNanos)
          .ifPresent(measurement -> addSamples(topic.name(), measurement, samples));
    }
    if (topics.size() > MAX_TOPICS) {
      samples.add(
          new MetricSample(
              Metric.TOPIC_MESSAGES_PER_SECOND,
              ConsumerGroupTotals.REMAINDER_NAME,
              topics.stream().skip(MAX_TOPICS).mapToDouble(TopicRate::messagesPerSecond).sum()));
    }
  }

  private Optional<Measurement> findMeasurement(int topicId, long deadlineNanos)
      throws IOException {
    if (!measurementsByTopicId.containsKey(topicId) && System.nanoTime() - deadlineNanos < 0) {
      measurementsByTopicId.put(
          topicId, new Measurement(inspector.measureTopic(topicId), System.nanoTime()));
    }
    return Optional.ofNullable(measurementsByTopicId.get(topicId))
        .filter(measurement -> measurement.statistics().isPresent());
  }

  private static void addSamples(String name, Measurement measurement, List<MetricSample> samples) {
    TopicStatistics statistics = measurement.statistics().orElseThrow();
    long ageMs =
        statistics.messageCount() == 0
            ? 0
            : statistics.oldestMessageAgeMs()
                + TimeUnit.NANOSECONDS.toMillis(measurement.getAgeNanos());
    samples.add(
        new MetricSample(Metric.TOPIC_RETAINED_BYTES, name, (double) statistics.byteCount()));
    samples.add(new MetricSample(Metric.TOPIC_OLDEST_MESSAGE_AGE_SECONDS, name, ageMs / 1000.0));
  }
}
