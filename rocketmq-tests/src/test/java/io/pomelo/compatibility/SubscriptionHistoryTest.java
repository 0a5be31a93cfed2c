package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.SubscriptionRun.Disturbance;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * {@code -Dhistory.disturbances}, {@code -Dhistory.groups} and {@code -Dhistory.seed} select other
 * runs; see {@link SubscriptionRun}.
 */
@Isolated
@Timeout(1800)
class SubscriptionHistoryTest {
  private static final String DISTURBANCES =
      System.getProperty("history.disturbances", "SPLIT,PAUSE_LAST_GROUP");

  @Test
  void subscriptionsAtTheLatestGetAllLaterMessages(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "the scenario needs Pomelo");
    try (SubscriptionRun run =
        new SubscriptionRun(
            directory, Integer.getInteger("history.groups", 2), Long.getLong("history.seed", 1))) {
      run.runDisturbances(
          Arrays.stream(DISTURBANCES.split(",", -1)).map(Disturbance::valueOf).toList());
      System.out.println(run.getOutcomeCounts());
      assertThat(run.getViolations()).isEmpty();
      assertThat(run.getOutcomeCounts())
          .containsKeys("native subscriptions", "stock subscriptions");
    }
  }
}
