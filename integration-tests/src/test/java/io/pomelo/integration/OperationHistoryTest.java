package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.integration.OperationRun.Disturbance;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code -Dhistory.rounds} and {@code -Dhistory.seed} select other runs; see {@link OperationRun}.
 */
@Timeout(1800)
class OperationHistoryTest {
  private static final String ROUNDS =
      System.getProperty("history.rounds", "KILL_LEADER/MOVE,SPLIT,KILL_CONTROLLER");

  @Test
  void eachOperationTakesEffectOnceOrNotAtAll(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (OperationRun run =
        new OperationRun(directory, /* groupCount= */ 2, Long.getLong("history.seed", 1))) {
      for (String round : ROUNDS.split("/", -1)) {
        run.runRound(Arrays.stream(round.split(",", -1)).map(Disturbance::valueOf).toList());
      }
      System.out.println(run.getOutcomeCounts());
      assertThat(run.getViolations()).isEmpty();
      assertThat(run.getOutcomeCounts())
          .containsKeys("add success", "REPUBLISH success", "REDELIVER success", "reset success");
    }
  }
}
