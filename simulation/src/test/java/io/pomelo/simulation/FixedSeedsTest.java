package io.pomelo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.simulation.fault.FaultType;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.stock.StockEvent;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FixedSeedsTest {
  private static final int MIN_SEED_COUNT = 80;
  private static final int MAX_SEED_COUNT = 400;
  private static final int BATCH_SIZE = 20;

  /** More seeds at once would need a larger heap. */
  static final int THREAD_COUNT = Math.min(10, Runtime.getRuntime().availableProcessors());

  /**
   * Any change to the product changes what a seed does, so no short list of seeds reaches the rare
   * paths in every version. The range therefore continues until it has reached them all.
   */
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void firstSeedsPassAndReachEveryFaultAndRecoveryPath() throws InterruptedException {
    SweepReport report = new SweepReport(0);
    for (int seed = 0;
        seed < (listUnreachedEvents(report).isEmpty() ? MIN_SEED_COUNT : MAX_SEED_COUNT);
        seed += BATCH_SIZE) {
      SeedSweep.runSeeds(
          seed,
          BATCH_SIZE,
          THREAD_COUNT,
          next -> Simulation.runSeed(next, null),
          report::addResult);

      assertThat(report.listFailures()).isEmpty();
    }
    assertThat(listUnreachedEvents(report)).as("faults and paths that no seed reached").isEmpty();
  }

  private static List<Enum<?>> listUnreachedEvents(SweepReport report) {
    return Stream.<Enum<?>[]>of(FaultType.values(), RecoveryPath.values(), StockEvent.values())
        .<Enum<?>>flatMap(Arrays::stream)
        // The broker repairs its stores in place, so only a defect reaches this path.
        .filter(event -> event != RecoveryPath.DAMAGED_STATE_DISCARDED)
        .filter(event -> report.countSeeds(event) == 0)
        .toList();
  }
}
