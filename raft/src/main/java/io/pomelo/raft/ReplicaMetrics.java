package io.pomelo.raft;

import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the metrics of a replica and, on a leader, those of its followers. */
final class ReplicaMetrics {
  private ReplicaMetrics() {}

  static void collectMetrics(
      RaftNode node, @Nullable Leader leader, long applyLagBytes, List<MetricSample> samples) {
    samples.add(MetricSample.ofFlag(Metric.REPLICA_IS_LEADER, leader != null));
    samples.add(MetricSample.ofCount(Metric.REPLICA_TERM, node.getTerm()));
    samples.add(MetricSample.ofCount(Metric.APPLY_LAG_BYTES, applyLagBytes));
    samples.add(node.log.getSyncLatency().toSample(Metric.FSYNC_LATENCY_SECONDS));
    for (int followerId : node.getPeerIds()) {
      FollowerProgress progress =
          leader == null ? null : leader.getQuorum().findProgress(followerId);
      if (progress != null) {
        String label = Integer.toString(followerId);
        long lagBytes = node.log.getEndPosition() - progress.getDurablePosition();
        samples.add(new MetricSample(Metric.FOLLOWER_LAG_BYTES, label, (double) lagBytes));
        progress
            .findClockSkewMs()
            .ifPresent(
                skewMs ->
                    samples.add(new MetricSample(Metric.CLOCK_SKEW_SECONDS, label, skewMs / 1e3)));
      }
    }
  }
}
