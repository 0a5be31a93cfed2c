package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.retention.measurement.QueueMeter;
import io.pomelo.storage.compaction.ScanStatus;
import java.util.ArrayList;
import java.util.List;

/** One measurement of queue 0, which must have messages from the offset. */
public final class MeterRun {
  private final QueueMeter meter;
  private final List<Long> results = new ArrayList<>();

  public MeterRun(QueueMeter meter, long minOffset) {
    this.meter = meter;
    meter.startMeasurement(
        0,
        minOffset,
        0,
        (measurement, failure) -> {
          assertThat(failure).isNull();
          results.add(measurement.getMeasuredBytes());
        });
  }

  public long awaitBytes(BrokerFixture fixture) {
    for (ScanStatus status = ScanStatus.YIELDED;
        status != ScanStatus.COMPLETE;
        status = meter.runStep(/* isLastQueue= */ true)) {
      if (status == ScanStatus.READING) {
        fixture.runUntilIdle();
      }
    }
    assertThat(results).hasSize(1);
    return results.getFirst();
  }
}
