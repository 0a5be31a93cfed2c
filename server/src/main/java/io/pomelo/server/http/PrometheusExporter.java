package io.pomelo.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metrics.LatencyHistogram;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.security.NodeSecurity;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers a scrape from this node's state alone, so that it works without a majority. No label
 * names a topic, a queue, a key or a client, and the consumer groups are limited.
 */
final class PrometheusExporter {
  private static final int MAX_CONSUMER_GROUPS = 200;

  /** Defers loading the JVM's management classes until the first scrape. */
  private static final class ProcessRegistryHolder {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      ProcessMetrics.builder().register(REGISTRY);
      JvmMemoryMetrics.builder().register(REGISTRY);
      JvmGarbageCollectorMetrics.builder().register(REGISTRY);
    }
  }

  private final NodeInspector inspector;
  private final @Nullable NodeSecurity security;

  PrometheusExporter(NodeInspector inspector, @Nullable NodeSecurity security) {
    this.security = security;
    this.inspector = inspector;
  }

  FullHttpResponse exportMetrics() throws IOException {
    NodeHealth health = inspector.fetchHealth();
    List<MetricSample> samples = new ArrayList<>(health.metrics());
    collectHealthMetrics(health, samples);
    collectConsumerMetrics(samples);
    samples.add(new MetricSample(Metric.CERTIFICATE_VALIDITY_SECONDS, "", getValiditySeconds()));

    NodeDescriptor node = health.status().node();
    Labels nodeLabels =
        Labels.of(
            "node_id",
            Integer.toString(node.nodeId()),
            "group_id",
            NodeConfig.formatGroupId(node.groupId()));

    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    ProcessRegistryHolder.REGISTRY.scrape().forEach(snapshots::metricSnapshot);
    samples.stream()
        .collect(Collectors.groupingBy(MetricSample::metric))
        .forEach(
            (metric, series) ->
                snapshots.metricSnapshot(createSnapshot(metric, series, nodeLabels)));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, snapshots.build());
    return HttpResponses.createResponse(
        PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private double getValiditySeconds() {
    return security == null
        ? Double.POSITIVE_INFINITY
        : (double) Instant.now().until(security.getCertificateExpiryTime()).toSeconds();
  }

  private static void collectHealthMetrics(NodeHealth health, List<MetricSample> samples) {
    samples.add(MetricSample.ofFlag(Metric.NODE_READY, health.findUnreadyReason().isEmpty()));
    samples.add(MetricSample.ofFlag(Metric.NODE_IS_SPARE, health.status().isSpare()));
    for (HealthCause cause : HealthCause.values()) {
      if (cause.isReportedByNode()) {
        long count = health.issues().stream().filter(issue -> issue.cause() == cause).count();
        samples.add(new MetricSample(Metric.HEALTH_ISSUES, cause.toString(), (double) count));
      }
    }
  }

  private void collectConsumerMetrics(List<MetricSample> samples) throws IOException {
    List<ConsumerGroupTotals> parts =
        inspector.listSubscriptions().stream()
            .map(
                status ->
                    new ConsumerGroupTotals(
                        status.consumerGroup(),
                        status.memberCount(),
                        status.lag(),
                        status.blockedKeyCount()))
            .toList();
    for (ConsumerGroupTotals group : ConsumerGroupTotals.mergeByName(parts, MAX_CONSUMER_GROUPS)) {
      String name = group.name();
      samples.add(new MetricSample(Metric.CONSUMER_LAG_MESSAGES, name, (double) group.lag()));
      samples.add(
          new MetricSample(Metric.CONSUMER_BLOCKED_KEYS, name, (double) group.blockedKeyCount()));
      samples.add(new MetricSample(Metric.CONSUMER_MEMBERS, name, group.memberCount()));
    }
    collectDeadLetterMetrics(parts, samples);
  }

  /** A group has a series before its dead-letter topic exists. */
  private void collectDeadLetterMetrics(
      List<ConsumerGroupTotals> groups, List<MetricSample> samples) throws IOException {
    Optional<Map<String, Long>> counts = inspector.countUnresolvedDeadLetters();
    if (counts.isEmpty()) {
      return;
    }
    Map<String, Long> countsByGroup = new HashMap<>(counts.get());
    groups.forEach(group -> countsByGroup.putIfAbsent(group.name(), 0L));
    countsByGroup.remove(SubscriptionId.RESOLVING_GROUP, 0L);
    List<ConsumerGroupTotals> parts =
        countsByGroup.entrySet().stream()
            .map(count -> new ConsumerGroupTotals(count.getKey(), 0, count.getValue(), 0))
            .toList();
    for (ConsumerGroupTotals group : ConsumerGroupTotals.mergeByName(parts, MAX_CONSUMER_GROUPS)) {
      samples.add(
          new MetricSample(Metric.UNRESOLVED_DEAD_LETTERS, group.name(), (double) group.lag()));
    }
  }

  private static MetricSnapshot createSnapshot(
      Metric metric, List<MetricSample> samples, Labels nodeLabels) {
    Map<Labels, MetricSample> series = new HashMap<>();
    for (MetricSample sample : samples) {
      String labelName = metric.getLabelName();
      series.put(
          labelName.isEmpty() ? nodeLabels : nodeLabels.add(labelName, sample.labelValue()),
          sample);
    }
    MetricSnapshot.Builder<?> builder =
        switch (metric.getType()) {
          case COUNTER -> createCounter(series);
          case GAUGE -> createGauge(series);
          case HISTOGRAM -> createHistogram(series);
        };
    return builder
        .name(PrometheusNaming.sanitizeMetricName(metric.getName()))
        .help(metric.getDescription())
        .build();
  }

  private static CounterSnapshot.Builder createCounter(Map<Labels, MetricSample> series) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder();
    series.forEach(
        (labels, sample) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(sample.value()).build()));
    return counter;
  }

  private static GaugeSnapshot.Builder createGauge(Map<Labels, MetricSample> series) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder();
    series.forEach(
        (labels, sample) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder().labels(labels).value(sample.value()).build()));
    return gauge;
  }

  private static HistogramSnapshot.Builder createHistogram(Map<Labels, MetricSample> series) {
    HistogramSnapshot.Builder histogram = HistogramSnapshot.builder();
    series.forEach(
        (labels, sample) -> {
          long[] counts = sample.bucketCounts().stream().mapToLong(Long::longValue).toArray();
          histogram.dataPoint(
              HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .sum(sample.value())
                  .classicHistogramBuckets(
                      ClassicHistogramBuckets.of(LatencyHistogram.getBoundsSeconds(), counts))
                  .build());
        });
    return histogram;
  }
}
