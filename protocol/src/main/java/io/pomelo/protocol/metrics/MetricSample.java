package io.pomelo.protocol.metrics;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The current value of one series.
 *
 * @param labelValue empty if the metric has no label
 * @param value for a histogram, the sum of its observations
 * @param bucketCounts for a histogram, the observations in each bucket of {@link LatencyHistogram}
 */
public record MetricSample(Metric metric, String labelValue, double value, List<Long> bucketCounts)
    implements Encodable {
  private static final List<Metric> METRICS = List.of(Metric.values());

  public MetricSample(Metric metric, String labelValue, double value) {
    this(metric, labelValue, value, List.of());
  }

  public static MetricSample ofCount(Metric metric, long count) {
    return new MetricSample(metric, "", (double) count);
  }

  public static MetricSample ofFlag(Metric metric, boolean isSet) {
    return ofCount(metric, isSet ? 1 : 0);
  }

  /** Returns a sample in seconds. A negative duration, as after a clock step, counts as 0. */
  public static MetricSample ofDuration(Metric metric, long durationMs) {
    return new MetricSample(metric, "", Math.max(0, durationMs) / 1e3);
  }

  public static MetricSample decode(ByteBuf source) {
    int metricCode = source.readUnsignedByte();
    if (metricCode >= METRICS.size()) {
      throw Wire.newMalformedException("unknown metric " + metricCode);
    }
    return new MetricSample(
        METRICS.get(metricCode),
        Wire.readString(source),
        source.readDouble(),
        Wire.readList(source, Wire::readVarLong));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(METRICS.indexOf(metric));
    Wire.writeString(target, labelValue);
    target.writeDouble(value);
    Wire.writeVarInt(target, bucketCounts.size());
    bucketCounts.forEach(count -> Wire.writeVarLong(target, count));
  }
}
