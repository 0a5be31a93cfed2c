package io.pomelo.server.spin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpinPolicyTest {
  private static final long SPIN_NANOS = 1_000_000;

  private final SpinPolicy policy = new SpinPolicy(Duration.ofNanos(SPIN_NANOS));

  @Test
  void neverSpinsForTheHeartbeatsOfAnIdleNode() {
    for (int heartbeat = 0; heartbeat < 100; heartbeat++) {
      recordWaits(4, SPIN_NANOS / 10);
      assertThat(policy.getSpinNanos()).isZero();
      recordWaits(5, 10 * SPIN_NANOS);
    }
  }

  @Test
  void spinsThroughOneLongWaitAndStopsWhenTheLoadEnds() {
    recordWaits(100, SPIN_NANOS / 2);
    recordWaits(1, 2 * SPIN_NANOS);
    assertThat(policy.getSpinNanos()).isEqualTo(SPIN_NANOS);

    recordWaits(2, 2 * SPIN_NANOS);
    assertThat(policy.getSpinNanos()).isZero();
  }

  private void recordWaits(int waitCount, long waitNanos) {
    for (int index = 0; index < waitCount; index++) {
      policy.recordWait(waitNanos);
    }
  }
}
