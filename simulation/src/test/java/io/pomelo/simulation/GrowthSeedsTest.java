package io.pomelo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.simulation.growth.GrowthEvent;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Like {@link FixedSeedsTest}, beside which it runs in another JVM. */
class GrowthSeedsTest {
  private static final int MAX_SEED_COUNT = 100;
  private static final int BATCH_SIZE = 20;

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void firstSeedsWithGrowthPassAndReachEveryOperation() throws InterruptedException {
    SweepReport report = new SweepReport(0);

    for (int firstSeed = 0;
        firstSeed < MAX_SEED_COUNT
            && Arrays.stream(GrowthEvent.values()).anyMatch(event -> report.countSeeds(event) == 0);
        firstSeed += BATCH_SIZE) {
      SeedSweep.runSeeds(
          firstSeed,
          BATCH_SIZE,
          FixedSeedsTest.THREAD_COUNT,
          seed -> Simulation.runSeed(seed, /* hasGrowth= */ true, null),
          report::addResult);
      assertThat(report.listFailures()).isEmpty();
    }
    assertThat(GrowthEvent.values()).allMatch(event -> report.countSeeds(event) > 0, "was reached");
  }
}
